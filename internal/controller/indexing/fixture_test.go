package indexing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/compactor/indexer"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Both tenants have the same files. The manager sees only those of indexedTenant.
var (
	indexedTenant = tenant.Tenant{ID: "indexed", Incarnation: 1, Limits: tenant.DefaultLimits()}
	plainTenant   = tenant.Tenant{ID: "plain", Incarnation: 2, Limits: tenant.DefaultLimits()}
	indexedLogs   = packmeta.Stream{Tenant: indexedTenant.Ref(), Table: tenant.Logs}
	plainLogs     = packmeta.Stream{Tenant: plainTenant.Ref(), Table: tenant.Logs}
)

// largeFileCount is a number of tiny files that gets indexes of two levels, and leaves some files without one.
const largeFileCount = tokenindex.MinProbeReads + 3*fanIn + 5

// fixture is a manager, a compactor and query workers over one object store in memory.
type fixture struct {
	*coordinatortest.Storage
	t       *testing.T
	random  *rand.Rand
	cluster *coordinatortest.Cluster
	indexer *indexer.Indexer
	manager atomic.Pointer[Manager]
	view    clusterview.ViewContents
	// failsJobs makes each job fail after its uploads.
	failsJobs bool

	// events holds those of each live file.
	events                  [][]batch.Event
	eventCount, streamCount int
	// predicates holds conditions in SQL that some event has satisfied.
	predicates []string
}

func newFixture(t *testing.T, seed uint64, fileCount int) *fixture {
	f := &fixture{Storage: coordinatortest.NewStorage(), t: t, random: rand.New(rand.NewPCG(seed, 0)), view: clusterview.ViewContents{
		Revision: 10, ClusterVersion: release.ClusterVersion3, Tenants: []tenant.Tenant{indexedTenant, plainTenant},
		Nodes: []clusterview.Node{{Name: "compactor", Role: compactorclient.Role, IsLive: true}},
	}}
	f.OnLostIndex = func(lost catalogclient.LostIndex) { f.manager.Load().ReportLost(lost) }
	f.cluster = coordinatortest.NewCluster(f.Storage, 2, worker.Config{CPUSlots: 2, MemoryBytes: 4 << 30, CacheBytes: 256 << 20})
	f.indexer = indexer.New(f.Store, func(context.Context, string, float64) (func(), error) { return func() {}, nil }, slog.New(slog.DiscardHandler))
	f.startTerm(time.Hour)
	f.addFiles(fileCount)
	return f
}

func (f *fixture) startTerm(rewriteAge time.Duration) {
	f.manager.Store(NewManager(Config{AddsFiles: true, RewriteAge: rewriteAge}, Dependencies{
		Catalog: f, Views: f, Objects: f.Store, Compactors: f, GetStorageID: func(context.Context) (string, error) { return "own", nil },
		Metrics: NewMetrics(prometheus.NewRegistry()), Logger: slog.New(slog.DiscardHandler),
	}))
	f.manager.Load().maxBuildSize = 0 // The tiny files stand for large ones.
}

// runSweep runs an inventory and one round, and reports whether that has stored an index.
func (f *fixture) runSweep() bool {
	manager := f.manager.Load()
	manager.nextInventory = time.Time{}
	return manager.runSweep(f.t.Context()) == 0
}

// runUntilIdle ends with the sweeps that mark the unused indexes, delete their headers, and delete their parts.
func (f *fixture) runUntilIdle() {
	for idleCount := 0; idleCount < 3; idleCount++ {
		if f.runSweep() {
			idleCount = -1
		}
	}
}

func (f *fixture) GetView() *clusterview.View {
	contents := f.view
	contents.Tenants = slices.Clone(contents.Tenants)
	return clusterview.NewView(contents)
}

func (f *fixture) ListStreams() map[packmeta.Stream]Summary {
	var summary Summary
	for _, file := range f.GetFiles(indexedLogs) {
		summary = Summary{summary.FileCount + 1, summary.Version + uint64(file.Revision)}
	}
	return map[packmeta.Stream]Summary{indexedLogs: summary}
}

func (f *fixture) ListFinalFiles(_ context.Context, stream packmeta.Stream) ([]catalogclient.File, error) {
	return f.GetFiles(stream), nil
}

func (f *fixture) BuildIndex(ctx context.Context, _ string, build *compactorclient.IndexBuild) (*tokenindex.Header, error) {
	header, err := f.indexer.BuildIndex(ctx, build)
	if f.failsJobs {
		return nil, errors.New("the reply is lost")
	}
	return header, err
}

func (f *fixture) MergeIndexPart(ctx context.Context, _ string, merge *compactorclient.IndexMerge) (*compactorclient.IndexMergeResult, error) {
	return f.indexer.MergeIndexPart(ctx, merge)
}

