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
	current := &result{snapshot: snapshot}
	current.rows, current.mergedCount = decodeRows("acme", rule, response)
	return current
}

// deliverNext marks the planned notifications as done, and returns them as "service outcome".
func deliverNext(s *State, silences []Silence, now time.Time) (delivered []string) {
	planned := s.planNotifications("errors", silences, now, false)
	s.markDelivered(s.Notifier.AlertDestination, planned, now)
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
		state.adoptRule(rule, time.Time{})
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
			require.True(t, repeated.isStoredAs(state), "a new owner that evaluates the window again changes nothing")
			state.trim(getWindowEnd(0))
			require.Zero(t, state.droppedCount)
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
		state.adoptRule(rule, time.Time{})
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
			state.trim(getWindowEnd(0))
			require.Less(t, len(state.encode()), metastore.AlertStateKind.MaxBytes)
			require.Equal(t, api.AlertFiring, state.Instances[0].getState())
			require.Equal(t, "steady", state.Instances[0].Labels["service"])
		}
		require.Positive(t, state.droppedCount)

		for deliverNext(&state, nil, time.Time{}) != nil {
			state.trim(getWindowEnd(0))
			require.Less(t, len(state.encode()), metastore.AlertStateKind.MaxBytes)
		}
		require.LessOrEqual(t, len(state.Instances), maxActiveCount+maxHistoryCount)
	}
}

// A rule applies results only while its state is not overfull, which leaves room for the marks of deliveries.
func TestDeliveriesOfTheLargestStateThatIsNotOverfullDropNothing(t *testing.T) {
	for _, labelBytes := range []int{1, 2 * maxTextBytes} {
		rule, state, now := newTestRule(), State{}, getWindowEnd(0)
		state.adoptRule(rule, time.Time{})
		for index, next := 0, state.clone(); !next.isOverfull(now); index++ {
			state = next.clone()
			var services []string
			for number := range 10 {
				services = append(services, fmt.Sprint(index, "-", number, strings.Repeat("<", labelBytes)))
			}
			next.applyResult(rule, newTestResult(rule, 1, services...), getWindowEnd(index), 0)
		}
		require.Positive(t, state.countBacklog(now))
		for deliverNext(&state, nil, time.Time{}) != nil {
			state.trim(now)
			require.Less(t, len(state.encode()), metastore.AlertStateKind.MaxBytes)
		}
		require.Zero(t, state.droppedCount)
	}
}

// The ends of windows are before the time of the save for as long as the rule's delay, or if the saving gateway's clock was ahead.
func TestPendingTimeCountsWindowsThatEndBeforeTheRuleWasSaved(t *testing.T) {
	rule, state := newTestRule(), State{}
	rule.For, rule.Delay, rule.UpdatedAt = tenant.Duration(20*time.Second), tenant.Duration(time.Hour), getWindowEnd(360)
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
	state.adoptRule(rule, time.Time{})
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

func TestDeletionOfEventsErasesTheirLabels(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1, "secret-old", "secret-sent", "kept"), getWindowEnd(0), 0)
	deliverNext(&state, nil, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1, "secret-sent", "kept"), getWindowEnd(1), 0)
	deliverNext(&state, nil, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1, "secret-sent", "secret-unsent", "kept"), getWindowEnd(2), 0)
	reader := Reader{Tenant: &tenant.Tenant{DeletionSnapshot: 2}}
	require.NotContains(t, string(encodeJSON(state.DescribeInstances(rule, reader, nil, time.Time{}, ""))), "secret")

	state.applyResult(rule, newTestResult(rule, 2, "kept"), getWindowEnd(3), 2)
	state.eraseDeletedData(2, getWindowEnd(3), time.Hour)
	require.NotContains(t, string(state.encode()), "secret-old")
	require.Equal(t, []string{"secret-sent resolved", "secret-unsent firing"}, deliverNext(&state, nil, time.Time{}))
	state.eraseDeletedData(2, getWindowEnd(3), time.Hour)
	require.NotContains(t, string(state.encode()), "secret-sent")
	require.Equal(t, []string{"secret-unsent resolved"}, deliverNext(&state, nil, time.Time{}))
	state.eraseDeletedData(2, getWindowEnd(3), time.Hour)
	require.NotContains(t, string(state.encode()), "secret")
	for _, original := range newTestResult(rule, 1, "secret-old", "secret-sent", "secret-unsent").rows {
		require.NotContains(t, string(state.encode()), original.fingerprint)
	}
	require.Len(t, state.Instances, 4)
	require.Equal(t, "kept", state.DescribeInstances(rule, reader, nil, time.Time{}, api.AlertResolved)[0].Labels["service"])
}

func TestDeletionErasesASilencedInstanceThatWasNeverSent(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule, time.Time{})
	firing := newTestResult(rule, 1, "secret-silenced")
	state.applyResult(rule, firing, getWindowEnd(0), 0)
	state.applyResult(rule, newTestResult(rule, 1), getWindowEnd(1), 0)
	silences := []Silence{{Silence: api.Silence{Matchers: map[string]string{nameLabel: "errors"}, EndsAt: getWindowEnd(9)}}}
	require.Equal(t, []string{fmt.Sprint("secret-silenced ", deliverySilenced)}, deliverNext(&state, silences, getWindowEnd(2)))
	state.eraseDeletedData(2, getWindowEnd(2), time.Hour)
	require.NotContains(t, string(state.encode()), "secret")
	require.NotContains(t, string(state.encode()), firing.rows[0].fingerprint)
	require.Empty(t, deliverNext(&state, nil, getWindowEnd(10)))
}

func TestInstancesOfATableReachNoKeyWithoutIt(t *testing.T) {
	rule, state := newTestRule(), State{}
	state.adoptRule(rule, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1, "secret"), getWindowEnd(0), 0)
	rule.Tables = []tenant.Table{tenant.Spans}
	state.adoptRule(rule, time.Time{})
	state.applyResult(rule, newTestResult(rule, 1), getWindowEnd(1), 0)
	reader := Reader{Tenant: &tenant.Tenant{}}
	require.Len(t, state.DescribeInstances(rule, reader, nil, time.Time{}, ""), 1)
	reader.KeyTables = tenant.TableSet{tenant.Spans}
	require.Empty(t, state.DescribeInstances(rule, reader, nil, time.Time{}, ""))

	rule.KeyTables, rule.Webhook = reader.KeyTables, "https://other.test"
	state.adoptRule(rule, time.Time{})
	require.Empty(t, deliverNext(&state, nil, time.Time{}))
}
