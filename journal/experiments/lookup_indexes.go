//go:build ignore

// This program builds indexes over compacted segments, which stand for one day, and compares them with the stored filters.
//
//	go run lookup_indexes.go TEXT_FIELD SOURCE_FIELD SEGMENT...
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math/bits"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

var lastUUIDGroup = regexp.MustCompile(`-([0-9a-f]{12})\b`)

type file struct {
	data   []byte
	footer *segment.Footer
	// hashes holds the distinct token hashes of each row group.
	hashes [][]uint64
	// sources is sorted and distinct.
	sources []string
}

type corpus struct {
	files    []*file
	rowCount int
	// sampledHashes and sampledSources are drawn by traffic.
	sampledHashes  []uint64
	sampledSources []string
}

// cost is what lookups read before they scan rowGroupCount row groups.
type cost struct{ readCount, byteCount, rowGroupCount int }

func (c *cost) addRead(size int) { c.readCount, c.byteCount = c.readCount+1, c.byteCount+size }

type lookUpFunc func(hash uint64, total *cost)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (c *corpus) addFile(path, textField, sourceField string) {
	data, err := os.ReadFile(path)
	checkError(err)
	f := &file{data: data}
	f.footer, err = segment.DecodeFile(data, func(rows *batch.Batch) {
		var collector token.Collector
		var hashes []uint64
		for _, column := range rows.Columns {
			if column.Kind != batch.KindString {
				continue
			}
			for code := range uint32(column.Dictionary.Len()) {
				if collector.AddString(column.Dictionary.Value(code)); column.Name == sourceField {
					f.sources = append(f.sources, string(column.Dictionary.Value(code)))
				}
			}
			for index := 0; index < len(column.Codes); index += 997 {
				value := column.Dictionary.Value(column.Codes[index])
				if match := lastUUIDGroup.FindSubmatch(value); column.Name == textField && match != nil {
					c.sampledHashes = append(c.sampledHashes, token.AppendHashes(nil, match[1])[0])
				} else if column.Name == sourceField {
					c.sampledSources = append(c.sampledSources, string(value))
				}
			}
		}
		collector.EmitHashes(func(emitted ...uint64) { hashes = append(hashes, emitted...) })
		slices.Sort(hashes)
		f.hashes, c.rowCount = append(f.hashes, slices.Compact(hashes)), c.rowCount+rows.RowCount
	})
	checkError(err)
	slices.Sort(f.sources)
	f.sources, c.files = slices.Compact(f.sources), append(c.files, f)
}

// probeStripe is the product's lookup: the footer, and one stripe of the row groups' filters.
func (f *file) probeStripe(hash uint64, total *cost) {
	location, _ := f.footer.GetFilterRange(hash)
	candidates := slices.Repeat([]bool{true}, len(f.hashes))
	checkError(f.footer.ProbeFilter(hash, location.Slice(f.data), candidates))
	total.addRead(f.footer.MemorySize())
	total.addRead(int(location.Size))
	total.rowGroupCount += len(slices.DeleteFunc(candidates, func(isCandidate bool) bool { return !isCandidate }))
}

// buildSummaries adds one filter for each fileCount files. A lookup reads one block of it, and goes on to the stripes if that has the hash.
func (c *corpus) buildSummaries(fileCount int) (size int, _ lookUpFunc) {
	groups := slices.Collect(slices.Chunk(c.files, fileCount))
	var filters []bloom.Filter
	var builder bloom.Builder
	for index, group := range groups {
		for _, f := range group {
			for _, hashes := range f.hashes {
				builder.AddHashes(hashes...)
			}
		}
		filters = append(filters, builder.BuildFilter(1<<30))
		size += len(filters[index])
	}
	return size, func(hash uint64, total *cost) {
		for index, filter := range filters {
			if total.addRead(bloom.BlockSize); filter.MayContain(hash) {
				for _, f := range groups[index] {
					f.probeStripe(hash, total)
				}
			}
		}
	}
}

