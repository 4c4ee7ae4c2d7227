package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// sealedTable is one stream whose file number n has the times from 10n to 10n+14.
type sealedTable struct {
	replica  *Replica
	source   *catalogtest.FakeSource
	client   *catalogclient.Client
	store    *objstore.Store
	backends []*objstoretest.Backend
	entries  []packmeta.Entry
}

func startSealedTable(t testing.TB, fileCount int, cacheSize int64) *sealedTable {
	s := &sealedTable{source: catalogtest.NewFakeSource(5)}
	s.store, s.backends = objstoretest.NewStore(2)
	s.replica = startReplica(t, s.source)
	s.replica.Manifests = NewManifestCache(s.store, cacheSize)
	s.client = newTestClient(t, serveReplica(t, "catalog-0", s.replica))
	scan := &packmeta.EntryUpdate{Snapshot: 1 << 20}
	for number := range int64(fileCount) {
		pack := &packmeta.Pack{
			Object: packmeta.NewObjectName(int64(1)), Locations: []string{"object-store-0", "object-store-1"}, Size: 500 << 20, Tier: packmeta.TierFinal,
			Segments: []packmeta.Segment{{
				Tenant: catalogtest.Tenant, Size: 500 << 20, FooterSize: 500_000, RowCount: 24e6 * min(number%1000, 1), Checksum: rand.Uint32(),
				MinTime: 10 * number, MaxTime: 10*number + 14,
			}},
		}
		s.entries = append(s.entries, packmeta.NewEntry(pack, number+1))
		scan.Changes = append(scan.Changes, packmeta.EntryChange{Object: pack.Object, Pack: pack, Revision: number + 1})
	}
	s.replica.Reset(scan)
	return s
}

// moveEntries replaces inputs by a manifest of sealed and by unsealed, and returns that manifest.
func (s *sealedTable) moveEntries(t testing.TB, inputs, sealed, unsealed []packmeta.Entry) packmeta.Entry {
	output, data, err := manifest.Encode(packmeta.NewObjectName(int64(1)), sealed)
	require.NoError(t, err)
	output.Locations, err = s.store.Put(t.Context(), output.Object, data)
	require.NoError(t, err)
	update := &packmeta.EntryUpdate{Snapshot: s.replica.GetVersion().Snapshot + 1}
	update.Changes = append(update.Changes, packmeta.EntryChange{Object: output.Object, Pack: output.Pack, Revision: update.Snapshot})
	for _, entry := range unsealed {
		pack := *entry.Pack
		pack.Segments, pack.OriginalRevision = slices.Clone(pack.Segments), entry.Revision
		update.Changes = append(update.Changes, packmeta.EntryChange{Object: entry.Object, Pack: &pack, Revision: entry.Revision})
	}
	for _, entry := range inputs {
		update.Changes = append(update.Changes, packmeta.EntryChange{Object: entry.Object, IsDeleted: true})
	}
	s.replica.Apply(update)
	s.source.Snapshot.Store(update.Snapshot)
	return output
}

func (s *sealedTable) listFiles(t testing.TB, start, end int64) (*catalogclient.Listing, error) {
	s.source.Snapshot.Store(s.replica.GetVersion().Snapshot)
	return s.client.ListFiles(t.Context(), catalogclient.ListRequest{Tenant: catalogtest.Tenant, Start: start, End: end})
}

func TestSealingAndUnsealingChangeNoListing(t *testing.T) {
	t.Parallel()
	s, random := startSealedTable(t, 3000, 1<<20), rand.New(rand.NewPCG(1, 2))
	ranges := [][2]int64{{catalogclient.MinTime, catalogclient.MaxTime}, {-5, 0}, {10_005, 10_006}}
	for range 40 {
		start := random.Int64N(31_000)
		ranges = append(ranges, [2]int64{start, start + random.Int64N(1<<random.IntN(16))})
	}
	listAll := func() (listings []*catalogclient.Listing) {
		for _, bounds := range ranges {
			listing, err := s.listFiles(t, bounds[0], bounds[1])
			require.NoError(t, err)
			listings = append(listings, &catalogclient.Listing{Files: sortFiles(listing.Files), TotalFileCount: listing.TotalFileCount, History: listing.History})
		}
		return listings
	}
	expected := listAll()
	oldest := s.moveEntries(t, s.entries[:1024], s.entries[:1024], nil)
	s.moveEntries(t, s.entries[1024:2048], s.entries[1024:2048], nil)
	require.Equal(t, expected, listAll())
	s.moveEntries(t, []packmeta.Entry{oldest}, s.entries[700:1024], s.entries[:700])
	require.Equal(t, expected, listAll())
	require.Equal(t, 3000, s.replica.GetCounts().Files)
	finals, err := s.replica.ListFinalFiles(t.Context(), s.entries[0].Segments[0].Stream())
	require.NoError(t, err)
	require.Equal(t, expected[0].Files, sortFiles(finals))

	s.replica.Apply(&packmeta.EntryUpdate{Snapshot: s.replica.GetVersion().Snapshot + 1, Changes: []packmeta.EntryChange{{Object: s.entries[1].Object, IsDeleted: true}}})
	listing, err := s.listFiles(t, 15, 16)
	require.NoError(t, err)
	require.Empty(t, listing.Files, "an unsealed file expires like any other")
}

