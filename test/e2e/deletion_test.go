package e2e

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/controller/erasure"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/storedfiles"
)

var (
	deletionSeed      = flag.Uint64("deletion.seed", 1, "Seed of the model test of deletions.")
	deletionStepCount = flag.Int("deletion.steps", 30, "Number of its steps for each tenant.")
)

// modelEvent is an event with the time in Unix seconds. Its secret is unique to its request and user.
type modelEvent struct {
	Time   int64  `json:"timestamp"`
	Number int    `json:"number"`
	User   int    `json:"user"`
	Level  string `json:"level"`
	Secret string `json:"secret"`
	Size   string `json:"size,omitempty"`
}

// deletionModel holds the events that a tenant's logs must have.
type deletionModel struct {
	t           *testing.T
	cluster     *devclustertest.Cluster
	tenantID    string
	key         string
	client      *client.Client
	random      *rand.Rand
	events      []modelEvent
	nextNumber  int
	requests    []client.IngestRequest
	deletionIDs []string
	// secrets has those of all events that were sent.
	secrets map[string]bool
	// tailCursor is before the events from firstUntailedNumber on.
	tailCursor          string
	firstUntailedNumber int
}

func createAdminKey(t *testing.T, cluster *devclustertest.Cluster, tenantID string, limits map[string]any) string {
	cluster.CreateTenant(tenantID, limits)
	key, err := cluster.Admin.CreateKey(t.Context(), tenantID, tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	return key.Secret
}

// ingestEvents sends events of the last minutes, or of the last four days. It does not wait until they are visible.
func (m *deletionModel) ingestEvents() {
	count, maxAge := 1+m.random.IntN(60), int64(600)
	if m.random.IntN(6) == 0 {
		count, maxAge = 20_000, 4*86400
	}
	var body []byte
	requestSecret := m.random.Uint64()
	for range count {
		event := modelEvent{
			Time: time.Now().Unix() - 1 - m.random.Int64N(maxAge), Number: m.nextNumber, User: m.random.IntN(8),
			Level: []string{"info", "warn", "error"}[m.random.IntN(3)], Size: []string{"", "7", "30"}[m.random.IntN(3)],
		}
		event.Secret = fmt.Sprintf("%016x", (requestSecret+uint64(event.User))*0x9e3779b97f4a7c15)
		encoded, _ := json.Marshal(event)
		body, m.events, m.nextNumber, m.secrets[event.Secret] = append(append(body, encoded...), '\n'), append(m.events, event), m.nextNumber+1, true
	}
	m.requests = append(m.requests, client.IngestRequest{Table: tenant.Logs, Body: body, IdempotencyKey: "key"})
	m.retryRequest(len(m.requests) - 1)
}

func (m *deletionModel) retryRequest(index int) {
	_, err := m.client.Ingest(m.t.Context(), m.requests[index])
	require.NoError(m.t, err)
}

// chooseDeletion returns a random request, and what it means.
func (m *deletionModel) chooseDeletion() (api.EventFilter, func(modelEvent) bool) {
	user, other := m.random.IntN(8), m.events[m.random.IntN(len(m.events))]
	switch m.random.IntN(6) {
	case 0:
		return api.EventFilter{Search: other.Secret}, func(e modelEvent) bool { return e.Secret == other.Secret }
	case 1: // An event without a size is no match, and so must stay.
		return api.EventFilter{Where: fmt.Sprintf("NOT CAST(size AS INTEGER) > 10 AND user <= %d", user)}, func(e modelEvent) bool { return e.Size == "7" && e.User <= user }
	case 2:
		start, end := time.Unix(other.Time-m.random.Int64N(86400), 0), time.Unix(other.Time, 0)
		return api.EventFilter{Where: "true", TimeRange: api.TimeRange{Start: &start, End: &end}}, func(e modelEvent) bool { return start.Unix() <= e.Time && e.Time < end.Unix() }
	case 3:
		return api.EventFilter{Where: fmt.Sprintf("user = %d OR number %% 5 = 0 -- a comment", user), Search: "level:error"},
			func(e modelEvent) bool { return (e.User == user || e.Number%5 == 0) && e.Level == "error" }
	}
	return api.EventFilter{Where: fmt.Sprintf("user = %d", user)}, func(e modelEvent) bool { return e.User == user }
}

func (m *deletionModel) deleteEvents(isDryRun bool) {
	filter, isMatch := m.chooseDeletion()
	filter.Table = "logs"
	deletion, err := m.client.DeleteEvents(m.t.Context(), api.DeletionRequest{EventFilter: filter, DryRun: isDryRun})
	require.NoError(m.t, err)
	remaining := slices.DeleteFunc(slices.Clone(m.events), isMatch)
	require.EqualValues(m.t, len(m.events)-len(remaining), deletion.Matched, "%+v", filter)
	if !isDryRun {
		m.events, m.deletionIDs = remaining, append(m.deletionIDs, deletion.ID)
		m.checkAnswers(api.ReadOptions{AllowStale: true})
	}
}

func (m *deletionModel) requireRows(options api.ReadOptions, sql, expected string) {
	m.t.Helper()
	response, err := m.client.Query(m.t.Context(), api.QueryRequest{SQL: sql, ReadOptions: options})
	require.NoError(m.t, err)
	require.Equal(m.t, expected, fmt.Sprintf("%s", response.Rows), sql)
}

// checkAnswers compares each way of reading with the model. Its statements repeat, so slices answer them.
func (m *deletionModel) checkAnswers(options api.ReadOptions) {
	m.t.Helper()
	var counts, sums [8]int
	sizeCount, oldest := 0, "null"
	for _, event := range m.events {
		counts[event.User], sums[event.User] = counts[event.User]+1, sums[event.User]+event.Number
		sizeCount += min(len(event.Size), 1)
	}
	var groups, newest [][]int
	for user, count := range counts {
		if count > 0 {
			groups = append(groups, []int{user, count, sums[user]})
		}
	}
	byTime := slices.SortedFunc(slices.Values(m.events), func(a, b modelEvent) int { return cmp.Or(cmp.Compare(b.Time, a.Time), b.Number-a.Number) })
	for _, event := range byTime[:min(len(byTime), 5)] {
		newest, oldest = append(newest, []int{event.Number}), `"`+time.Unix(byTime[len(byTime)-1].Time, 0).UTC().Format(time.RFC3339)+`"`
	}
	m.requireRows(options, "SELECT count(*), count(size), min(_time) FROM logs", fmt.Sprintf("[[%d %d %s]]", len(m.events), sizeCount, oldest))
	m.requireRows(options, "SELECT user, count(*), sum(number) FROM logs GROUP BY 1 ORDER BY 1", fmt.Sprint(groups))
	m.requireRows(options, "SELECT number FROM logs ORDER BY _time DESC, number DESC LIMIT 5", fmt.Sprint(newest))
	m.requireRows(options, "SELECT count(*) FROM (SELECT DISTINCT user FROM logs)", fmt.Sprintf("[[%d]]", len(groups)))
	fields, err := m.client.ListFields(m.t.Context(), api.FieldsRequest{ReadOptions: options})
	require.NoError(m.t, err)
	for _, field := range fields.Fields {
		require.EqualValues(m.t, map[bool]int{false: len(m.events), true: sizeCount}[field.Name == "size"], field.Count, field.Name)
	}
}

// checkTail reads the events since its last call, whose files may have been rewritten. REQUIRES: all events are visible.
func (m *deletionModel) checkTail() {
	var actual, expected []int
	for hasMore := true; hasMore; {
		page, err := m.client.Tail(m.t.Context(), api.TailRequest{EventFilter: api.EventFilter{Where: "number % 7 = 0"}, Cursor: m.tailCursor, Limit: 2000})
		require.NoError(m.t, err)
		for _, event := range page.Events {
			var decoded modelEvent
			require.NoError(m.t, json.Unmarshal(event.Fields, &decoded))
			actual = append(actual, decoded.Number)
		}
		m.tailCursor, hasMore = page.Cursor, page.HasMore
	}
	for _, event := range m.events {
		if event.Number >= m.firstUntailedNumber && event.Number%7 == 0 {
			expected = append(expected, event.Number)
		}
	}
	m.firstUntailedNumber = m.nextNumber
	require.Equal(m.t, expected, slices.Sorted(slices.Values(actual)))
}

func (m *deletionModel) checkExport() {
	request, err := http.NewRequestWithContext(m.t.Context(), http.MethodPost, m.cluster.GetGatewayURLs()[0]+"/v1/export", strings.NewReader("{}"))
	require.NoError(m.t, err)
	request.Header.Set("Authorization", "Bearer "+m.key)
	response, err := http.DefaultClient.Do(request)
	require.NoError(m.t, err)
	defer response.Body.Close()
	lines, err := io.ReadAll(response.Body)
	require.NoError(m.t, err)
	require.Equal(m.t, len(m.events), strings.Count(string(lines), `"secret"`))
}

func (m *deletionModel) runSteps() {
	m.checkTail()
	for range *deletionStepCount {
		switch step := m.random.IntN(12); {
		case step < 4 || len(m.events) == 0:
			m.ingestEvents()
		case step < 8:
			m.deleteEvents(false)
		case step == 8:
			m.deleteEvents(true)
		case step == 9:
			m.retryRequest(m.random.IntN(len(m.requests)))
		case step == 10:
			require.NoError(m.t, m.cluster.Admin.Compact(m.t.Context()))
		default:
			m.checkAnswers(api.ReadOptions{WaitForIngest: true})
			m.checkTail()
			m.checkExport()
		}
	}
	m.checkAnswers(api.ReadOptions{WaitForIngest: true})
	m.checkTail()
}

func signalRole(cluster *devclustertest.Cluster, role string, signal syscall.Signal) {
	for _, node := range cluster.ListNodes(role) {
		cluster.SignalNode(node.Name, signal)
	}
}

func waitUntilErased(t *testing.T, owner *client.Client, ids ...string) {
	t.Helper()
	var stage api.ErasureStage
	for _, id := range ids {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			deletion, err := owner.GetDeletion(t.Context(), id)
			assert.NoError(collect, err)
			if stage != deletion.WaitingFor {
				stage = deletion.WaitingFor
				t.Logf("%s: deletion %s has the stage %q", time.Now().Format(time.TimeOnly), id, stage)
			}
			assert.Equal(collect, api.DeletionErased, deletion.State, "waiting for %s", deletion.WaitingFor)
		}, devclustertest.Timeout, pollInterval)
	}
}