// buildInvertedIndex sorts pairs of a hash prefix and a row group, and stores their differences in buckets of about 4,096. The prefix
// gives under 1% false positives per day. A lookup reads the buckets' directory, one bucket, and the footers of the listed files.
func (c *corpus) buildInvertedIndex() (size int, _ lookUpFunc) {
	var owners []*file
	entryCount := 0
	for _, f := range c.files {
		for _, hashes := range f.hashes {
			owners, entryCount = append(owners, f), entryCount+len(hashes)
		}
	}
	const spareBits, bucketEntryBits = 7, 12
	groupBits, prefixBits := bits.Len(uint(len(owners))), bits.Len(uint(entryCount))+spareBits
	entries, rowGroup := make([]uint64, 0, entryCount), uint64(0)
	for _, f := range c.files {
		for _, hashes := range f.hashes {
			for _, hash := range hashes {
				entries = append(entries, hash>>(64-prefixBits)<<groupBits|rowGroup)
			}
			rowGroup++
		}
	}
	slices.Sort(entries)
	bucketShift, previous := groupBits+spareBits+bucketEntryBits, uint64(0)
	buckets := map[uint64][]byte{}
	for _, entry := range entries {
		bucket := entry >> bucketShift
		buckets[bucket], previous = binary.AppendUvarint(buckets[bucket], entry-max(previous, bucket<<bucketShift)), entry
	}
	for _, data := range buckets {
		size += 4 + len(data)
	}
	return size, func(hash uint64, total *cost) {
		prefix := hash >> (64 - prefixBits)
		bucket := prefix << groupBits >> bucketShift
		total.addRead(4 * len(buckets))
		total.addRead(len(buckets[bucket]))
		for data, entry := buckets[bucket], bucket<<bucketShift; len(data) > 0; {
			difference, length := binary.Uvarint(data)
			if data, entry = data[length:], entry+difference; entry>>groupBits == prefix {
				total.addRead(owners[entry-prefix<<groupBits].footer.MemorySize())
				total.rowGroupCount++
			}
		}
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

func (c *corpus) measureDesign(name string, build func() (int, lookUpFunc)) {
	start := readCPUTime()
	size, lookUp := build()
	fmt.Printf("%-16s %.2f B/event, %3d ns/event", name, float64(size)/float64(c.rowCount), int(readCPUTime()-start)/c.rowCount)
	for _, mask := range []uint64{0, rand.Uint64()} { // Present tokens, and then absent ones.
		var total cost
		for _, hash := range c.sampledHashes {
			previousCount := total.rowGroupCount
			if lookUp(hash^mask, &total); mask == 0 && total.rowGroupCount == previousCount {
				log.Fatalf("%s lacks the hash %016x", name, hash)
			}
		}
		count := float64(len(c.sampledHashes))
		fmt.Printf("; %.1f reads, %.0f KB, %.2f row groups", float64(total.readCount)/count, float64(total.byteCount)/count/1e3, float64(total.rowGroupCount)/count)
	}
	fmt.Println()
}

// measureKeyRanges prints the share of files that a source's query could skip, given each file's range of sources or the exact set.
func (c *corpus) measureKeyRanges() {
	outsideCount, absentCount := 0.0, 0.0
	for _, f := range c.files {
		for _, source := range c.sampledSources {
			if index, exists := slices.BinarySearch(f.sources, source); !exists {
				if absentCount++; index == 0 || index == len(f.sources) {
					outsideCount++
				}
			}
		}
	}
	count := float64(len(c.files) * len(c.sampledSources))
	fmt.Printf("files skipped: %.2f%% by key ranges, %.2f%% by exact sets\n", 100*outsideCount/count, 100*absentCount/count)
}

func main() {
	var c corpus
	for _, path := range os.Args[3:] {
		c.addFile(path, os.Args[1], os.Args[2])
	}
	fmt.Println(c.rowCount, "events in", len(c.files), "files;", len(c.sampledHashes), "lookups")
	c.measureDesign("stored filters", func() (size int, _ lookUpFunc) {
		for _, f := range c.files {
			size += int(f.footer.GetWholeFilterRange().Size)
		}
		return size, func(hash uint64, total *cost) {
			for _, f := range c.files {
				f.probeStripe(hash, total)
			}
		}
	})
	c.measureDesign("filter per file", func() (int, lookUpFunc) { return c.buildSummaries(1) })
	c.measureDesign("filter per day", func() (int, lookUpFunc) { return c.buildSummaries(len(c.files)) })
	c.measureDesign("inverted index", c.buildInvertedIndex)
	c.measureKeyRanges()
}
