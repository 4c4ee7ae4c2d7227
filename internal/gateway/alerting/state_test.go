package alerting

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

func getWindowEnd(index int) time.Time { return time.Date(2027, 1, 8, 4, 0, 10*index, 0, time.UTC) }

func newTestRule() *Rule {
	return &Rule{
		AlertRule:      api.AlertRule{ID: "errors", AlertDestination: api.AlertDestination{Webhook: "https://hook.test"}},
		MeasureColumns: []int{1}, Tables: []tenant.Table{tenant.Logs},
	}
}

func newTestResult(rule *Rule, snapshot int64, services ...string) *result {
	rows := [][]any{}
	for _, service := range services {
		rows = append(rows, []any{service, 17})
	}
	response := &queryclient.Response{Result: queryresult.Result{Columns: []string{"service", "n"}, Rows: queryresult.SharedBytes(encodeJSON(rows))}}
	return &result{rows: decodeRows("acme", rule, response), snapshot: snapshot}
}

// deliverNext marks the planned notifications as done, and returns them as "service outcome".
func deliverNext(s *State, silences []Silence, now time.Time) (delivered []string) {
	planned := s.planNotifications("errors", silences, now, false)
	s.markDelivered(planned)
	for _, step := range planned {
		delivered = append(delivered, fmt.Sprint(step.Labels["service"], " ", step.outcome))
	}
	return delivered
}

// The model counts the windows for which each service has been in the result.
func TestEachFiringAndResolutionIsDeliveredInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rule, state := newTestRule(), State{}
		pendingCount := rapid.IntRange(0, 2).Draw(t, "pendingCount")
		rule.For = tenant.Duration(pendingCount) * tenant.Duration(10*time.Second)
		state.adoptRule(rule)
		runLengths, expected, actual := map[string]int{}, map[string][]string{}, map[string][]string{}
		deliver := func() bool {
			delivered := deliverNext(&state, nil, time.Time{})
			for _, text := range delivered {
				actual[text[:1]] = append(actual[text[:1]], text[2:])
			}
			return len(delivered) > 0
		}
		for index := range rapid.IntRange(1, 40).Draw(t, "windowCount") {
			var services []string
			for _, service := range []string{"a", "b", "c"} {
				if rapid.Bool().Draw(t, service) {
					if services = append(services, service, service); runLengths[service] == pendingCount {
						expected[service] = append(expected[service], "firing")
					}
					runLengths[service]++
				} else if previous := runLengths[service]; previous > 0 {
					if runLengths[service] = 0; previous > pendingCount {
						expected[service] = append(expected[service], "resolved")
					}
				}
			}
			current := newTestResult(rule, 1, services...)
			state.applyResult(rule, current, getWindowEnd(index), 0)
			repeated := state.clone()
			repeated.applyResult(rule, current, getWindowEnd(index), 0)
			require.True(t, repeated.isStoredAs(&state), "a new owner that evaluates the window again changes nothing")
			require.Zero(t, state.trim())
			if data := state.encode(); data != nil {
				state = State{}
				require.NoError(t, json.Unmarshal(data, &state))
			}
			if rapid.Bool().Draw(t, "isDelivered") {
				deliver()
			}
		}
		for deliver() {
		}
		require.Equal(t, expected, actual)
	})
}

func TestStateStaysWithinItsLimitsAndKeepsTheFiringInstances(t *testing.T) {
	for _, labelBytes := range []int{1, 2 * maxTextBytes} {
		rule, state := newTestRule(), State{}
		state.adoptRule(rule)
		droppedCount := 0
		for index := range 12 {
			services := []string{}
			for number := range 2 * maxActiveCount {
				services = append(services, fmt.Sprint(strings.Repeat("<", labelBytes), index, "-", number))
			}
			if services = append(services, "steady"); index == 0 {
				services = []string{"steady"}
			}
			truncatedCount := state.applyResult(rule, newTestResult(rule, 1, services...), getWindowEnd(index), 0)
			require.Equal(t, index > 0, truncatedCount > maxActiveCount)
			droppedCount += state.trim()
			require.Less(t, len(state.encode()), metastore.AlertStateKind.MaxBytes)
			require.Equal(t, api.AlertFiring, state.Instances[0].getState())
			require.Equal(t, "steady", state.Instances[0].Labels["service"])
		}
		require.Positive(t, droppedCount)
		for deliverNext(&state, nil, time.Time{}) != nil {
			require.Less(t, len(state.encode()), metastore.AlertStateKind.MaxBytes)
		}
		require.Zero(t, state.trim())
		require.LessOrEqual(t, len(state.Instances), maxActiveCount+maxHistoryCount)
	}
}

