package coordinator_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

var exchangeSeedCount = flag.Uint64("exchange-seeds", 24, "Number of seeds of TestPartitionedAnswersEqualThoseOfOneNodeUnderFaults.")

var errUnreachable = apierror.New(apierror.Unavailable, rpc.CodeUnreachable, "the test dropped the call")

func withMergeLimits(limits coordinator.MergeLimits) func(*coordinator.Dependencies) {
	return func(dependencies *coordinator.Dependencies) { dependencies.MergeLimits = limits }
}

// Under partitionEverything the workers hold and merge all groups, and under partitionNothing the coordinator does.
var (
	partitionEverything = withMergeLimits(coordinator.MergeLimits{MinTaskBytes: 4 << 10, MinCompactionBytes: 16 << 10})
	partitionNothing    = withMergeLimits(coordinator.MergeLimits{MaxLocalBytes: math.MaxInt64 / 4, MinHeldBytes: math.MaxInt64, MinTaskBytes: 1})
)

// createTraceStorage commits files of spans, in which four consecutive ones form a trace. Users repeat in every file.
func createTraceStorage(t *testing.T, fileCount, spansPerFile int) *coordinatortest.Storage {
	storage, random := coordinatortest.NewStorage(), rand.New(rand.NewPCG(3, 4))
	for file := range fileCount {
		events := generateEvents(file*spansPerFile, spansPerFile)
		for index := range events {
			fields, sequence := events[index].Fields, file*spansPerFile+index+2
			fields["trace_id"], fields["span_id"] = fmt.Sprintf("%032x", sequence/4), fmt.Sprintf("s%x", sequence)
			fields["user"] = []any{random.Int64N(1500), float64(random.Int64N(1500)), fmt.Sprint(random.Int64N(1500))}[random.IntN(3)]
			fields["tags"] = batch.Array(fmt.Sprintf(`["a%d","b"]`, random.IntN(900)))
			if sequence%4 > 0 {
				fields["parent_id"] = fmt.Sprintf("s%x", sequence-1-random.IntN(sequence%4))
			}
		}
		storage.Commit(t, logs, events)
	}
	return storage
}

var partitionedStatements = []string{
	"SELECT trace_id, count(*) AS n, sum(duration) AS d, min(span_id) FROM logs GROUP BY 1 ORDER BY d DESC LIMIT 20 OFFSET 3",
	"SELECT user, count(*), median(duration), approx_count_distinct(trace_id), arg_max(span_id, _time) FROM logs GROUP BY 1 HAVING count(*) > 9",
	"SELECT service, count(DISTINCT user), count(DISTINCT trace_id), sum(DISTINCT duration), sum(span_id) FROM logs GROUP BY 1",
	"SELECT count(DISTINCT trace_id), count(*), max(duration) FROM logs",
	"SELECT user, service, count(DISTINCT duration % 7) AS n FROM logs GROUP BY 1, 2 ORDER BY n DESC LIMIT 50",
	"SELECT n, count(*), count(DISTINCT d) FROM (SELECT trace_id, count(*) AS n, max(duration) AS d FROM logs GROUP BY 1 HAVING d > 100) GROUP BY 1",
	"SELECT p.service, c.service, count(*), sum(c.duration - p.duration) FROM logs c JOIN logs p ON c.parent_id = p.span_id AND c.trace_id = p.trace_id GROUP BY 1, 2",
	"SELECT count(*), count(p.span_id), count(c.span_id), count(DISTINCT p.trace_id) FROM logs c FULL JOIN logs p ON c.parent_id = p.span_id AND c.duration > p.duration",
	"SELECT g.service, count(*) FROM logs c JOIN logs p ON c.parent_id = p.span_id LEFT JOIN logs g ON upper(p.parent_id) = upper(g.span_id) GROUP BY 1",
	"SELECT l.trace_id, sum(u.n) AS s FROM logs l JOIN (SELECT duration, count(*) AS n FROM logs GROUP BY 1) u ON l.user = u.duration GROUP BY 1 ORDER BY s DESC LIMIT 9",
	"SELECT tag, count(*) AS n FROM logs, unnest(tags) AS tag GROUP BY 1 ORDER BY n DESC LIMIT 30",
	"SELECT count(*) FROM logs WHERE user IN (SELECT user FROM logs GROUP BY 1 ORDER BY count(*) DESC LIMIT 5)",
}