func TestListingsReadOnlyTheirSectionsAndEachOnce(t *testing.T) {
	t.Parallel()
	s := startSealedTable(t, 300, 1<<20)
	oldest := s.moveEntries(t, s.entries[:100], s.entries[:100], nil)
	s.moveEntries(t, s.entries[100:200], s.entries[100:200], nil)
	require.NoError(t, s.store.Delete(t.Context(), oldest.Object, oldest.Locations...))
	for _, step := range []struct{ start, expectedReadCount int64 }{{2010, 0}, {1500, 1}, {1010, 1}} {
		_, err := s.listFiles(t, step.start, catalogclient.MaxTime)
		require.NoError(t, err)
		require.Equal(t, step.expectedReadCount, s.replica.Manifests.readCount.Load())
	}
	_, err := s.listFiles(t, 1000, catalogclient.MaxTime)
	require.True(t, apierror.HasCode(err, catalogclient.CodeManifestUnreadable), err)
}

func TestListingStartsAgainIfItsManifestIsCollected(t *testing.T) {
	t.Parallel()
	s := startSealedTable(t, 10, 0)
	replaced := s.moveEntries(t, s.entries, s.entries, nil)
	reading, replacedSignal := make(chan struct{}, 16), make(chan struct{})
	for _, backend := range s.backends {
		backend.SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
			if operation != objstoretest.Get || name != replaced.Object {
				return nil
			}
			reading <- struct{}{}
			<-replacedSignal
			return objstore.ErrNotFound
		})
	}
	results := make(chan error)
	go func() {
		_, err := s.listFiles(t, 0, 100)
		results <- err
	}()
	<-reading
	s.moveEntries(t, []packmeta.Entry{replaced}, s.entries, nil)
	close(replacedSignal)
	require.NoError(t, <-results)
}

func TestListingWaitsForManifestsThatTakeLongerThanOneCall(t *testing.T) {
	t.Parallel()
	const roundCount = 6 // They take longer than the client's timeout of 5 s.
	s := startSealedTable(t, roundCount*sectionReadConcurrency, 1<<20)
	for entries := range slices.Chunk(s.entries, 1) {
		s.moveEntries(t, entries, entries, nil)
	}
	for _, backend := range s.backends {
		backend.SetHook(func(context.Context, objstoretest.Operation, string) error {
			time.Sleep(900 * time.Millisecond)
			return nil
		})
	}
	listing, err := s.listFiles(t, catalogclient.MinTime, catalogclient.MaxTime)
	require.NoError(t, err)
	require.Len(t, listing.Files, len(s.entries)-1, "the first file has no rows")
}

// BenchmarkLargestTenantSealed is BenchmarkLargestTenant with every file in a manifest, on a bucket that answers in 30 ms.
func BenchmarkLargestTenantSealed(b *testing.B) {
	s := startSealedTable(b, 290_000, 512<<20)
	for entries := range slices.Chunk(s.entries, 1024) {
		s.moveEntries(b, entries, entries, nil)
	}
	s.entries = nil
	for _, backend := range s.backends {
		backend.SetHook(func(context.Context, objstoretest.Operation, string) error {
			time.Sleep(30 * time.Millisecond)
			return nil
		})
	}
	for _, name := range []string{"cold", "repeated", "narrow"} {
		b.Run(name, func(b *testing.B) {
			start, end := int64(catalogclient.MinTime), int64(catalogclient.MaxTime)
			if name == "narrow" {
				start, end = 1_000_000, 1_000_070
			}
			for b.Loop() {
				if name == "cold" {
					s.replica.Manifests.sections.RemoveMatching(catalogtest.Tenant, func(sectionKey) bool { return true })
				}
				_, err := s.listFiles(b, start, end)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(s.replica.Manifests.sections.Size())/(1<<20), "cache-MiB")
		})
	}
}