// The ends of windows are before the time of the save for as long as the rule's delay, or if the saving gateway's clock was ahead.
func TestPendingTimeCountsWindowsThatEndBeforeTheRuleWasSaved(t *testing.T) {
	rule, state := newTestRule(), State{}
	rule.For, rule.UpdatedAt = tenant.Duration(20*time.Second), getWindowEnd(360)
	for index, expected := range []api.AlertState{api.AlertPending, api.AlertPending, api.AlertFiring} {
		state.applyResult(rule, newTestResult(rule, 1, "cart"), getWindowEnd(index), 0)
		require.Equal(t, expected, state.Instances[0].getState())
	}
}

func TestInstancesFireAlthoughTheirValuesHaveGrownBeyondTheLimit(t *testing.T) {
	rule, state := newTestRule(), State{}
	rule.For = tenant.Duration(10 * time.Second)
	var services []string
	for number := range maxActiveCount {
		services = append(services, fmt.Sprint(number))
	}
	current := newTestResult(rule, 1, services...)
	state.applyResult(rule, current, getWindowEnd(0), 0)
	for index := range current.rows {
		current.rows[index].values = map[string]string{"n": strings.Repeat("<", maxTextBytes)}
	}
	state.applyResult(rule, current, getWindowEnd(1), 0)
	require.Less(t, len(state.encode()), metastore.AlertStateKind.MaxBytes)
	require.Len(t, deliverNext(&state, nil, time.Time{}), maxActiveCount)
}

func TestSilenceHoldsBackFiringsButNotTheResolutionOfADeliveredOne(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule)
	silence := Silence{Silence: api.Silence{Matchers: map[string]string{nameLabel: "errors"}, StartsAt: getWindowEnd(1), EndsAt: getWindowEnd(3)}}
	foreign := Silence{Silence: api.Silence{Matchers: silence.Matchers, EndsAt: getWindowEnd(9)}, KeyTables: tenant.TableSet{tenant.Spans}}
	runWindow := func(index int, services ...string) []string {
		state.applyResult(rule, newTestResult(rule, 1, services...), getWindowEnd(index), 0)
		return deliverNext(&state, []Silence{silence, foreign}, getWindowEnd(index))
	}
	require.Equal(t, []string{"early firing"}, runWindow(0, "early"))
	require.Empty(t, runWindow(1, "early", "brief", "long"))
	require.Equal(t, []string{"early resolved", "brief silenced"}, runWindow(2, "long"))
	require.Equal(t, []string{"long firing"}, runWindow(3, "long"))
}

func isNeverSilenced(*instance) bool { return false }

func TestUnsentInstanceOutlastsADeletionWithoutItsEventData(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule)
	firing := newTestResult(rule, 1, "secret-1", "secret-2", "secret-silenced")
	state.applyResult(rule, firing, getWindowEnd(0), 0)
	state.applyResult(rule, newTestResult(rule, 1), getWindowEnd(1), 0)
	settleHistory := func(deletionSnapshot int64) {
		state.settleHistory(deletionSnapshot, getWindowEnd(1000), func(i *instance) bool { return i.Labels["service"] == "secret-silenced" })
	}
	settleHistory(2)
	require.NotContains(t, string(state.encode()), "secret")
	for _, original := range firing.rows {
		require.NotContains(t, string(state.encode()), original.fingerprint)
	}
	fingerprint := state.Instances[0].Fingerprint
	settleHistory(3)
	require.Equal(t, fingerprint, state.Instances[0].Fingerprint, "a repeated notification keeps its key")
	for _, expected := range [][]string{{" firing", " firing"}, {" resolved", " resolved"}, nil} {
		require.Equal(t, expected, deliverNext(&state, nil, time.Time{}))
		settleHistory(3)
	}
}

