package alerting

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

// scenario is a simulatedCluster with one gateway, which a test drives by hand.
type scenario struct {
	*simulatedCluster
	evaluator *Evaluator
	rule      api.AlertRule
	start     time.Time
}

func runScenario(t *testing.T, run func(*testing.T, *scenario)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{simulatedCluster: newSimulatedCluster(t, 1, time.Hour), rule: newSimulatedRule(), start: time.Now()}
		s.evaluator = s.startGateway()
		run(t, s)
	})
}

// addIncident takes offsets from the start of the scenario.
func (s *scenario) addIncident(service string, start, end time.Duration) {
	s.runLocked(func() { s.incidents = append(s.incidents, incident{service, s.start.Add(start), s.start.Add(end)}) })
}

func (s *scenario) sleepUntil(offset time.Duration) { time.Sleep(time.Until(s.start.Add(offset))) }

// listTransitions returns "service status" for each notification of destination, without repetitions. A health alert has its causes instead of a service.
func (s *scenario) listTransitions(destination string) (transitions []string) {
	keys := map[string]bool{}
	for _, alert := range s.listReceived() {
		name, key := alert.Labels["service"], fmt.Sprint(alert.Fingerprint, alert.StartsAt, alert.Status)
		if alert.Labels[healthLabel] != "" {
			name = strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(alert.Annotations)), func(name string) bool { return name == "summary" }), ",")
		}
		if strings.Contains(alert.destination, destination) && !keys[key] {
			transitions, keys[key] = append(transitions, name+" "+alert.Status), true
		}
	}
	return transitions
}

func (s *scenario) getStatus() ruleStatus {
	response, err := s.evaluator.serveStatuses(s.t.Context(), &statusRequest{Tenant: tenant.Ref{ID: "acme", Incarnation: 1}})
	require.NoError(s.t, err)
	return response.Rules[simulatedRuleID]
}

func TestRuleWithoutAResultForFiveMinutesIsReported(t *testing.T) {
	for _, kind := range []fault{queryOutage, refusedWrites} {
		t.Run(string(kind), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.rule.Labels = map[string]string{"severity": "page"}
				s.putRule(s.rule)
				s.addIncident("cart", time.Minute, 2*time.Minute)
				s.sleepUntil(55 * time.Second)
				endFault := s.startFault(kind)
				s.sleepUntil(5*time.Minute + 50*time.Second)
				require.Empty(t, s.listReceived())
				s.sleepUntil(9 * time.Minute)
				require.Len(t, s.listReceived(), 1)
				require.Equal(t, map[string]string{"alertname": "errors", "zorvane_tenant": "acme", "severity": "page", "zorvane_health": "degraded"}, s.listReceived()[0].Labels)
				require.Zero(t, s.getStatus().Status.FiringCount)
				endFault()
				s.sleepUntil(11 * time.Minute)
				require.Equal(t, []string{"no_result firing", "cart firing", "cart resolved", "no_result resolved"}, s.listTransitions(""))
			})
		})
	}
}

func TestLongOutageReportsTheSkippedWindowsAndMakesUpTheLast120(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.putRule(s.rule)
		s.addIncident("cart", 101*time.Minute, 101*time.Minute+minEvery)
		s.sleepUntil(time.Minute)
		s.stopGateway()
		s.sleepUntil(2 * time.Hour)
		s.startGateway()
		s.sleepUntil(2*time.Hour + 5*time.Minute)
		require.Equal(t, []string{"cart firing", "cart resolved", "no_result,skipped_windows resolved"}, s.listTransitions("")[1:])
	})
}

func TestRuleThatIsSlowerThanItsIntervalStillFires(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rule.For = tenant.Duration(time.Minute)
		s.putRule(s.rule)
		s.startFault(slowQueries)
		s.addIncident("cart", time.Hour, 24*time.Hour)
		s.sleepUntil(time.Hour + 35*time.Minute)
		require.Contains(t, s.listTransitions(""), "cart firing")
	})
}

func TestRowsWithoutAnInstanceAreReported(t *testing.T) {
	for name, getService := range map[string]func(int) string{
		"beyond the limit": func(index int) string { return fmt.Sprint(index) },
		"equal labels":     func(index int) string { return fmt.Sprint(index % maxActiveCount) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				for index := range maxActiveCount + 3 {
					s.addIncident(getService(index), 0, time.Minute)
				}
				s.putRule(s.rule)
				s.sleepUntil(35 * time.Second)
				status := s.getStatus().Status
				require.Equal(t, []int{maxActiveCount, 3}, []int{status.FiringCount, status.TruncatedCount})
				s.sleepUntil(2 * time.Minute)
				require.Len(t, s.listTransitions(""), 2*(maxActiveCount+1))
				require.Subset(t, s.listTransitions(""), []string{"truncated_rows firing", "truncated_rows resolved"})
			})
		})
	}
}

