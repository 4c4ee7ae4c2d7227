package quarantine

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestBatchesHoldOnePackAndReasonFromClusterVersion3On(t *testing.T) {
	t.Parallel()
	var items []quarantinedItem
	addItems := func(object, reason string, count int, size int64) {
		for index := range int64(count) {
			record := &packmeta.QuarantinedRecord{Reason: reason, Offset: index * size, Size: size}
			items = append(items, quarantinedItem{entry: packmeta.Entry{Pack: &packmeta.Pack{Object: object}}, record: record})
		}
	}
	addItems("first", packmeta.ReasonClaimDeferred, 3, 1)
	addItems("first", packmeta.FormatWithheldReason("key"), 2, 1)
	addItems("second", packmeta.FormatWithheldReason("key"), 6, maxBatchSpan/4)
	addItems("third", "panic while encoding", 2, 1)
	var sizes []int
	for _, part := range planBatches(items, release.ClusterVersion3) {
		sizes = append(sizes, len(part))
	}
	require.Equal(t, []int{3, 2, 4, 2, 1, 1}, sizes)
	require.Len(t, planBatches(items, release.ClusterVersion3-1), len(items))
}

// index renames the interface, whose method Entries an embedded field of that name would hide.
type index = Entries

// singleEntryStore has one entry, and records swaps without applying them.
type singleEntryStore struct {
	index
	entry packmeta.Entry
	swaps []*packmeta.Swap
}

func (s *singleEntryStore) GetEntry(object string) (packmeta.Entry, bool) {
	return s.entry, object == s.entry.Object
}

func (s *singleEntryStore) ListDeletions(tenant.Ref) []packmeta.Entry { return nil }

func (s *singleEntryStore) GetVersion() catalogclient.Version { return catalogclient.Version{} }

func (s *singleEntryStore) WaitForSnapshot(context.Context, int64) error { return nil }

func (s *singleEntryStore) SwapEntries(_ context.Context, change *packmeta.Swap) (int64, error) {
	s.swaps = append(s.swaps, change)
	return 0, nil
}

func TestBatchIsNotCommittedIfOneOfItsRecordsHasLeftThePack(t *testing.T) {
	t.Parallel()
	store := &singleEntryStore{entry: packmeta.Entry{Pack: &packmeta.Pack{Object: "source", Quarantined: make([]packmeta.QuarantinedRecord, 3)}}}
	var items []quarantinedItem
	for item := range store.entry.Quarantined {
		items = append(items, quarantinedItem{entry: store.entry, item: item, record: &store.entry.Quarantined[item]})
	}
	m := NewManager(t.Context(), Dependencies{Entries: store, Swapper: swap.NewSwapper(store, store, nil)})
	pack := &packmeta.Pack{Object: "replayed", Segments: make([]packmeta.Segment, 1)}
	store.entry.Removed.Add(2)
	require.NoError(t, m.replaceQuarantined(items, pack, nil, nil))
	require.Empty(t, store.swaps)

	require.NoError(t, m.replaceQuarantined(items[:2], pack, nil, nil))
	require.Len(t, store.swaps, 1)
	require.Equal(t, []*packmeta.Pack{pack}, store.swaps[0].Add)
	require.Len(t, store.swaps[0].Delete, 1)
}
