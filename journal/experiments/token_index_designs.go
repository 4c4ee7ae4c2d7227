//go:build ignore

// This program builds four indexes across files, and counts what a lookup of an absent ID reads in each.
//
//	go run token_index_designs.go generate DIRECTORY logs|spans|events|kubernetes FILE_COUNT EVENTS_PER_FILE
//	go run token_index_designs.go compare FILE...
//	go run token_index_designs.go build FILE...      only the chosen design, with a CPU profile in cpu.prof
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

var ctx = context.Background()

func check[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func generateFiles(directory, kind string, fileCount, eventCount int) {
	const eventsPerInput = 16_384
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range fileCount {
		group.Go(func() error {
			config, table := workload.Config{Seed: rand.Uint64(), EventsPerSecond: 1e6}, tenant.Logs
			if kind == "kubernetes" {
				config.Shape, config.Seed, config.Stream = workload.Kubernetes, 1, rand.Uint64()
			} else {
				table = check(tenant.ParseTable(kind))
			}
			generator, writer, inputs, body := workload.NewGenerator(config), new(segment.Writer), make([]segment.Input, eventCount/eventsPerInput), []byte(nil)
			for position := range inputs {
				body = generator.AppendEvents(body[:0], table, eventsPerInput)
				inputs[position] = check(directload.EncodeBody(writer, body))
			}
			data, _, err := directload.MergeInputs(ctx, inputs)
			return os.WriteFile(fmt.Sprintf("%s/%s-%03d", directory, kind, index), check(data, err), 0o600)
		})
	}
	check(0, group.Wait())
}

type file struct {
	data   []byte
	footer *segment.Footer
}

// listHashes returns the sorted distinct token hashes of a row group's columns.
func (f *file) listHashes(rowGroup int) (hashes []uint64) {
	var collector token.Collector
	var decoder segment.Decoder
	emit := func(more ...uint64) { hashes = append(hashes, more...) }
	for _, chunk := range f.footer.AppendAllChunks(nil, rowGroup) {
		if chunk.Kind.HasDictionary() {
			check(decoder.FindRows(nil, &chunk, chunk.Range.Slice(f.data), &segment.Search{Match: func(text []byte) bool {
				if collector.AddString(text) >= 16<<10 {
					collector.EmitHashes(emit)
				}
				return false
			}}))
		}
	}
	collector.EmitHashes(emit)
	return hashes
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	check(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// cost is what lookups have read, and the files and row groups that they have left.
type cost struct{ readCount, byteCount, fileCount, rowGroupCount int }

type design func(files []*file) (size int, lookUp func(hash uint64, total *cost))

// buildPostings is the chosen design: sorted posting lists of files, in indexes of 16 files that are merged.
func buildPostings(files []*file) (int, func(uint64, *cost)) {
	objects, total := map[string][]byte{}, new(cost)
	read := func(_ context.Context, object objstore.Object, _ string, offset, size int64) ([]byte, error) {
		total.readCount, total.byteCount = total.readCount+1, total.byteCount+int(size)
		return objects[object.Name][offset:][:size], nil
	}
	newName := func() string { return strconv.Itoa(len(objects)) }
	var headers []*tokenindex.Header
	for group := range slices.Chunk(files, 16) {
		builder := new(tokenindex.Builder)
		for _, f := range group {
			check(0, builder.AddFile(tokenindex.FileKey{}, f.footer, func(index int) ([]byte, error) { return f.footer.RowGroups[index].Range.Slice(f.data), nil }))
		}
		headers = append(headers, check(builder.Finish(ctx, newName, func(part *tokenindex.Part, data []byte) error {
			objects[part.Name] = data
			return nil
		})))
	}
	header := headers[0]
	if len(headers) > 1 {
		header = &tokenindex.Header{Files: make([]tokenindex.FileKey, len(files))}
		for index, count := 0, tokenindex.CountParts(int64(len(headers))*headers[0].GetSize()); index < count; index++ {
			output, inputs := tokenindex.NewPart(newName(), index, count), []tokenindex.MergeInput(nil)
			for _, input := range headers {
				inputs = append(inputs, tokenindex.MergeInput{Parts: input.ListOverlappingParts(&output), FileCount: len(input.Files)})
			}
			part, data, err := tokenindex.MergePart(ctx, read, inputs, output)
			objects[part.Name], header.Parts = check(data, err), append(header.Parts, part)
		}
	}
	return int(header.GetSize()), func(hash uint64, lookups *cost) {
		all := make([]uint16, len(files))
		for index := range all {
			all[index] = uint16(index)
		}
		total = lookups
		total.fileCount += len(check(header.Search(ctx, tokenindex.MatchToken(hash), all, func(ctx context.Context, key tokenindex.Key) ([]uint16, error) {
			return header.FindFiles(ctx, read, key)
		})))
	}
}

// buildRowGroupPostings sorts pairs of a 36-bit key and a row group, and sizes their Rice code without writing it.
func buildRowGroupPostings(files []*file) (int, func(uint64, *cost)) {
	const keyBits, unitBits = 36, 20
	var pairs []uint64
	unitCount := uint64(0)
	for _, f := range files {
		for rowGroup := range f.footer.RowGroups {
			for _, hash := range f.listHashes(rowGroup) {
				pairs = append(pairs, hash>>(64-keyBits)<<unitBits|unitCount)
			}
			unitCount++
		}
	}
	slices.Sort(pairs)
	pairs = slices.Compact(pairs)
	keyCount, bitCount := 0, 0.0
	for rest := pairs; len(rest) > 0; keyCount++ {
		length, _ := slices.BinarySearch(rest, (rest[0]>>unitBits+1)<<unitBits)
		if rest, bitCount = rest[length:], bitCount+float64(2*bits.Len(uint(length))-1); length == 1 {
			bitCount += math.Log2(float64(unitCount))
		} else {
			bitCount += float64(length) * (math.Log2(float64(unitCount)/float64(length)) + 1.5)
		}
	}
	bitCount += float64(keyCount) * (keyBits - math.Log2(float64(keyCount)) + 1.5)
	return int(bitCount / 8), func(hash uint64, total *cost) {
		start, _ := slices.BinarySearch(pairs, hash>>(64-keyBits)<<unitBits)
		end, _ := slices.BinarySearch(pairs, (hash>>(64-keyBits)+1)<<unitBits)
		total.readCount, total.byteCount = total.readCount+1, total.byteCount+4096
		total.fileCount, total.rowGroupCount = total.fileCount+end-start, total.rowGroupCount+end-start
	}
}

// buildTransposedFilters copies the stored filters of all row groups, so that those of one range of hashes are adjacent. It decodes nothing.
func buildTransposedFilters(files []*file) (size int, _ func(uint64, *cost)) {
	var stripes [bloom.MaxStripeCount][]byte
	var bounds [bloom.MaxStripeCount][][2]int
	for _, f := range files {
		ranges, previous := f.footer.ListFilterRanges(), segment.Range{}
		for index := range stripes {
			location := ranges[index*len(ranges)/len(stripes)]
			bounds[index] = append(bounds[index], [2]int{len(stripes[index]), len(stripes[index]) + int(location.Size)})
			if stripes[index] = append(stripes[index], location.Slice(f.data)...); location != previous {
				size, previous = size+int(location.Size), location
			}
		}
	}
	return size, func(hash uint64, total *cost) {
		stripe := bloom.FindStripe(hash, len(stripes)).Index
		total.readCount++
		for index, f := range files {
			candidates := slices.Repeat([]bool{true}, len(f.footer.RowGroups))
			check(0, f.footer.ProbeFilter(hash, stripes[stripe][bounds[stripe][index][0]:bounds[stripe][index][1]], candidates))
			count := len(slices.DeleteFunc(candidates, func(isCandidate bool) bool { return !isCandidate }))
			// With finer stripes, one block of each row group would suffice.
			total.byteCount += bloom.BlockSize * len(f.footer.RowGroups)
			total.fileCount, total.rowGroupCount = total.fileCount+min(count, 1), total.rowGroupCount+count
		}
	}
}

// buildSignatures gives each file a new Bloom filter of one size, with blocks of 512 bits, and stores block i of all files together.
// A merge only interleaves bytes. 22 bits per token give about the false positives of the postings in a file of full size.
func buildSignatures(files []*file) (int, func(uint64, *cost)) {
	const bitsPerToken, probeCount = 22, 11
	var blocks [][8]uint64
	blockCount := uint64(0)
	visitBits := func(hash uint64, visit func(bit uint64)) {
		for range probeCount {
			hash = hash*0x9e3779b97f4a7c15 + 1
			visit(hash >> 55)
		}
	}
	getBlock := func(hash uint64, index int) *[8]uint64 { return &blocks[int(hash>>32*blockCount>>32)*len(files)+index] }
	for index, f := range files {
		var hashes []uint64
		for rowGroup := range f.footer.RowGroups {
			hashes = append(hashes, f.listHashes(rowGroup)...)
		}
		if index == 0 {
			blockCount = uint64(len(slices.Compact(slices.Sorted(slices.Values(hashes))))*bitsPerToken/512 + 1)
			blocks = make([][8]uint64, int(blockCount)*len(files))
		}
		for _, hash := range hashes {
			block := getBlock(hash, index)
			visitBits(hash, func(bit uint64) { block[bit/64] |= 1 << (bit % 64) })
		}
	}
	return 64 * len(blocks), func(hash uint64, total *cost) {
		total.readCount, total.byteCount = total.readCount+1, total.byteCount+64*len(files)
		for index := range files {
			block, isSet := getBlock(hash, index), uint64(1)
			visitBits(hash, func(bit uint64) { isSet &= block[bit/64] >> (bit % 64) })
			total.fileCount += int(isSet)
		}
	}
}

func measureDesign(name string, build design, files []*file, lookupCount int) {
	var dataSize, rowCount float64
	for _, f := range files {
		dataSize, rowCount = dataSize+float64(len(f.data)), rowCount+float64(f.footer.RowCount)
	}
	runtime.GC()
	start := readCPUTime()
	size, lookUp := build(files)
	elapsed, total, count := readCPUTime()-start, cost{}, float64(lookupCount)
	pprof.StopCPUProfile()
	for range lookupCount {
		lookUp(rand.Uint64(), &total)
	}
	fmt.Printf("%s: %d files of %.1f B/event; index %.2f B/event (%.1f%%), %.0f ns/event; a lookup: %.1f reads, %.1f KB, %.5f files, %.5f row groups\n",
		name, len(files), dataSize/rowCount, float64(size)/rowCount, 100*float64(size)/dataSize, float64(elapsed)/rowCount,
		float64(total.readCount)/count, float64(total.byteCount)/count/1000, float64(total.fileCount)/count, float64(total.rowGroupCount)/count)
}

func main() {
	if os.Args[1] == "generate" {
		generateFiles(os.Args[2], os.Args[3], check(strconv.Atoi(os.Args[4])), check(strconv.Atoi(os.Args[5])))
		return
	}
	var files []*file
	for _, path := range os.Args[2:] {
		data := check(os.ReadFile(path))
		files = append(files, &file{data, check(segment.ParseFooter(data, int64(len(data))))})
	}
	if os.Args[1] == "build" {
		check(0, pprof.StartCPUProfile(check(os.Create("cpu.prof"))))
	}
	if measureDesign("postings of files", buildPostings, files, 50_000); os.Args[1] == "compare" {
		measureDesign("postings of row groups", buildRowGroupPostings, files, 50_000)
		measureDesign("transposed filters", buildTransposedFilters, files, 2000)
		measureDesign("signatures", buildSignatures, files, 50_000)
	}
}
