package fault

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/storedfiles"
)

const (
	pollInterval = 100 * time.Millisecond
	callTimeout  = 5 * time.Second
	// refusalInterval paces the requests that must be refused.
	refusalInterval = 500 * time.Millisecond
	// wholeSecondRate is in requests per second.
	wholeSecondRate = 4
)

var farFuture = time.Now().AddDate(1, 0, 0)

// shortIntervals makes every background protocol run several times within a short test.
var shortIntervals = []string{
	"ZORVANE_FLUSH_INTERVAL=500ms", "ZORVANE_COMPACTION_INTERVAL=2s", "ZORVANE_GARBAGE_GRACE_PERIOD=1s", "ZORVANE_SWEEP_INTERVAL=500ms",
	"ZORVANE_REPAIR_DELAY=3s", "ZORVANE_SCRUB_INTERVAL=10m", "ZORVANE_DEDUPLICATION_WINDOW=3m",
	"ZORVANE_MAX_DATA_BYTES=67108864", "ZORVANE_MAX_CLAIMS_BYTES=16777216",
}

// options configures a harness. The zero value is a small load on a cluster with one object store.
type options struct {
	objectStoreCount int
	objectFaults     string
	// arguments are added to those of `zorvane dev`.
	arguments []string
	// environment holds NAME=VALUE pairs for every node, which override shortIntervals.
	environment []string
	tenantCount int
	// queryTimeout is short by default, because replaced objects are kept for that long.
	queryTimeout string
	load         bench.Config
	// ingestPath is that limit of every tenant.
	ingestPath tenant.IngestPath
	// isBenchmark runs the cluster alone, and without shortIntervals.
	isBenchmark bool
}

// harness is one cluster, its clients and their record.
type harness struct {
	*devclustertest.Cluster
	t       *testing.T
	random  *rand.Rand
	rpc     *rpc.Client
	faults  *faultFiles
	driver  *bench.Driver
	auditor *bench.Auditor
	// tenants receive the load. refusedTenant receives requests that are invalid or over its quota.
	tenants       []*bench.Tenant
	refusedTenant *bench.Tenant
	stopLoad      func()
	isBenchmark   bool
}

// startHarness returns a ready cluster without load.
func startHarness(t *testing.T, o options) *harness {
	environment := o.environment
	if o.ingestPath = cmp.Or(o.ingestPath, tenant.IngestPath(*ingestPathFlag)); o.ingestPath == tenant.IngestPathBulk {
		environment = slices.Concat([]string{bulkPathVariable}, environment)
	}
	if !o.isBenchmark {
		t.Parallel()
		environment = slices.Concat(shortIntervals, environment)
	}
	nameHash := fnv.New64()
	_, _ = nameHash.Write([]byte(t.Name()))
	t.Logf("seed %d", *seedFlag)
	h := &harness{t: t, random: rand.New(rand.NewPCG(*seedFlag, nameHash.Sum64())), faults: newFaultFiles(t), stopLoad: func() {}}
	if h.isBenchmark = o.isBenchmark; !h.isBenchmark {
		for name := range h.faults.actions {
			h.faults.setAction(name, "writer/trace", "on")
		}
	}
	h.Cluster = devclustertest.Start(t, devclustertest.Options{
		Arguments:   append([]string{"--object-stores", fmt.Sprint(cmp.Or(o.objectStoreCount, 1)), "--object-faults", cmp.Or(o.objectFaults, "s3")}, o.arguments...),
		Environment: slices.Concat(environment, []string{"ZORVANE_FAILPOINT_DIRECTORY=" + h.faults.directory}),
	})
	t.Cleanup(h.saveEvidence)
	target, err := bench.LoadTarget(h.Directory)
	require.NoError(t, err)
	credentials, err := rpc.NewCredentials(target.Secret)
	require.NoError(t, err)
	h.rpc = rpc.NewClient(credentials)
	t.Cleanup(h.rpc.Close)

	load := o.load
	load.Seed, load.DriverCount, load.Concurrency = h.random.Uint64(), 1, 1<<14
	load.Rate, load.RequestEvents = cmp.Or(load.Rate, 1000), cmp.Or(load.RequestEvents, 25)
	load.ResendFraction = cmp.Or(load.ResendFraction, 0.2)
	// Each query of the final check must answer within its timeout, and concurrent ones share the machine's cores.
	load.CheckConcurrency = min(2*runtime.GOMAXPROCS(0), 64)
	h.driver = bench.NewDriver(load, target)
	h.auditor = h.driver.NewAuditor()
	limits := map[string]any{"query_timeout": cmp.Or(o.queryTimeout, "10s"), "ingest_path": o.ingestPath}
	h.tenants, err = h.driver.CreateTenants(t.Context(), "t", cmp.Or(o.tenantCount, 8), limits)
	require.NoError(t, err)
	limits["ingest_events_per_second"], limits["ingest_burst_events"] = 5, 10
	refused, err := h.driver.CreateTenants(t.Context(), "refused", 1, limits)
	require.NoError(t, err)
	h.refusedTenant = refused[0]
	return h
}

