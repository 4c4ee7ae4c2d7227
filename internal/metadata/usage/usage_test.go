package usage

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// uploadTotals returns the entry as a catalog would decode it.
func uploadTotals(t *testing.T, store *objstore.Store, totals Totals, sequence uint64) packmeta.Entry {
	encoder := totals.Encode()
	pack := encoder.BuildPack(packmeta.Usage{Sequence: sequence})
	pack.Object = packmeta.NewObjectName(int64(1))
	var err error
	pack.Locations, err = store.Put(t.Context(), pack.Object, encoder.Data)
	require.NoError(t, err)
	pack, err = packmeta.DecodePack(pack.Object, packmeta.EncodePack(pack))
	require.NoError(t, err)
	return packmeta.Entry{Pack: pack}
}

func appendSeries(t *testing.T, list []Series, data []byte) []Series {
	require.NoError(t, VisitSeries(data, func(series Series) error {
		list = append(list, Series{Key: series.Key, Rows: slices.Clone(series.Rows)})
		return nil
	}))
	return list
}

func TestPagesEqualTheSumOfTheObjects(t *testing.T) {
	store, _ := objstoretest.NewStore(1)
	random, sum := rand.New(rand.NewPCG(1, 2)), Totals{}
	var entries []packmeta.Entry
	for sequence, rowCount := range []int{1, 20_000, 300, 5_000} {
		totals := Totals{}
		for range rowCount {
			key := Key{Tenant: tenant.Ref{ID: fmt.Sprint("t", random.IntN(1500)), Incarnation: 1 + random.Uint64N(2)}, Table: []string{"", "logs", "audit"}[random.IntN(3)]}
			hour := 500_000 + int64(sequence) + random.Int64N(4)
			counts := Counts{random.Int64N(1e6), random.Int64N(1e12), random.Int64N(1e15), random.Int64N(9), random.Int64N(1e9), random.Int64N(1e7)}
			totals.GetCounts(key, hour).Add(counts)
			sum.GetCounts(key, hour).Add(counts)
		}
		entries = append(entries, uploadTotals(t, store, totals, uint64(sequence+1)))
	}
	require.Greater(t, len(entries[1].Usage.Blocks), 10)
	expected := appendSeries(t, nil, sum.Encode().Data)

	for _, pageBytes := range []int64{1, 50_000, 0} {
		var actual []Series
		require.NoError(t, Reader{Store: store, PageBytes: pageBytes}.VisitAll(t.Context(), entries, func(series Series) error {
			actual = append(actual, Series{Key: series.Key, Rows: slices.Clone(series.Rows)})
			return nil
		}))
		require.Equal(t, expected, actual, "page bytes %d", pageBytes)
	}

	ids := []string{"a", "t", "t1", "t999", "z"}
	for _, block := range entries[1].Usage.Blocks {
		ids = append(ids, block.FirstTenantID)
	}
	for index, id := range ids {
		selection := SelectAll()
		selection.TenantID, selection.Incarnation = id, uint64(index%3)
		page, err := Reader{Store: store}.ReadPage(t.Context(), entries, selection)
		require.NoError(t, err)
		require.ElementsMatch(t, slices.DeleteFunc(slices.Clone(expected), func(series Series) bool {
			return series.Tenant.ID != id || selection.Incarnation != 0 && series.Tenant.Incarnation != selection.Incarnation
		}), appendSeries(t, nil, page.Series), id)
		require.Less(t, page.ReadBytes, 4*minBlockBytes, "one block of each object")
	}
}

func TestCorruptCopyIsNeverUsed(t *testing.T) {
	store, backends := objstoretest.NewStore(2)
	totals := Totals{{Tenant: tenant.Ref{ID: "a", Incarnation: 1}, Table: "logs"}: {{Hour: 7, Counts: Counts{Events: 5}}}}
	entries := []packmeta.Entry{uploadTotals(t, store, totals, 1)}
	backends[0].FlipBit(entries[0].Object, entries[0].Size-5)
	page, err := Reader{Store: store}.ReadPage(t.Context(), entries, SelectAll())
	require.NoError(t, err)
	require.Equal(t, totals.Encode().Data, page.Series)
	backends[1].FlipBit(entries[0].Object, entries[0].Size-5)
	_, err = Reader{Store: store}.ReadPage(t.Context(), entries, SelectAll())
	require.ErrorContains(t, err, entries[0].Object)
}

func TestStoredFormat(t *testing.T) {
	encoder := Totals{{Tenant: tenant.Ref{ID: "a", Incarnation: 9}, Table: "logs"}: {{500_001, Counts{StoredBytes: 2}}, {500_000, Counts{1, 2, 3, 4, 5, 6}}}}.Encode()
	require.Equal(t, "016109046c6f677310c0843d06010204050602010000000000", hex.EncodeToString(encoder.Data))
	pack := encoder.BuildPack(packmeta.Usage{Sequence: 3, CountedRevision: 40, Hour: 500_001, QueryCursors: map[string]packmeta.UsageCursor{"w": {ProcessID: 7, BatchNumber: 8}}})
	require.Equal(t, "010519000100001900000000c1dc7f23000328c2843dc0843dc2843d01016119c1dc7f230101770708b9e9eef2", hex.EncodeToString(packmeta.EncodePack(pack)))
	for size := 1; size < len(encoder.Data); size++ {
		require.ErrorIs(t, Totals{}.AddEncoded(encoder.Data[:size]), ErrCorrupt)
	}
}
