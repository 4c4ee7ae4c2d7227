package tokenindex

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// memoryObjects holds parts by name, and counts the reads of them.
type memoryObjects struct {
	objects   map[string][]byte
	readCount atomic.Int64
}

func (m *memoryObjects) read(_ context.Context, object objstore.Object, _ string, offset, size int64) ([]byte, error) {
	m.readCount.Add(1)
	return m.objects[object.Name][offset:][:size], nil
}

func (m *memoryObjects) newPart(index, count int) Part {
	return NewPart(fmt.Sprint(len(m.objects)), index, count)
}

// writeIndex stores an index of postings, which are sorted and distinct.
func (m *memoryObjects) writeIndex(t require.TestingT, postings []posting, fileCount, partCount int) *Header {
	header := &Header{Files: make([]FileKey, fileCount)}
	for index := range partCount {
		writer := newPartWriter(m.newPart(index, partCount), fileCount, 0)
		length, _ := slices.BinarySearch(postings, newPosting(writer.part.EndKey, 0))
		require.NoError(t, writer.writePostings(postings[:length]))
		part, data := writer.finishPart()
		m.objects[part.Name], header.Parts, postings = data, append(header.Parts, part), postings[length:]
	}
	return header
}

// drawPostings returns lists of every length. Some keys are uniform, and the others are in clusters at the ends and the middle.
func drawPostings(t *rapid.T, fileCount int) (postings []posting) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	for range rapid.SampledFrom([]int{0, 1, 30, 3000}).Draw(t, "keyCount") {
		key, length := Key(random.Uint64N(uint64(endKey))), 1
		if random.IntN(4) == 0 {
			key = (endKey/2*Key(random.IntN(2)) + Key(random.IntN(200)) - 100) % endKey
		}
		if random.IntN(100) == 0 {
			length = 2 * fileCount >> random.IntN(8)
		}
		for first := random.IntN(fileCount); length > 0; length-- {
			postings = append(postings, newPosting(key, first+random.IntN(fileCount-first)))
		}
	}
	slices.Sort(postings)
	return slices.Compact(postings)
}

func TestMergedIndexHasThePostingsOfTheKeptFiles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ctx, memory := context.Background(), &memoryObjects{objects: map[string][]byte{}}
		expected, merged := map[Key][]uint16{0: nil, endKey - 1: nil, 12345678: nil}, new(Header)
		var headers []*Header
		var inputs []MergeInput
		for range rapid.IntRange(1, 4).Draw(t, "inputCount") {
			input := MergeInput{FileCount: rapid.SampledFrom([]int{1, 2, 3, 16, 100, MaxFileCount / 4}).Draw(t, "fileCount")}
			postings, period, numbers := drawPostings(t, input.FileCount), rapid.IntRange(2, 200).Draw(t, "droppedPeriod"), map[int]uint16{}
			for file := range input.FileCount {
				if file%period == period-1 {
					input.DroppedFiles = append(input.DroppedFiles, uint16(file))
				} else {
					numbers[file], merged.Files = uint16(len(merged.Files)), append(merged.Files, FileKey{})
				}
			}
			for _, element := range postings {
				list := expected[element.getKey()]
				if number, isKept := numbers[element.getFile()]; isKept {
					list = append(list, number)
				}
				expected[element.getKey()] = list
			}
			inputs, headers = append(inputs, input), append(headers, memory.writeIndex(t, postings, input.FileCount, rapid.IntRange(1, 3).Draw(t, "partCount")))
		}
		for index, count := 0, rapid.IntRange(1, 5).Draw(t, "outputPartCount"); index < count; index++ {
			output := memory.newPart(index, count)
			for position := range inputs {
				inputs[position].Parts = headers[position].ListOverlappingParts(&output)
			}
			part, data, err := MergePart(ctx, memory.read, inputs, output)
			require.NoError(t, err)
			memory.objects[part.Name], merged.Parts = data, append(merged.Parts, part)
		}
		encoded, err := merged.Encode()
		require.NoError(t, err)
		merged, err = decodeHeader(encoded)
		require.NoError(t, err)
		for key, expectedFiles := range expected {
			if key%8 == 0 || len(expectedFiles) > 1 || len(expected) < 100 {
				memory.readCount.Store(0)
				files, err := merged.FindFiles(ctx, memory.read, key)
				require.NoError(t, err)
				require.True(t, slices.Equal(expectedFiles, files), "key %d: expected %v, found %v", key, expectedFiles, files)
				require.LessOrEqual(t, memory.readCount.Load(), int64(1))
			}
		}
	})
}

