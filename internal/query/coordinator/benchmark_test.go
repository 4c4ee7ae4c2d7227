package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	protocoljson "github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/s3server"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// BenchmarkDashboardPanel measures a panel over 30 small files whose partial results are cached or not.
func BenchmarkDashboardPanel(b *testing.B) {
	storage, _ := createStorage(b, slices.Repeat([]int{tinyFile}, 30)...)
	for name, testCase := range map[string]struct {
		noCache    bool
		cacheBytes int64
	}{"all-caches": {false, 256 << 20}, "no-result-cache": {true, 256 << 20}, "no-caches": {true, 0}} {
		b.Run(name, func(b *testing.B) {
			cluster := coordinatortest.NewCluster(storage, 3, worker.Config{CPUSlots: 1, MemoryBytes: 4 << 30, CacheBytes: testCase.cacheBytes})
			request := newRequest("SELECT service, count(*) AS n FROM logs WHERE duration >= 500 GROUP BY service ORDER BY n DESC LIMIT 10")
			request.NoCache = testCase.noCache
			b.ReportAllocs()
			for b.Loop() {
				runQuery(b, cluster, request)
			}
		})
	}
}

// BenchmarkPanelBesideScans reports the latency of one tenant's uncached panel while another runs regular
// expression scans on the same worker. It needs GOMAXPROCS of at least 4.
func BenchmarkPanelBesideScans(b *testing.B) {
	storage, _ := createStorage(b, slices.Repeat([]int{largeFile}, 8)...)
	panel := newRequest("SELECT service, count(*) FROM logs WHERE duration >= 500 GROUP BY service")
	panel.NoCache, panel.Tenant.ID = true, "quiet"
	for i := range 10 {
		storage.Commit(b, packmeta.Stream{Tenant: panel.Tenant.Ref()}, generateEvents(i*tinyFile, tinyFile))
	}
	scan := newRequest("SELECT count(*) FROM logs WHERE regexp_matches(padding, '[a-f]{4}[0-9]+(a|b).*[c-e]{5}')")
	scan.NoCache = true
	for _, scanCount := range []int{0, 32} {
		b.Run(fmt.Sprint("scans-", scanCount), func(b *testing.B) {
			cluster := coordinatortest.NewCluster(storage, 1, worker.Config{CPUSlots: 3, MemoryBytes: 4 << 30, CacheBytes: 1 << 30})
			ctx, cancel := context.WithCancel(b.Context())
			var scans sync.WaitGroup
			defer scans.Wait()
			defer cancel()
			for range scanCount {
				scans.Go(func() {
					for ctx.Err() == nil {
						_, _ = cluster.Query(ctx, scan)
					}
				})
			}
			var latencies []float64
			for b.Loop() {
				time.Sleep(5 * time.Millisecond)
				start := time.Now()
				runQuery(b, cluster, panel)
				latencies = append(latencies, time.Since(start).Seconds()*1000)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2], "p50-ms")
			b.ReportMetric(latencies[b.N*99/100], "p99-ms")
		})
	}
}