// Three tenants share packs, which are compacted and sealed within seconds. Each sends, retries, deletes and reads at random.
func TestDeletionsMatchTheirModel(t *testing.T) {
	t.Parallel()
	cluster := startErasureCluster(t, "ZORVANE_FLUSH_INTERVAL=100ms", "ZORVANE_COMPACTION_INTERVAL=1s", "ZORVANE_SEAL_DELAY=500ms", "ZORVANE_DEDUPLICATION_WINDOW=2s")
	var models []*deletionModel
	for index, path := range []string{"inline", "bulk", "auto"} {
		m := &deletionModel{cluster: cluster, tenantID: path, random: rand.New(rand.NewPCG(*deletionSeed, uint64(index))), secrets: map[string]bool{}}
		m.key = createAdminKey(t, cluster, path, map[string]any{"ingest_path": path, "query_timeout": "5s"})
		m.client, models = cluster.Admin.WithToken(m.key), append(models, m)
	}
	// Subtests that call Parallel would wait for the other tests' clusters.
	done := make(chan bool)
	for _, m := range models {
		go func() {
			done <- t.Run(m.tenantID, func(t *testing.T) {
				m.t = t
				m.runSteps()
			})
		}()
	}
	require.Equal(t, []bool{true, true, true}, []bool{<-done, <-done, <-done})

	var erasedSecrets []string
	for _, m := range models {
		// A retry is on the queue's disks again, so the last deletion follows all of them.
		m.t = t
		m.ingestEvents()
		m.deleteEvents(false)
		for _, event := range m.events {
			delete(m.secrets, event.Secret)
		}
		erasedSecrets = slices.AppendSeq(erasedSecrets, maps.Keys(m.secrets))
	}
	signalRole(cluster, "catalog", syscall.SIGTERM) // The tails would pin the replaced packs for two minutes.
	for _, m := range models {
		waitUntilErased(t, m.client, m.deletionIDs...)
	}
	require.NotEmpty(t, erasedSecrets)
	require.Empty(t, storedfiles.ListFilesWithText(cluster.Directory, erasedSecrets...))
	for _, m := range models {
		m.checkAnswers(api.ReadOptions{NoCache: true})
		listed, err := cluster.Admin.ListFiles(t.Context(), m.tenantID, tenant.Logs)
		require.NoError(t, err)
		storedCount := 0
		for _, file := range listed.Files {
			storedCount += int(file.Rows)
		}
		require.Equal(t, len(m.events), storedCount)
	}
	require.NotEmpty(t, storedfiles.ListFilesWithText(cluster.Directory, models[0].events[0].Secret), "the search must find an event that stays")
}