// faultyPeers injects seeded faults into the calls between workers.
type faultyPeers struct {
	coordinator.Peers
	*faultPlan
}

type faultPlan struct {
	cluster *coordinatortest.Cluster

	mutex  sync.Mutex // guards the fields below
	random *rand.Rand
	// The holder of the call at which callsUntilFailure reaches 0 fails in the way of failure.
	callsUntilFailure int
	failure           string
	// counts has the number of each kind of call and of fault.
	counts map[string]int
}

// beginCall returns whether to lose the reply after the task has run.
func (p *faultPlan) beginCall(kind string, node routing.Node, exchange worker.ExchangeKey) (losesReply bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts[kind]++
	if p.callsUntilFailure--; p.callsUntilFailure == 0 {
		p.counts[p.failure]++
		switch p.failure {
		case "kill":
			p.cluster.SetFault(node.Name, func(context.Context) error { return errUnreachable })
		case "freeze":
			p.cluster.SetFault(node.Name, coordinatortest.Freeze)
		case "pause": // Its tasks are hedged, and then finish too.
			resumeAt := time.Now().Add(time.Second)
			p.cluster.SetFault(node.Name, func(context.Context) error {
				time.Sleep(time.Until(resumeAt))
				return nil
			})
		case "restart":
			p.cluster.GetWorker(node.Name).RenewOutputs(&worker.RenewRequest{Exchange: exchange, IsEnded: true})
		}
	}
	if losesReply = kind != "fetch" && p.random.IntN(4) == 0; losesReply {
		p.counts["lost reply"]++
	}
	return losesReply
}

// takeMemoryFault reports true once, since a task that fails again alone ends its query.
func (p *faultPlan) takeMemoryFault() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts["no memory"]++
	return p.counts["no memory"] == 1
}

func dropReply(losesReply bool, result *worker.Result, err error) (*worker.Result, error) {
	if losesReply {
		return nil, errUnreachable
	}
	return result, err
}

func (p faultyPeers) SendTask(ctx context.Context, node routing.Node, request *worker.TaskRequest) (*worker.Result, error) {
	losesReply := p.beginCall("scan", node, worker.ExchangeKey{Tenant: owner.Ref(), ID: request.Task.Hold.ExchangeID})
	result, err := p.Peers.SendTask(ctx, node, request)
	return dropReply(losesReply, result, err)
}

func (p faultyPeers) SendMerge(ctx context.Context, node routing.Node, request *worker.MergeRequest) (*worker.Result, error) {
	losesReply := p.beginCall(fmt.Sprint("merge ", request.Step), node, request.Sources[0].Fetch.Exchange)
	if losesReply && p.takeMemoryFault() {
		return nil, apierror.New(apierror.Throttled, worker.CodeMemoryExhausted, "the test exhausted the memory")
	}
	result, err := p.Peers.SendMerge(ctx, node, request)
	return dropReply(losesReply, result, err)
}

func (p faultyPeers) FetchOutputs(ctx context.Context, node routing.Node, request *worker.FetchRequest) (*worker.Result, error) {
	p.beginCall("fetch", node, request.Exchange)
	return p.Peers.FetchOutputs(ctx, node, request)
}