// BenchmarkColdBillion queries a billion spans on new workers, through the S3 server with the s3 profile.
// Two compacted files of 10 million spans are generated; one has the traces, and the other stands for 99 files.
func BenchmarkColdBillion(b *testing.B) {
	const fileCount, spansPerFile = 100, 10_000_000
	directory := b.TempDir()
	store := startS3Server(b, directory)
	var files [2]catalogclient.File
	var traceIDs [2][]string
	var generators sync.WaitGroup
	for i := range files {
		generators.Go(func() { files[i], traceIDs[i] = uploadCompactedFile(b, store, uint64(i), spansPerFile) })
	}
	generators.Wait()
	b.Logf("each file has %d bytes and a footer of %d", files[0].Size, files[0].FooterSize)
	storage := coordinatortest.NewStorage()
	storage.Store = store
	storage.AddFile(logs, files[0])
	for i := 1; i < fileCount; i++ {
		file := files[1]
		file.Object = fmt.Sprint("link-", i)
		require.NoError(b, os.Link(filepath.Join(directory, "bucket", files[1].Object), filepath.Join(directory, "bucket", file.Object)))
		storage.AddFile(logs, file)
	}

	for name, createSQL := range map[string]func(traceID string) string{
		"trace": func(id string) string { return "SELECT * FROM logs WHERE trace_id = '" + id + "'" },
		"trace-newest-first": func(id string) string {
			return "SELECT * FROM logs WHERE trace_id = '" + id + "' ORDER BY _time DESC LIMIT 100"
		},
		"aggregate": func(string) string { return "SELECT service, avg(duration_ms) FROM logs GROUP BY service" },
	} {
		b.Run(name, func(b *testing.B) {
			var latencies []float64
			var stats queryresult.Stats
			for b.Loop() {
				cluster := coordinatortest.NewCluster(storage, 3, worker.Config{CPUSlots: 2, MemoryBytes: 4 << 30, CacheBytes: 1 << 30})
				start := time.Now()
				response := runQuery(b, cluster, newRequest(createSQL(traceIDs[0][len(latencies)%len(traceIDs[0])])))
				require.Positive(b, response.Result.RowCount)
				latencies = append(latencies, time.Since(start).Seconds()*1000)
				stats.Add(response.Stats)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2], "p50-ms")
			b.ReportMetric(latencies[b.N-1], "max-ms")
			b.ReportMetric(float64(stats.ObjectReads)/float64(b.N), "reads/op")
			b.ReportMetric(float64(stats.Scan.RowGroupsScanned)/float64(b.N), "row-groups/op")
		})
	}
}

func startS3Server(b *testing.B, directory string) *objstore.Store {
	keys := objstore.AccessKeys{AccessKey: "test", SecretKey: "test-secret"}
	ctx, cancel := context.WithCancel(context.Background())
	addresses, done := make(chan net.Addr, 1), make(chan error, 1)
	go func() {
		defer close(addresses)
		done <- s3server.Run(ctx, s3server.Config{
			Directory: directory, Address: "127.0.0.1:0", Bucket: "bucket", Region: "us-east-1", Keys: keys,
			Faults: s3server.Profiles["s3"], OnListen: func(address net.Addr) { addresses <- address },
		})
	}()
	b.Cleanup(func() {
		cancel()
		require.NoError(b, <-done)
	})
	address := <-addresses
	require.NotNil(b, address)
	backend := objstore.NewS3Backend(objstore.S3Config{URL: "http://" + address.String(), Bucket: "bucket", Region: "us-east-1", Keys: keys})
	return objstore.NewStore([]objstore.Endpoint{{Location: "local", Backend: backend}}, 1)
}

// uploadCompactedFile returns a file of reference spans and a sample of its trace IDs.
func uploadCompactedFile(b *testing.B, store *objstore.Store, seed uint64, spanCount int) (file catalogclient.File, traceIDs []string) {
	const spansPerSegment = 50_000
	generator := workload.NewGenerator(workload.Config{Seed: seed, Start: time.Unix(1_800_000_000+int64(seed)*3600, 0)})
	var inputs []segment.Input
	var writer segment.Writer
	var body []byte
	for range spanCount / spansPerSegment {
		body = generator.AppendEvents(body[:0], tenant.Spans, 1)
		var first struct {
			TraceID string `json:"trace_id"`
		}
		require.NoError(b, json.Unmarshal(body, &first))
		traceIDs = append(traceIDs, first.TraceID)
		body = generator.AppendEvents(body, tenant.Spans, spansPerSegment-1)
		decoded, err := protocoljson.Decode(body, protocol.Options{ReceiptTime: time.Unix(0, 0)})
		require.NoError(b, err)
		data, info, err := writer.AppendSegment(nil, decoded.Batch)
		require.NoError(b, err)
		inputs = append(inputs, segment.Input{Reader: segment.Bytes(data), Size: info.Size, FooterSize: info.FooterSize})
	}
	output, err := os.Create(filepath.Join(b.TempDir(), "merged"))
	require.NoError(b, err)
	defer output.Close()
	result, err := new(segment.Merger).Merge(b.Context(), output, inputs, segment.MergeOptions{})
	require.NoError(b, err)
	name := fmt.Sprint("file-", seed)
	locations, err := store.PutFrom(b.Context(), name, output, result.Output.Size)
	require.NoError(b, err)
	return coordinatortest.DescribeFile(objstore.Object{Name: name, Locations: locations}, 0, result.Output), traceIDs
}