func TestDeletionReachesCheckpointsAndHeldFilesAndIsLimited(t *testing.T) {
	t.Parallel()
	cluster, secret := startErasureCluster(t), strings.ToLower(cryptorand.Text())
	key := createAdminKey(t, cluster, "acme", map[string]any{"query_timeout": "5s"})
	owner := cluster.Admin.WithToken(key)
	var body []byte
	for index := range 600 {
		body = fmt.Appendf(body, `{"timestamp": %d, "user": %q}`+"\n", time.Now().Unix()-int64(60*index+10), []string{secret, "kept"}[index%2])
	}
	_, err := owner.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
	require.NoError(t, err)
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	waitForPanel := func(expected string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			response, err := owner.Query(t.Context(), api.QueryRequest{
				SQL: "SELECT user, count(*) FROM logs WHERE _time > now() - INTERVAL 1 DAY GROUP BY 1 ORDER BY user = 'kept'", ReadOptions: api.ReadOptions{WaitForIngest: true},
			})
			require.NoError(collect, err)
			require.Equal(collect, expected, fmt.Sprintf("%s", response.Rows))
		}, devclustertest.Timeout, pollInterval)
	}
	require.Eventually(t, func() bool {
		waitForPanel(fmt.Sprintf(`[[%q 300] ["kept" 300]]`, secret))
		return strings.Contains(fmt.Sprint(storedfiles.ListFilesWithText(cluster.Directory, secret)), "checkpoints/acme")
	}, devclustertest.Timeout, pollInterval)
	setRetention := func(retention string) {
		output, err := runAdminCommand(t, cluster, "tenant", "update", "acme", "retention="+retention, "--yes")
		require.NoError(t, err, output)
	}
	setRetention("1s")
	waitForPanel("[]")

	signalRole(cluster, "compactor", syscall.SIGSTOP)
	var ids []string
	for range erasure.MaxAppliedDeletions {
		deletion, err := owner.DeleteEvents(t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Search: secret}})
		require.NoError(t, err)
		ids = append(ids, deletion.ID)
	}
	single := client.New(client.Config{URLs: cluster.GetGatewayURLs(), Token: createAdminKey(t, cluster, "other", nil), MaxAttempts: 1})
	request := api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "true"}}
	_, err = single.DeleteEvents(t.Context(), request)
	require.NoError(t, err, "the limit is per tenant")
	_, err = single.WithToken(key).DeleteEvents(t.Context(), request)
	require.ErrorContains(t, err, "too_many_deletions")
	signalRole(cluster, "compactor", syscall.SIGCONT)

	waitUntilErased(t, owner, ids...)
	require.Empty(t, storedfiles.ListFilesWithText(cluster.Directory, secret))
	waitForPanel("[]")
	setRetention("1d")
	waitForPanel(`[["kept" 300]]`)
}