func TestLongestListFitsInAPage(t *testing.T) {
	// Runs of files between gaps that are just long enough for an escape are the worst case of the code.
	for runLength := 1; runLength <= 40; runLength++ {
		for _, gap := range []int{0, escapeQuotient, 2 * escapeQuotient} {
			var list []posting
			for file := range MaxFileCount {
				if file%(runLength+gap) < runLength {
					list = append(list, newPosting(1, file))
				}
			}
			writer := bitWriter{buffer: new([2 * pageSize]byte)}
			writer.writeFiles(list, MaxFileCount)
			require.LessOrEqual(t, writer.position, uint64(8*pageSize*3/4))
		}
	}
}

func TestLookupOfUniformKeysReadsFewPages(t *testing.T) {
	const keyCount, fileCount = 1 << 20, 256
	random, memory, postings := rand.New(rand.NewPCG(1, 2)), &memoryObjects{objects: map[string][]byte{}}, make([]posting, keyCount)
	for index := range postings {
		postings[index] = newPosting(Key(random.Uint64N(uint64(endKey))), random.IntN(fileCount))
	}
	slices.Sort(postings)
	header := memory.writeIndex(t, slices.Compact(postings), fileCount, 1)
	entropy := math.Log2(float64(endKey)*fileCount/keyCount) + math.Log2E
	require.Less(t, float64(8*header.GetSize())/keyCount, entropy+1.3)
	require.LessOrEqual(t, header.Parts[0].MaxError, 2)
}

func TestMalformedPageIsRejectedOrDecodedWithinBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory, fileCount := &memoryObjects{objects: map[string][]byte{}}, rapid.IntRange(1, MaxFileCount).Draw(t, "fileCount")
		memory.writeIndex(t, append(drawPostings(t, fileCount), newPosting(endKey-1, fileCount-1)), fileCount, 1)
		page := memory.objects["0"]
		page[rapid.IntRange(0, 100).Draw(t, "offset")] ^= rapid.Byte().Draw(t, "mask")
		postings, _ := (&pageDecoder{fileCount: fileCount}).appendPostings(nil, page)
		require.False(t, slices.ContainsFunc(postings, func(element posting) bool { return element.getFile() >= fileCount || element.getKey() >= endKey }))
	})
}

func TestCorruptCopyIsSkippedAndTwoAreReported(t *testing.T) {
	store, backends := objstoretest.NewStore(2)
	memory, description := &memoryObjects{objects: map[string][]byte{}}, Description{
		Tenant: tenant.Ref{ID: "a_b-1", Incarnation: 7}, Table: tenant.Spans, MinTime: math.MinInt64, MaxTime: -5, CreationTime: time.Unix(1e9, 0),
	}
	header, headerName, read := memory.writeIndex(t, []posting{newPosting(5, 1)}, 2, 1), description.NewHeaderName(), NewStoreReader(store)
	var err error
	header.Parts[0].Locations, err = store.Put(t.Context(), "0", memory.objects["0"])
	require.NoError(t, err)
	data, err := header.Encode()
	require.NoError(t, err)
	_, err = store.Put(t.Context(), headerName, data)
	require.NoError(t, err)
	listed, err := ListHeaders(t.Context(), store, description.Tenant, description.Table)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, description, listed[0].Description)

	for index, backend := range backends {
		backend.FlipBit("0", pageSize-1)
		backend.FlipBit(headerName, 10)
		for range 10 {
			files, pageErr := header.FindFiles(t.Context(), read, 5)
			_, headerErr := ReadHeader(t.Context(), read, listed[0])
			if index == 0 {
				require.NoError(t, pageErr)
				require.NoError(t, headerErr)
				require.Equal(t, []uint16{1}, files)
			} else {
				require.ErrorIs(t, pageErr, ErrCorrupt)
				require.ErrorIs(t, headerErr, ErrCorrupt)
			}
		}
	}
}