// An Alertmanager identifies an alert by its labels, so with equal ones, the resolution of one instance would end another.
func TestAnonymizedInstancesAreSentWithDistinctLabels(t *testing.T) {
	for _, ruleLabels := range []map[string]string{nil, {"severity": "page"}} {
		rule, state := newTestRule(), State{}
		rule.Labels = ruleLabels
		state.adoptRule(rule)
		state.applyResult(rule, newTestResult(rule, 1, "", "secret-1", "secret-2"), getWindowEnd(0), 0)
		state.applyResult(rule, newTestResult(rule, 2, ""), getWindowEnd(1), 2)
		state.settleHistory(2, time.Time{}, isNeverSilenced)
		runner, labelSets := &ruleRunner{id: rule.ID, tenant: &tenantRunner{ref: tenant.Ref{ID: "acme"}}}, map[string]bool{}
		for _, step := range state.planNotifications(rule.ID, nil, time.Time{}, false) {
			labels := runner.buildAlert(state.Notifier, step).Labels
			require.Equal(t, ruleLabels["severity"], labels["severity"])
			require.Equal(t, step.isActive(), labels["zorvane_erased"] == "")
			labelSets[fmt.Sprint(labels)] = true
		}
		require.Len(t, labelSets, 3)
	}
}

func TestDeletionOfEventsErasesTheirLabels(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule)
	state.applyResult(rule, newTestResult(rule, 1, "secret-old", "secret-sent", "kept"), getWindowEnd(0), 0)
	deliverNext(&state, nil, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1, "secret-sent", "kept"), getWindowEnd(1), 0)
	deliverNext(&state, nil, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1, "secret-sent", "secret-unsent", "kept"), getWindowEnd(2), 0)
	reader := Reader{Tenant: &tenant.Tenant{DeletionSnapshot: 2}}
	require.NotContains(t, string(encodeJSON(state.DescribeInstances(rule, reader, nil, time.Time{}, ""))), "secret")

	state.applyResult(rule, newTestResult(rule, 2, "kept"), getWindowEnd(3), 2)
	state.settleHistory(2, time.Time{}, isNeverSilenced)
	require.NotContains(t, string(state.encode()), "secret-unsent")
	require.Equal(t, []string{"secret-sent resolved", " firing"}, deliverNext(&state, nil, time.Time{}))
	state.settleHistory(2, time.Time{}, isNeverSilenced)
	require.NotContains(t, string(state.encode()), "secret")
	require.Len(t, state.Instances, 4)
	require.Equal(t, "kept", state.DescribeInstances(rule, reader, nil, time.Time{}, api.AlertResolved)[0].Labels["service"])
}

func TestInstancesOfATableReachNoKeyWithoutIt(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule)
	state.applyResult(rule, newTestResult(rule, 1, "secret"), getWindowEnd(0), 0)
	rule.Tables = []tenant.Table{tenant.Spans}
	state.adoptRule(rule)
	state.applyResult(rule, newTestResult(rule, 1), getWindowEnd(1), 0)
	reader := Reader{Tenant: &tenant.Tenant{}}
	require.Len(t, state.DescribeInstances(rule, reader, nil, time.Time{}, ""), 1)
	reader.KeyTables = tenant.TableSet{tenant.Spans}
	require.Empty(t, state.DescribeInstances(rule, reader, nil, time.Time{}, ""))

	rule.KeyTables, rule.Webhook = reader.KeyTables, "https://other.test"
	state.adoptRule(rule)
	require.Empty(t, deliverNext(&state, nil, time.Time{}))
}