func (h *harness) listAllTenants() []*bench.Tenant {
	return append(slices.Clone(h.tenants), h.refusedTenant)
}

// startClients runs each client until stopLoad.
func (h *harness) startClients(clients ...func(context.Context)) {
	ctx, cancel := context.WithCancel(h.t.Context())
	var group sync.WaitGroup
	h.stopLoad = func() { cancel(); group.Wait() }
	h.t.Cleanup(h.stopLoad)
	for _, run := range clients {
		group.Go(func() { run(ctx) })
	}
}

// startLoad runs ingest with retries and copies, refused requests and audits until stopLoad.
func (h *harness) startLoad() {
	gatewayURLs := h.GetGatewayURLs()
	h.startClients(
		func(ctx context.Context) { h.driver.RunIngest(ctx, h.driver.NewIngestLoad(h.tenants), farFuture) },
		func(ctx context.Context) { h.driver.RunIngest(ctx, h.newWholeSecondLoad(), farFuture) },
		func(ctx context.Context) { h.auditor.Run(ctx, h.listAllTenants(), 200*time.Millisecond) },
		func(ctx context.Context) { h.sendRefusedRequests(ctx, gatewayURLs) },
	)
}

func (h *harness) sendRefusedRequests(ctx context.Context, gatewayURLs []string) {
	for index := 0; retry.Sleep(ctx, refusalInterval); index++ {
		// Every third body ends in invalid JSON, and most of the others are over the quota.
		request := h.driver.PrepareRequest(h.refusedTenant, tenant.Logs, 10, []string{"", "", `{"truncated":`}[index%3])
		attemptContext, cancel := context.WithTimeout(ctx, callTimeout)
		_ = request.Send(attemptContext, gatewayURLs[index%len(gatewayURLs)]) // The ledger has the outcome.
		cancel()
	}
}

// newWholeSecondLoad returns keyless requests of one event at a whole second. Except for spans they have no identity, so
// each acknowledged attempt must be stored, and no more copies than attempts.
func (h *harness) newWholeSecondLoad() bench.IngestLoad {
	load := h.driver.NewIngestLoad(h.tenants)
	load.BodyFormat, load.ResendFraction, load.ProbeRate = bench.BodyFormat{RequestEvents: 1, HasWholeSecondTimes: true}, 0.5, 0
	load.GetRate = func(time.Duration) float64 { return wholeSecondRate }
	return load
}

// prepareRequest returns a request of the first tenant whose attempts the test makes itself.
func (h *harness) prepareRequest() *bench.ScriptedRequest {
	return h.driver.PrepareRequest(h.tenants[0], tenant.Logs, 20, "")
}

// sendUntilAcknowledged retries a request through one gateway.
func (h *harness) sendUntilAcknowledged(request *bench.ScriptedRequest, gateway string) {
	h.t.Helper()
	h.waitUntil(gateway+" acknowledges a request", func(ctx context.Context) error { return request.Send(ctx, h.GetNode(gateway).URL) })
}

// checkPromises fails the test unless the cluster recovers, queries, usage and stored files match the record, and no object is
// missing, corrupt or leaked.
func (h *harness) checkPromises() {
	h.t.Helper()
	h.stopLoad()
	h.waitUntilHealthy()
	assert.NoError(h.t, h.driver.Verify(h.t.Context(), h.listAllTenants()))
	assert.NoError(h.t, h.auditor.AuditAll(h.t.Context(), h.listAllTenants()))
	h.assertNoViolations("query results", h.driver.ListViolations())
	h.checkUsage()
	if !storedfiles.HasDuckDB(h.t) {
		h.t.Log("duckdb is not on PATH: the stored files are checked only by zorvane verify")
	} else {
		h.assertNoViolations("stored files", storedfiles.ListViolations(h.t, h.Cluster, h.listAllTenants()))
	}
	output, err := h.runVerify("--depth", "decode", "--orphan-timeout", devclustertest.Timeout.String())
	assert.NoError(h.t, err, "zorvane verify")
	assert.Contains(h.t, output, " 0 quarantined records")
	h.t.Log(output)
	for _, n := range h.ListNodes("") {
		if _, trace, hasPanicked := strings.Cut(h.readLog(n.Name), "\npanic: "); hasPanicked {
			h.t.Errorf("%s panicked: %.2000s", n.Name, trace)
		}
	}
}

func (h *harness) runVerify(arguments ...string) (string, error) {
	arguments = append([]string{"verify", "--dev-dir", h.Directory}, arguments...)
	output, err := exec.CommandContext(h.t.Context(), devclustertest.GetBinary(h.t), arguments...).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

// waitUntil polls condition until it returns nil, and fails the test at the timeout.
func (h *harness) waitUntil(description string, condition func(context.Context) error) {
	h.t.Helper()
	for deadline := time.Now().Add(devclustertest.Timeout); ; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(h.t.Context(), callTimeout)
		err := condition(ctx)
		cancel()
		if err == nil {
			return
		}
		require.True(h.t, time.Now().Before(deadline), "timeout while waiting until %s: %v", description, err)
	}
}