func TestListingDoesNotWaitForAFrozenLocation(t *testing.T) {
	store, backends := objstoretest.NewStore(3)
	description := Description{Tenant: tenant.Ref{ID: "acme", Incarnation: 1}}
	for range 10 {
		_, err := store.Put(t.Context(), description.NewHeaderName(), []byte("header"))
		require.NoError(t, err)
	}
	backends[0].SetHook(objstoretest.Freeze)
	listed, err := ListHeaders(t.Context(), store, description.Tenant, description.Table)
	require.NoError(t, err)
	require.Len(t, listed, 10)
}

// satisfies reports whether a file with the keys of set satisfies condition.
func satisfies(set *keySet, condition Condition) bool {
	switch condition.operator {
	case operatorKey:
		return slices.Contains(set.shards[condition.key>>shardKeyBits], uint32(condition.key)&(1<<shardKeyBits-1))
	case operatorOr:
		return slices.ContainsFunc(condition.operands, func(operand Condition) bool { return satisfies(set, operand) })
	default:
		return !slices.ContainsFunc(condition.operands, func(operand Condition) bool { return !satisfies(set, operand) })
	}
}

func matchFloat(number float64) Condition {
	return MatchNumbers(func(low, high float64) bool { return low <= number && number <= high })
}

func TestNumberSatisfiesItsCondition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floats, set := rapid.SliceOfN(rapid.Float64(), 1, 3).Draw(t, "floats"), new(keySet)
		set.addFloats(append(floats, math.NaN()))
		for _, float := range floats {
			require.True(t, satisfies(set, matchFloat(float)), float)
		}
	})
}

func TestRandomIDsAndTimesExcludeOtherNumbers(t *testing.T) {
	builder := new(Builder)
	builder.addNumbers(batch.KindInt, []int64{5, 9_000_000_001, -7_000_000_000_003}, nil)
	builder.addNumbers(batch.KindInt, []int64{1_800_000_000_000, 1_800_000_060_000}, nil)
	for _, present := range []float64{5, 9_000_000_001, -7_000_000_000_003, 1_800_000_030_000} {
		require.True(t, satisfies(&builder.keys, matchFloat(present)), present)
	}
	for _, absent := range []float64{8_675_123, 9_000_000_002, 1_800_010_000_000} {
		require.False(t, satisfies(&builder.keys, matchFloat(absent)), absent)
	}
}

func TestKeySetDropsDuplicatesAndReportsTooManyKeys(t *testing.T) {
	var hashes []uint64
	for hash := uint64(0); len(hashes) < maxShardLength; hash++ {
		if newKey(hash)>>shardKeyBits == 0 {
			hashes = append(hashes, hash)
		}
	}
	set := new(keySet)
	for range 5 {
		set.addHashes(hashes[:maxShardKeyCount]...)
	}
	_, _, err := set.encodePart("")
	require.NoError(t, err)
	set.addHashes(hashes[maxShardKeyCount:]...)
	_, _, err = set.encodePart("")
	require.ErrorIs(t, err, errTooManyKeys)
}

func TestSearchReadsFurtherKeysOnlyWhileManyFilesAreLeft(t *testing.T) {
	const common, rare = 1, 2
	all := []uint16{0, 1, 2, 3, 4, 5, 6, 7}
	header := &Header{Files: make([]FileKey, len(all)), UnreadFiles: []uint16{7}}
	search := func(condition Condition) (files []uint16, readCount int) {
		reads := make(chan Key, 100)
		files, err := header.Search(t.Context(), condition, slices.Clone(all), func(_ context.Context, key Key) ([]uint16, error) {
			reads <- key
			return map[Key][]uint16{newKey(common): all, newKey(rare): {3}}[key], nil
		})
		require.NoError(t, err)
		return files, len(reads)
	}
	files, readCount := search(And(MatchToken(rare), MatchToken(common)))
	require.Equal(t, []any{[]uint16{3, 7}, 1}, []any{files, readCount})
	files, readCount = search(And(MatchToken(common), Or(MatchToken(rare), MatchToken(3))))
	require.Equal(t, []any{[]uint16{3, 7}, 3}, []any{files, readCount})

	var alternatives []Condition
	for hash := range uint64(ReadsPerProbe*len(all) + 1) {
		alternatives = append(alternatives, MatchToken(hash))
	}
	files, readCount = search(Or(alternatives...))
	require.Equal(t, []any{all, 0}, []any{files, readCount}, "probing the files takes fewer reads")
}
