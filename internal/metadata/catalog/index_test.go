package catalog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/tenant"
)

func sortFiles(files []catalogclient.File) []catalogclient.File {
	return slices.SortedFunc(slices.Values(files), func(a, b catalogclient.File) int {
		return cmp.Or(cmp.Compare(a.Object, b.Object), cmp.Compare(a.Offset, b.Offset))
	})
}

// indexModel is the reference for Index: a map that is filtered on every listing.
type indexModel struct {
	index    *Index
	entries  map[string]packmeta.Entry
	revision int64
	pending  []packmeta.EntryChange
}

func (m *indexModel) drawEntry(t *rapid.T) packmeta.Entry {
	if len(m.entries) == 0 {
		t.Skip("no entry")
	}
	entries := slices.SortedFunc(maps.Values(m.entries), func(a, b packmeta.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	m.revision++
	return entries[rapid.IntRange(0, len(entries)-1).Draw(t, "entry")]
}

func (m *indexModel) listExpected(request catalogclient.ListRequest) (files []catalogclient.File) {
	for _, entry := range m.entries {
		for _, s := range entry.LiveSegments {
			if s.Table == request.Table && s.MaxTime >= request.Start && s.MinTime < request.End {
				ref := newFileRef(entry, s)
				files = append(files, ref.toFile())
			}
		}
	}
	return sortFiles(files)
}

func TestIndexMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &indexModel{index: NewIndex(), entries: map[string]packmeta.Entry{}}
		earlier, earlierFiles := m.index.selectFiles(&catalogclient.ListRequest{}), []catalogclient.File(nil)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				m.revision++
				pack := catalogtest.NewPack(rapid.SampledFrom([]int{1, 5, 300, 1100}).Draw(t, "segment_count"), rapid.Int64Range(0, 2000).Draw(t, "time"))
				m.entries[pack.Object] = packmeta.NewEntry(pack, m.revision)
				m.pending = append(m.pending, packmeta.EntryChange{Object: pack.Object, Pack: pack, Revision: m.revision})
			},
			"remove": func(t *rapid.T) {
				entry := m.drawEntry(t)
				entry.Removed = slices.Clone(entry.Removed)
				for item := range rapid.IntRange(1, entry.ItemCount()).Draw(t, "item_count") {
					entry.Removed.Add(item)
				}
				m.entries[entry.Object] = entry
				change := packmeta.EntryChange{Object: entry.Object, Removed: entry.Removed}
				if entry.Removed.Count() == entry.ItemCount() {
					delete(m.entries, entry.Object)
					change = packmeta.EntryChange{Object: entry.Object, IsDeleted: true}
				}
				m.pending = append(m.pending, change)
			},
			"update": func(t *rapid.T) {
				entry := m.drawEntry(t)
				pack := *entry.Pack
				pack.Tier, pack.Locations = packmeta.TierFinal, []string{rapid.StringMatching("[c-e]").Draw(t, "location")}
				entry.Pack = &pack
				m.entries[entry.Object] = entry
				m.pending = append(m.pending, packmeta.EntryChange{Object: entry.Object, Pack: &pack, Revision: entry.Revision})
			},
			"scan": func(*rapid.T) {
				scan := &packmeta.EntryUpdate{Snapshot: m.revision}
				for _, object := range slices.Sorted(maps.Keys(m.entries)) {
					entry := m.entries[object]
					scan.Changes = append(scan.Changes, packmeta.EntryChange{Object: object, Pack: entry.Pack, Revision: entry.Revision})
					if entry.Removed != nil {
						scan.Changes = append(scan.Changes, packmeta.EntryChange{Object: object, Removed: entry.Removed})
					}
				}
				m.index.Reset(scan)
				m.pending = nil
			},
			"list": func(t *rapid.T) {
				m.index.Apply(&packmeta.EntryUpdate{Snapshot: m.revision, Changes: m.pending})
				m.pending = nil
				var encoded bytes.Buffer
				require.NoError(t, writeSelection(t.Context(), catalogclient.NewListEncoder(&encoded), nil, earlier, fairqueue.NewScheduler(1).NewJob("acme", 1)))
				_, err := catalogclient.ReadListing(bytes.NewReader(encoded.Bytes()[:rapid.IntRange(0, encoded.Len()-1).Draw(t, "truncated_size")]))
				require.Error(t, err)
				listing, err := catalogclient.ReadListing(&encoded)
				require.NoError(t, err)
				require.Equal(t, earlierFiles, listing.Files, "a selection is unaffected by later changes")

				request := catalogtest.NewListRequest(tenant.BuiltinTables[rapid.IntRange(0, 1).Draw(t, "table")])
				request.Start = rapid.Int64Range(0, 3000).Draw(t, "start")
				request.End = request.Start + rapid.Int64Range(0, 3000).Draw(t, "length")
				earlier, earlierFiles = m.index.selectFiles(&request), m.index.ListFiles(request).Files
				require.Equal(t, m.listExpected(request), sortFiles(earlierFiles))
				require.True(t, slices.IsSortedFunc(earlierFiles, func(a, b catalogclient.File) int { return cmp.Compare(a.Revision, b.Revision) }))
				require.Len(t, m.listExpected(catalogtest.NewListRequest(request.Table)), earlier.header.TotalFileCount)
				require.Len(t, slices.Collect(m.index.Entries(packmeta.TierWriter, packmeta.TierFinal)), len(m.entries))
			},
		})
	})
}

func TestAfterSnapshotListsReplacedWriterFiles(t *testing.T) {
	index := NewIndex()
	first, second, merged := catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0)
	merged.Tier = packmeta.TierMinute
	index.Apply(&packmeta.EntryUpdate{Snapshot: 7, Changes: []packmeta.EntryChange{
		{Object: first.Object, Pack: first, Revision: 5},
		{Object: second.Object, Pack: second, Revision: 6},
		{Object: merged.Object, Pack: merged, Revision: 7},
		{Object: first.Object, IsDeleted: true},
		{Object: second.Object, IsDeleted: true},
	}})
	request := catalogtest.NewListRequest(tenant.Logs)
	request.AfterSnapshot = 5
	listing := index.ListFiles(request)
	require.Len(t, listing.Files, 1)
	require.Equal(t, second.Object, listing.Files[0].Object)
	require.False(t, listing.IsIncomplete)

	index.forgetCommits(6)
	require.Equal(t, &catalogclient.Listing{Snapshot: 7, IsIncomplete: true, TotalFileCount: 1, History: catalogclient.TableHistory{Epoch: 7}}, index.ListFiles(request))
}