func TestPartitionedAnswersEqualThoseOfOneNodeUnderFaults(t *testing.T) {
	// With one task for each file, the coordinator keeps none of them.
	storage := createTraceStorage(t, 8, 4500)
	newUncachedRequest := func(sql string) *queryclient.Request {
		request := newRequest(sql)
		request.NoCache, request.Tenant.Limits.QueryReadBytesPerSecond = true, 1<<20
		return request
	}
	counts := map[string]int{}
	runInSimulatedTime(t, func(t *testing.T) {
		var expected []*queryclient.Response
		for _, sql := range partitionedStatements {
			request := newUncachedRequest(sql)
			request.Query.DisabledRewrites = plan.PartitionInputs
			expected = append(expected, runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig, partitionNothing), request))
		}
		for seed := range *exchangeSeedCount {
			random, index := rand.New(rand.NewPCG(seed, 5)), int(seed)%len(partitionedStatements)
			faults := &faultPlan{random: random, counts: map[string]int{}, callsUntilFailure: 1 + random.IntN(1<<random.IntN(8)), failure: []string{"kill", "freeze", "pause", "restart"}[random.IntN(4)]}
			cluster := coordinatortest.NewCluster(storage, 3+random.IntN(2), defaultConfig, partitionEverything, func(dependencies *coordinator.Dependencies) {
				dependencies.Peers = faultyPeers{dependencies.Peers, faults}
			})
			faults.cluster = cluster
			response, err := cluster.Query(t.Context(), newUncachedRequest(partitionedStatements[index]))
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, string(expected[index].Result.Rows), string(response.Result.Rows), "seed %d", seed)
			require.Equal(t, expected[index].Result.Warnings, response.Result.Warnings, "seed %d", seed)
			time.Sleep(3 * worker.OutputLease)
			require.Zero(t, cluster.SumQueryMemory(), "seed %d", seed)
			faults.mutex.Lock()
			for name, count := range faults.counts {
				counts[name] += count
			}
			faults.mutex.Unlock()
		}
	})
	for _, name := range []string{"kill", "freeze", "pause", "restart", "lost reply", "no memory", "fetch"} {
		require.Positive(t, counts[name], name)
	}
	for _, step := range []worker.MergeStep{worker.CompactGroups, worker.DrainSets, worker.DrainRows, worker.ReadInput} {
		require.Positive(t, counts[fmt.Sprint("merge ", step)], "step %d", step)
	}
}

func TestPartitionedStagesKeepMixedKinds(t *testing.T) {
	t.Parallel()
	storage := createMixedKindStorage(t)
	partitioned, single := coordinatortest.NewCluster(storage, 3, defaultConfig, partitionEverything), coordinatortest.NewCluster(storage, 1, defaultConfig, partitionNothing)
	for seed := range *rewriteQueryCount / 2 {
		request := newRequest(expandSymbols(rand.New(rand.NewPCG(seed, 1)), rewriteGrammar, "<statement>", 2+int(seed%3)))
		if _, err := plan.Compile(request.Query); err != nil {
			continue
		}
		request.NoCache = true
		actual := runQuery(t, partitioned, request)
		request.Query.DisabledRewrites = plan.PartitionInputs
		require.Equal(t, string(runQuery(t, single, request).Result.Rows), string(actual.Result.Rows), "seed %d: %s", seed, request.Query.SQL)
	}
	waitUntilMemoryIsReleased(t, partitioned)
}

func TestGroupsThatExceedOneWorkerFitInTheShard(t *testing.T) {
	t.Parallel()
	storage, _ := createStorage(t, slices.Repeat([]int{mediumFile}, 40)...)
	request := newRequest("SELECT count(*), max(n) FROM (SELECT padding, count(*) AS n FROM logs GROUP BY 1)")
	request.NoCache, request.Tenant.Limits.QueryMemoryBytes = true, 20<<20
	_, err := coordinatortest.NewCluster(storage, 1, defaultConfig).Query(t.Context(), request)
	requireErrorCode(t, err, apierror.Invalid, queryclient.CodeMemoryLimit)
	require.JSONEq(t, "[[240000,1]]", string(runQuery(t, coordinatortest.NewCluster(storage, 4, defaultConfig), request).Result.Rows))
}