func TestReplacedDestinationGetsItsResolutionsAndDelaysNoOther(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("cart", 0, 2*time.Minute)
		s.addIncident("search", time.Minute, 2*time.Minute+minEvery)
		s.putRule(s.rule)
		for _, webhook := range []string{"https://absent.test", "https://second.test"} {
			time.Sleep(25 * time.Second)
			s.rule.Webhook = webhook
			s.putRule(s.rule)
		}
		s.sleepUntil(90 * time.Second)
		s.startGateway()
		require.Equal(t, []string{"cart firing"}, s.listTransitions("first"))
		s.sleepUntil(3 * time.Minute)
		require.Equal(t, []string{"cart firing", "cart resolved"}, s.listTransitions("first"))
		require.Equal(t, []string{"cart firing", "search firing", "cart resolved", "search resolved"}, s.listTransitions("second"))
		require.Empty(t, s.getStoredState().FormerDestinations)
	})
}

func TestFullStateWaitsForItsDestinationAndDropsNothing(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const rowCount = 1500
		for index := range rowCount {
			start := time.Duration(index/150) * minEvery
			s.addIncident(fmt.Sprint(index, strings.Repeat("x", 200)), start, start+minEvery)
		}
		endFault := s.startFault(absentWebhook)
		s.putRule(s.rule)
		s.sleepUntil(3 * time.Minute)
		endFault()
		for s.getStatus().Status.UndeliveredCount > 0 {
			time.Sleep(100 * time.Millisecond)
		}
		require.Len(t, s.listTransitions(""), 2*rowCount)
	})
}

func TestDestinationThatRefusesEveryResolutionDoesNotStopTheRule(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		for index := range 600 {
			start := time.Duration(index/100) * minEvery
			s.addIncident(fmt.Sprint(index, strings.Repeat("x", 200)), start, start+minEvery)
		}
		s.addIncident("cart", 10*time.Minute, 24*time.Hour)
		s.startFault(refusedResolutions)
		s.putRule(s.rule)
		s.sleepUntil(15 * time.Minute)
		require.Contains(t, s.getStatus().Status.Reason, "waits until its destination accepts")
		s.sleepUntil(2 * time.Hour)
		require.Contains(t, s.listTransitions(""), "cart firing")
	})
}

func TestUndeliveredLabelsOutlastADeletionUntilItsTimeout(t *testing.T) {
	for outage, expected := range map[time.Duration][]string{
		55 * time.Minute: {"user firing", "user resolved"},
		65 * time.Minute: {"dropped_notifications firing", "dropped_notifications resolved"},
	} {
		t.Run(outage.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.addIncident("user", 0, 24*time.Hour)
				endFault := s.startFault(absentWebhook)
				s.putRule(s.rule)
				s.sleepUntil(time.Minute)
				for range outage / time.Minute { // A later deletion does not extend the time.
					s.deleteEvents(tenant.Logs, "user")
					time.Sleep(time.Minute)
				}
				endFault()
				time.Sleep(time.Minute)
				require.Equal(t, expected, s.listTransitions(""))
				require.NotContains(t, string(encodeJSON(s.getStoredState())), "user")
			})
		})
	}
}

func TestRuleWithoutResultsForgetsDeletedLabels(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("user", 0, 24*time.Hour)
		s.putRule(s.rule)
		s.sleepUntil(time.Minute)
		s.startFault(queryOutage)
		s.deleteEvents(tenant.Logs, "user")
		s.sleepUntil(62 * time.Minute)
		require.NotContains(t, string(encodeJSON(s.getStoredState())), "user")
		require.Contains(t, new(s.getStoredState()).findHealthAlert().Values, string(causeDropped))
	})
}

