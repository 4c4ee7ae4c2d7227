package worker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// openWithMemory returns a query that started at startSecond and holds byteCount.
func openWithMemory(t *testing.T, w *Worker, owner tenant.Tenant, startSecond, byteCount int64) *Query {
	query := w.OpenQuery(owner, NewQueryID(time.Unix(startSecond, 0)))
	require.NoError(t, query.Budget().Reserve(byteCount))
	return query
}

func listPreemptions(queries ...*Query) (arePreempted []bool) {
	for _, query := range queries {
		arePreempted = append(arePreempted, query.memory.checkPreemption() != nil)
	}
	return arePreempted
}

func requireExhausted(t *testing.T, err error) {
	t.Helper()
	require.True(t, apierror.HasCode(err, CodeMemoryExhausted), "%v", err)
}

func TestTenantBelowItsSharePreemptsYoungestQueryOfLargestTenant(t *testing.T) {
	w, noisy := newTestWorker(), newTenant("noisy")
	oldest, youngest, moderate := openWithMemory(t, w, noisy, 1, 900), openWithMemory(t, w, noisy, 2, 700), openWithMemory(t, w, newTenant("moderate"), 3, 800)
	ctx, finish := youngest.WatchPreemption(t.Context())

	quiet := openWithMemory(t, w, newTenant("quiet"), 4, 200)
	require.NoError(t, quiet.Budget().Reserve(200))
	require.Equal(t, []bool{false, true, false}, listPreemptions(oldest, youngest, moderate))
	requireExhausted(t, quiet.Budget().Reserve(1)) // The last eighth is for small tenants.
	openWithMemory(t, w, newTenant("small"), 5, 100)

	<-ctx.Done()
	err := ctx.Err()
	finish(&err)
	requireExhausted(t, err)
	youngest.Close()
	require.NoError(t, quiet.Budget().Reserve(200))
	require.Equal(t, []bool{false, false}, listPreemptions(oldest, moderate))
}

func TestQueryMemoryIsSharedByWeight(t *testing.T) {
	w, heavy := newTestWorker(), newTenant("heavy")
	heavy.Limits.Weight = 3
	first, second := openWithMemory(t, w, heavy, 2, 1700), openWithMemory(t, w, newTenant("light"), 1, 700)
	requireExhausted(t, second.Budget().Reserve(1))
	require.NoError(t, first.Budget().Reserve(1))
	require.Equal(t, []bool{false, true}, listPreemptions(first, second))
}

func TestQueryPreemptsOnlyYoungerQueriesThatMakeRoom(t *testing.T) {
	w, owner := newTestWorker(), newTenant("a")
	oldest, middle, twin, tiny := openWithMemory(t, w, owner, 1, 990), openWithMemory(t, w, owner, 2, 700), openWithMemory(t, w, owner, 2, 700), openWithMemory(t, w, owner, 3, 10)
	requireExhausted(t, tiny.Budget().Reserve(1))
	requireExhausted(t, middle.Budget().Reserve(11))
	require.Equal(t, []bool{false, false, false, false}, listPreemptions(oldest, middle, twin, tiny))

	require.NoError(t, oldest.Budget().Reserve(100))
	require.NoError(t, oldest.Budget().Reserve(100))
	require.Equal(t, []bool{false, false}, listPreemptions(oldest, tiny))
	require.ElementsMatch(t, []bool{false, true}, listPreemptions(middle, twin))
}

// Each client repeats its query as a new one as soon as that fails or ends. Four of the queries fit at once.
func TestConcurrentLargeQueriesAllFinish(t *testing.T) {
	const clientCount, neededBytes, stepBytes = 8, 600, 20
	for seed := range uint64(5) {
		w, random := newTestWorker(), rand.New(rand.NewPCG(seed, 1))
		queries, finishedCounts := make([]*Query, clientCount), make([]int, clientCount)
		for step := range int64(10_000) {
			index := random.IntN(clientCount)
			if queries[index] == nil {
				queries[index] = w.OpenQuery(newTenant("a"), NewQueryID(time.Unix(step, 0)))
			}
			query := queries[index]
			err := query.Budget().Reserve(stepBytes)
			require.LessOrEqual(t, w.GetQueryMemory(), w.memory.capacity/8*7)
			switch {
			case query.memory.usedBytes == neededBytes:
				finishedCounts[index]++
			case err == nil:
				continue
			default:
				isOlder := func(other *Query) bool { return other != nil && other.memory.startKey < query.memory.startKey }
				require.True(t, slices.ContainsFunc(queries, isOlder), "the oldest query has failed with seed %d: %v", seed, err)
			}
			query.Close()
			queries[index] = nil
		}
		require.NotContains(t, finishedCounts, 0, "seed %d", seed)
	}
}
