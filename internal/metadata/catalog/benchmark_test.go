package catalog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	benchmarkEntryCount = 3_000_000
	benchmarkStartTime  = int64(1_800_000_000 * time.Second)
	benchmarkTimeStep   = int64(30*24*time.Hour) / benchmarkEntryCount
)

func getBenchmarkTenant(rank uint64) tenant.Ref {
	return tenant.Ref{ID: fmt.Sprintf("tenant-%04d", rank), Incarnation: 1}
}

// loadMonth commits 30 days of Zipf tenants with one file per entry, which is the most keys that they can take.
func loadMonth(b *testing.B, client *metastore.Client) {
	const packsPerSwap = 1000
	ctx := b.Context()
	leadership, err := client.Campaign(ctx, "loader")
	require.NoError(b, err)
	lease, err := client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(b, err)
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, 3999)
	swap := &packmeta.Swap{}
	for index := range int64(benchmarkEntryCount) {
		minTime := benchmarkStartTime + index*benchmarkTimeStep
		swap.Add = append(swap.Add, &packmeta.Pack{
			Object: lease.NewObjectName(), Locations: []string{"object-store-0", "object-store-1"}, Size: 500 << 20, Tier: packmeta.TierFinal,
			Segments: []packmeta.Segment{{
				Tenant: getBenchmarkTenant(zipf.Uint64()), Table: [10]tenant.Table{6: tenant.Spans, tenant.Spans, tenant.Spans, tenant.Events}[index%10],
				Size: 500 << 20, FooterSize: 500_000, RowCount: 24e6, Checksum: random.Uint32(), MinTime: minTime, MaxTime: minTime + int64(time.Minute),
				RewriteCount: 2, OldestRevision: index + 1, NewestRevision: index + 9000,
			}},
		})
		if len(swap.Add) == packsPerSwap {
			revision, err := leadership.SwapEntries(ctx, swap)
			require.NoError(b, err)
			swap = &packmeta.Swap{BaseRevision: revision}
		}
	}
}

// compactHistory keeps a starting catalog from replaying the whole month, of which a real metastore retains two minutes.
func compactHistory(b *testing.B, config metastore.Config, client *metastore.Client) {
	revision, err := client.ReadRevision(b.Context())
	require.NoError(b, err)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints})
	require.NoError(b, err)
	defer etcd.Close()
	_, err = etcd.Compact(b.Context(), revision, clientv3.WithCompactPhysical())
	require.NoError(b, err)
}

func readHeapSize() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkThreeMillionEntries measures a catalog's start and its listings, over RPC, against a real etcd.
func BenchmarkThreeMillionEntries(b *testing.B) {
	config := metastoretest.StartServer(b)
	client := metastoretest.Connect(b, config)
	loadMonth(b, client)
	compactHistory(b, config, client)
	heapSize, start := readHeapSize(), time.Now()
	replica := startReplica(b, client)
	b.Logf("loaded %d files in %s; the index takes %.0f MiB", replica.GetCounts().Files, time.Since(start), (readHeapSize()-heapSize)/(1<<20))
	catalogClient := newTestClient(b, serveReplica(b, "catalog-0", replica))

	end := benchmarkStartTime + benchmarkEntryCount*benchmarkTimeStep
	for _, rank := range []uint64{0, 9, 1999} {
		for _, length := range []time.Duration{30 * 24 * time.Hour, time.Hour} {
			b.Run(fmt.Sprintf("rank=%d/range=%s", rank+1, length), func(b *testing.B) {
				var latencies []time.Duration
				for b.Loop() {
					start := time.Now()
					listing, err := catalogClient.ListFiles(b.Context(), catalogclient.ListRequest{Tenant: getBenchmarkTenant(rank), Start: end - int64(length), End: end})
					require.NoError(b, err)
					latencies = append(latencies, time.Since(start))
					b.ReportMetric(float64(len(listing.Files)), "files")
				}
				b.ReportMetric(latencies[0].Seconds()*1000, "first-ms")
				b.ReportMetric(slices.Max(latencies).Seconds()*1000, "max-ms")
			})
		}
	}
}

// BenchmarkLargestTenant lists a month of the largest tenant of BenchmarkThreeMillionEntries over RPC, without the metastore.
func BenchmarkLargestTenant(b *testing.B) {
	const fileCount = 290_000
	replica := startReplica(b, catalogtest.NewFakeSource(5))
	scan := &packmeta.EntryUpdate{Snapshot: 5}
	for _, position := range rand.Perm(fileCount) { // A scan is in the order of the random object names.
		index := int64(position)
		minTime, object := benchmarkStartTime+index*10*benchmarkTimeStep, fmt.Sprintf("packs/%016x-%08x", rand.Uint64(), index)
		scan.Changes = append(scan.Changes, packmeta.EntryChange{Object: object, Revision: index + 1, Pack: &packmeta.Pack{
			Object: object, Locations: []string{"object-store-0", "object-store-1"}, Tier: packmeta.TierFinal,
			Segments: []packmeta.Segment{{
				Tenant: getBenchmarkTenant(0), Size: 500 << 20, FooterSize: 500_000, RowCount: 24e6, Checksum: rand.Uint32(),
				MinTime: minTime, MaxTime: minTime + int64(time.Minute), OldestRevision: index + 1, NewestRevision: index + 1,
			}},
		}})
	}
	catalogClient := newTestClient(b, serveReplica(b, "catalog-0", replica))
	replica.Reset(scan)
	for _, name := range []string{"first", "repeated"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "first" {
					b.StopTimer()
					replica.Reset(scan)
					replica.prepareFrames()
					debug.FreeOSMemory()
					b.StartTimer()
				}
				listing, err := catalogClient.ListFiles(b.Context(), catalogclient.ListRequest{Tenant: getBenchmarkTenant(0), Start: catalogclient.MinTime, End: catalogclient.MaxTime})
				require.NoError(b, err)
				require.Len(b, listing.Files, fileCount)
			}
		})
	}
}