func TestDeletionErasesOnlyTheHistoryOfItsTable(t *testing.T) {
	for _, version := range []int{release.ClusterVersion3, release.ClusterVersion4} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.runLocked(func() { s.clusterVersion = version })
				s.addIncident("cart", 0, minEvery)
				s.putRule(s.rule)
				for _, table := range []tenant.Table{tenant.Spans, tenant.Logs} {
					time.Sleep(time.Minute)
					snapshot := s.deleteEvents(table, "")
					time.Sleep(time.Second)
					stored := encodeJSON(s.getStoredState())
					require.GreaterOrEqual(t, findOldestSnapshot(stored), snapshot)
					require.Equal(t, table == tenant.Spans && version == release.ClusterVersion4, strings.Contains(string(stored), "cart"))
				}
			})
		})
	}
}

func (s *scenario) putSilence(id, service string, duration time.Duration) {
	definition := api.Silence{ID: id, Matchers: map[string]string{nameLabel: simulatedRuleID, "service": service}, Duration: tenant.Duration(duration)}
	s.runLocked(func() {
		silence, err := NewSilence(definition, &s.owner, nil, time.Now())
		require.NoError(s.t, err)
		s.putDocumentLocked(metastore.SilenceKind, id, encodeJSON(silence))
	})
}

func (s *scenario) formatSilences() (text string) {
	s.runLocked(func() { text = string(encodeJSON(s.documents[metastore.SilenceKind])) })
	return text
}

func TestSilenceForgetsADeletedValueAndStillApplies(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.runLocked(func() { s.clusterVersion = release.ClusterVersion3 })
		s.addIncident("alice", 0, 24*time.Hour)
		s.addIncident("cart", 0, 24*time.Hour)
		s.addIncident("planned", 10*time.Minute, 24*time.Hour)
		s.addIncident("search", 10*time.Minute, 24*time.Hour)
		for index, service := range []string{"alice", "cart", "planned"} {
			s.putSilence(fmt.Sprint(index), service, time.Hour)
		}
		s.putRule(s.rule)
		time.Sleep(time.Minute)
		saved := s.formatSilences()
		s.deleteEvents(tenant.Spans, "")
		time.Sleep(time.Minute)
		require.Equal(t, saved, s.formatSilences(), "the previous release would ignore a hashed matcher")

		s.runLocked(func() { s.clusterVersion = release.ClusterVersion4 })
		s.deleteEvents(tenant.Spans, "")
		time.Sleep(time.Minute)
		require.Regexp(t, "alice.*cart.*planned", s.formatSilences())
		s.deleteEvents(tenant.Logs, "alice")
		s.sleepUntil(15 * time.Minute)
		require.NotRegexp(t, "alice|planned", s.formatSilences())
		require.Contains(t, s.formatSilences(), "cart")
		require.Equal(t, []string{"search firing"}, s.listTransitions(""))
	})
}

func TestCatchUpKeepsAnIncidentWithinAnEndedSilenceSilent(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("cart", 30*time.Second, 90*time.Second)
		s.addIncident("search", 30*time.Second, 3*time.Minute)
		s.putRule(s.rule)
		s.putSilence("brief", "cart", 2*time.Minute)
		s.putSilence("outlasted", "search", 2*time.Minute)
		endFault := s.startFault(queryOutage)
		s.sleepUntil(4 * time.Minute)
		endFault()
		s.sleepUntil(6 * time.Minute)
		require.Equal(t, []string{"search firing", "search resolved"}, s.listTransitions(""))
		require.Equal(t, "{}", s.formatSilences())
	})
}

func TestStateIsReadAgainAfterAWriteWithAnUnknownOutcome(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("cart", 0, 24*time.Hour)
		s.addIncident("search", 2*time.Minute, 24*time.Hour)
		s.putRule(s.rule)
		s.sleepUntil(65 * time.Second)
		s.runLocked(func() { s.losesQuorumInNextWrite = true })
		s.deleteEvents(tenant.Logs, "")
		s.sleepUntil(95 * time.Second)
		s.deleteEvents(tenant.Logs, "")
		s.rule.Title = "Changed"
		s.putRule(s.rule)
		s.runLocked(func() { s.faults[storeOutage] = 0 })
		s.sleepUntil(3 * time.Minute)
		require.Equal(t, []string{"cart firing", "search firing"}, s.listTransitions(""))
	})
}