func TestRepeatedQueryWithHeldGroupsIsAnsweredFromSlices(t *testing.T) {
	storage := createTraceStorage(t, 6, 4500)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig, withMergeLimits(coordinator.MergeLimits{MaxLocalBytes: 48 << 10, MinTaskBytes: 4 << 10, MinCompactionBytes: 1 << 20}))
	request := newRequest("SELECT user, count(*) AS n FROM logs GROUP BY 1 ORDER BY n DESC LIMIT 5")
	first, second := runQuery(t, cluster, request), runQuery(t, cluster, request)
	require.Equal(t, first.Result.Rows, second.Result.Rows)
	require.Zero(t, second.Stats.Scan.RowsScanned)
}

func TestJoinPastTheRowLimitIgnoresTheOrderOfItsInput(t *testing.T) {
	t.Parallel()
	storage, files := createStorage(t, largeFile)
	for range plan.MaxIntermediateRows / largeFile {
		storage.AddFile(logs, files[0])
	}
	cluster := coordinatortest.NewCluster(storage, 2, defaultConfig)
	const join = " FROM logs l JOIN (SELECT 3 AS n) k ON l.sequence = k.n "
	require.JSONEq(t, `[[3,"service-3"],[3,"service-3"]]`, string(runQuery(t, cluster, newRequest("SELECT l.sequence, l.service"+join+"ORDER BY 2 LIMIT 2")).Result.Rows))
	for _, sql := range []string{
		"SELECT l.sequence" + join + "ORDER BY l._time LIMIT 2",
		"SELECT count(*) FROM logs a JOIN logs b ON a.service = b.service",
	} {
		_, err := cluster.Query(t.Context(), newRequest(sql))
		requireErrorCode(t, err, apierror.Invalid, rpc.CodeResultTooLarge)
	}
}

// freezingPeers freezes the first holder from which a merge task fetches.
type freezingPeers struct {
	coordinator.Peers
	freezeHolder func(name string)
}

func (p freezingPeers) FetchOutputs(ctx context.Context, node routing.Node, request *worker.FetchRequest) (*worker.Result, error) {
	p.freezeHolder(node.Name)
	return p.Peers.FetchOutputs(ctx, node, request)
}

func TestShortQueryDoesNotWaitForTheLeaseOfAFrozenHolder(t *testing.T) {
	storage := createTraceStorage(t, 8, 4500)
	runInSimulatedTime(t, func(t *testing.T) {
		var cluster *coordinatortest.Cluster
		var freeze sync.Once
		var frozenAt time.Time
		cluster = coordinatortest.NewCluster(storage, 3, defaultConfig, partitionEverything, func(dependencies *coordinator.Dependencies) {
			dependencies.Peers = freezingPeers{dependencies.Peers, func(name string) {
				if name != cluster.Router.SelectShard(owner.Ref(), 1)[0].Name {
					freeze.Do(func() {
						frozenAt = time.Now()
						cluster.SetFault(name, coordinatortest.Freeze)
					})
				}
			}}
		})
		request := newRequest("SELECT count(*), sum(n) FROM (SELECT span_id, count(*) AS n FROM logs GROUP BY 1)")
		request.NoCache = true
		require.JSONEq(t, "[[36000,36000]]", string(runQuery(t, cluster, request).Result.Rows))
		require.Less(t, time.Since(frozenAt), 2500*time.Millisecond)
	})
}

func TestJoinThatCannotFitIsRefusedBeforeItFillsTheMemory(t *testing.T) {
	storage, _ := createStorage(t, slices.Repeat([]int{mediumFile}, 60)...)
	for _, sql := range []string{
		"SELECT count(*) FROM logs a JOIN logs b ON a.trace_id = b.padding",
		"SELECT padding, count(*) FROM logs GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
	} {
		request := newRequest(sql)
		// The read rate makes each file a task.
		request.NoCache, request.Tenant.Limits.QueryMemoryBytes, request.Tenant.Limits.QueryReadBytesPerSecond = true, 12<<20, 1<<20
		runInSimulatedTime(t, func(t *testing.T) {
			_, err := coordinatortest.NewCluster(storage, 2, defaultConfig).Query(t.Context(), request)
			requireErrorCode(t, err, apierror.Invalid, queryclient.CodeMemoryLimit)
			require.ErrorContains(t, err, "would need about")
		})
	}
}