// generateEvent returns an event with an ID in one of many forms, and records predicates that it satisfies.
func (f *fixture) generateEvent() batch.Event {
	f.eventCount++
	hex, number := fmt.Sprintf("%016x%016x", f.random.Uint64(), f.random.Uint64()), f.random.Int64()>>f.random.IntN(48)
	uuid := hex[:8] + "-" + hex[8:12] + "-" + hex[12:16] + "-" + hex[16:20] + "-" + hex[20:]
	fields := map[string]any{"sequence": int64(f.eventCount), "level": []string{"info", "warn"}[f.random.IntN(2)], "message": "request completed"}
	add := func(name string, value any, predicates ...string) {
		fields[name] = value
		for _, predicate := range predicates {
			f.predicates = append(f.predicates, strings.NewReplacer("HEX", hex, "UUID", uuid, "NUMBER", fmt.Sprint(number)).Replace(predicate))
		}
	}
	switch f.random.IntN(12) {
	case 0:
		add("trace_id", hex, "trace_id = 'HEX'", "search('trace_id:HEX')", "search('HEX level:info')", "trace_id IN ('HEX', 'absent1')", "traceid = 'HEX'")
	case 1:
		add("message", "order "+strings.ToUpper(uuid)+" was paid", "search('UUID')", `search('"order UUID was"')`, "message ILIKE '%UUID%'", "search('UUID OR level:warn')")
	case 2:
		add("message", fmt.Sprintf(`{"traceId":"%s","text":"line\nref%d"}`, uuid, number), "search('trace_id:HEX')", "search('refNUMBER')", "search('traceId:UUID')")
	case 3:
		add("order.id", number, "search('NUMBER')", "search('order:NUMBER')", `"order.id" = NUMBER`, `"order.id" = 'NUMBER'`, `"order.id" IN ('NUMBER', 'x')`)
	case 4:
		add("balance", -number, "search('NUMBER')", "balance = '-NUMBER'", "search('balance:-NUMBER')", "balance <= -NUMBER")
	case 5:
		add("amount", float64(number), "search('NUMBER')", fmt.Sprintf("search('%g')", float64(number)), "amount = 'NUMBER'")
	case 6:
		add("tags", batch.Array(fmt.Sprintf(`["a",{"user":"%s","n":%d}]`, hex, number)), "search('HEX')", "search('user:HEX')", "search('NUMBER')", "search('-HEX level:warn')")
	case 7:
		add("message", fmt.Sprintf("Größe \x1b[31m%d\x1b[0m 用户%s", number, hex), "search('NUMBER')", "search('用户HEX')", "has_token(message, 'HEX')", "search('GRÖSSE')")
	case 8:
		add("client", fmt.Sprintf("10.%d.%d.7:443", number%256, number/256%256), fmt.Sprintf("search('10.%d.%d.7')", number%256, number/256%256))
	case 9:
		add("amount", []float64{math.NaN(), math.Inf(1), 1e300}[number%3], "amount = 'NaN'", "amount = 'Infinity'", "search('1e300')")
	case 10:
		add("retried", true, "search('true')", "retried = 'true'", "retried AND level = 'absent1'")
	default:
		if f.random.IntN(8) == 0 { // So many fields put the last ones into the overflow column.
			for index := range 130 {
				fields[fmt.Sprint("a", index)] = int64(index)
			}
		}
		add("z.reference", hex, "search('HEX')", `"z.reference" = 'HEX'`, "search('z:HEX')")
		add("z.serial", number, "search('NUMBER')")
	}
	return batch.Event{Time: int64(f.eventCount) * int64(time.Second), Fields: fields}
}

// addFile adds the compaction of events to both tenants.
func (f *fixture) addFile(events []batch.Event) {
	f.streamCount++
	scratch := packmeta.Stream{Tenant: tenant.Ref{ID: fmt.Sprint(f.streamCount)}}
	f.Commit(f.t, scratch, events)
	f.Compact(f.t, scratch)
	f.AddFile(indexedLogs, f.GetFiles(scratch)[0])
	f.AddFile(plainLogs, f.GetFiles(scratch)[0])
	f.events = append(f.events, events)
}

func (f *fixture) addFiles(fileCount int) {
	for range fileCount {
		f.addFile([]batch.Event{f.generateEvent(), f.generateEvent()})
	}
}

// expireFiles removes the oldest files, and returns their events.
func (f *fixture) expireFiles(fileCount int) []batch.Event {
	for range fileCount {
		f.ExpireOldestFile(indexedLogs)
		f.ExpireOldestFile(plainLogs)
	}
	events := slices.Concat(f.events[:fileCount]...)
	f.events = f.events[fileCount:]
	return events
}

// listObjects returns the names with prefix at the first endpoint.
func (f *fixture) listObjects(prefix string) []string {
	return slices.DeleteFunc(f.Backends[0].ListNames(), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// listCoveredFiles returns the files that the stored headers name, sorted by header.
func (f *fixture) listCoveredFiles() (fileCounts []int, files []tokenindex.FileKey) {
	listed, err := tokenindex.ListHeaders(f.t.Context(), f.Store, indexedLogs.Tenant, indexedLogs.Table)
	require.NoError(f.t, err)
	for _, object := range listed {
		header, err := tokenindex.ReadHeader(f.t.Context(), tokenindex.NewStoreReader(f.Store), object)
		require.NoError(f.t, err)
		fileCounts, files = append(fileCounts, len(header.Files)), append(files, header.Files...)
	}
	slices.Sort(fileCounts)
	return fileCounts, files
}

func (f *fixture) runQuery(owner tenant.Tenant, sql string, isCold bool) *queryclient.Response {
	response, err := f.cluster.Query(f.t.Context(), &queryclient.Request{Tenant: owner, Query: plan.Request{SQL: sql}, NoCache: true, NoReadCache: isCold})
	require.NoError(f.t, err, sql)
	return response
}

// requireEqualAnswers runs sql for both tenants, and returns the response of the indexed one.
func (f *fixture) requireEqualAnswers(sql string, isCold bool) *queryclient.Response {
	expected, actual := f.runQuery(plainTenant, sql, false), f.runQuery(indexedTenant, sql, isCold)
	require.Equal(f.t, string(expected.Result.Rows), string(actual.Result.Rows), sql)
	require.Equal(f.t, expected.Result.Warnings, actual.Result.Warnings, sql)
	return actual
}