func TestEditDoesNotResolveARunningIncident(t *testing.T) {
	for name, edit := range map[string]func(*api.AlertRule){
		"every": func(rule *api.AlertRule) {
			rule.Every, rule.Range = tenant.Duration(maxEvery), tenant.Duration(maxEvery)
		},
		"delay": func(rule *api.AlertRule) { rule.Delay = tenant.Duration(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.addIncident("cart", time.Minute, 48*time.Hour)
				s.putRule(s.rule)
				s.sleepUntil(2 * time.Minute)
				edit(&s.rule)
				s.putRule(s.rule)
				s.sleepUntil(3 * time.Minute)
				s.startGateway()
				s.sleepUntil(90 * time.Minute)
				s.rule.Every = tenant.Duration(minEvery)
				s.putRule(s.rule)
				s.sleepUntil(100 * time.Minute)
				require.Equal(t, []string{"cart firing"}, s.listTransitions(""))
			})
		})
	}
}

func TestAlertmanagerKeepsALateIncidentFiringAndGetsItsResolutionForFiveMinutes(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rule.AlertDestination = api.AlertDestination{Alertmanager: "https://alertmanager.test"}
		s.addIncident("cart", time.Minute, 3*time.Minute)
		s.addIncident("cart", 20*time.Minute, 21*time.Minute)
		s.addIncident("cart", 22*time.Minute, 24*time.Hour)
		s.putRule(s.rule)
		endFault := s.startFault(queryOutage)
		s.sleepUntil(4 * time.Minute)
		endFault()
		s.sleepUntil(19 * time.Minute)
		received := s.listReceived()
		first := slices.IndexFunc(received, func(alert receivedAlert) bool { return alert.Status == notify.StatusResolved })
		require.InDelta(t, 120, received[first].time.Sub(received[0].time).Seconds(), 3)
		require.InDelta(t, 290, received[len(received)-1].time.Sub(received[first].time).Seconds(), 11)
		require.Greater(t, len(received)-first, 20)

		s.sleepUntil(30 * time.Minute)
		for _, alert := range s.listReceived() {
			require.False(t, alert.Status == notify.StatusResolved && alert.time.After(s.start.Add(22*time.Minute+5*time.Second)), "a repetition resolves the next incident")
		}
	})
}

func TestDeletedRuleDeliversItsNotificationsAfterAnOutageOfHours(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("cart", 0, 24*time.Hour)
		endFault := s.startFault(absentWebhook)
		s.putRule(s.rule)
		s.sleepUntil(time.Minute)
		s.runLocked(func() { s.putDocumentLocked(metastore.AlertKind, simulatedRuleID, nil) })
		s.sleepUntil(2 * time.Hour)
		endFault()
		time.Sleep(time.Minute)
		require.Equal(t, []string{"cart firing", "cart resolved"}, s.listTransitions(""))
		require.Empty(t, s.getStoredState().Instances)
	})
}

func TestRuleOfThePreviousReleaseGetsItsLabelsAtVersion4AndAWarning(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		setVersion := func(version int) {
			s.runLocked(func() {
				s.clusterVersion = version
				s.publishViewLocked()
			})
		}
		setVersion(release.ClusterVersion3)
		s.addIncident("cart", 0, 24*time.Hour)
		s.addIncident("search", 0, 24*time.Hour)
		s.rule.SQL = strings.Replace(s.rule.SQL, "FROM logs", "FROM logs WHERE _time > now() - INTERVAL 1 HOUR", 1)
		saved := Rule{AlertRule: s.rule, MeasureColumns: []int{0, 1}, Tables: []tenant.Table{tenant.Logs}, CreatedAt: s.start, UpdatedAt: s.start}
		s.runLocked(func() { s.putDocumentLocked(metastore.AlertKind, simulatedRuleID, encodeJSON(saved)) })
		s.sleepUntil(time.Minute)
		require.ElementsMatch(t, []string{" firing", "truncated_rows firing"}, s.listTransitions(""))
		require.Contains(t, s.getStatus().Warnings[0], "raise range")
		setVersion(release.ClusterVersion4)
		s.sleepUntil(2 * time.Minute)
		require.ElementsMatch(t, []string{" resolved", "truncated_rows resolved", "cart firing", "search firing"}, s.listTransitions("")[2:])
	})
}

func TestAnonymizedInstanceOfThePreviousReleaseKeepsTheLabelsOfItsFiring(t *testing.T) {
	state, err := decodeState([]byte(`{"notifier": {"labels": {"severity": "page"}}, "instances": [{"fingerprint": "1f", "delivery": "firing"}, {}]}`), "acme", "errors")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"severity": "page", "zorvane_erased": "1f"}, state.Instances[0].Labels)
	require.Empty(t, state.Instances[1].Labels)
}
