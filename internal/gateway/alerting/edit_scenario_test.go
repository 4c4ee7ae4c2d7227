package alerting

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestLabelThatIsAStatisticHasAWarning(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		for sql, expectedCount := range map[string]int{
			simulatedSQL: 0,
			"SELECT service, (SELECT count(*) FROM logs) AS total FROM logs GROUP BY ALL":                              0,
			"SELECT duration > (SELECT avg(duration) FROM logs) AS is_slow, count(*) AS n FROM logs GROUP BY 1":        0,
			"SELECT total, count(*) AS n FROM (SELECT service, count(*) AS total FROM logs GROUP BY 1) GROUP BY total": 1,
		} {
			s.rule.SQL = sql
			s.putRule(s.rule)
			time.Sleep(time.Minute)
			warnings := s.getStatus().Warnings
			require.Len(t, warnings, expectedCount, sql)
			for _, warning := range warnings {
				require.Contains(t, warning, `the column "total" is a group key`)
			}
		}
	})
}

func TestLoweredDelayFiresNoHealthAlert(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rule.Delay = tenant.Duration(10 * time.Minute)
		s.addIncident("cart", 15*time.Minute, 16*time.Minute)
		s.putRule(s.rule)
		s.sleepUntil(20 * time.Minute)
		s.rule.Delay = tenant.Duration(30 * time.Second)
		s.putRule(s.rule)
		s.sleepUntil(23 * time.Minute)
		require.Equal(t, []string{"cart firing", "cart resolved"}, s.listTransitions(""))
	})
}

func TestOutageWithoutADueWindowFiresNoHealthAlert(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rule.Every, s.rule.Range = tenant.Duration(time.Hour), tenant.Duration(time.Hour)
		s.putRule(s.rule)
		windowEnd := (&Rule{AlertRule: s.rule}).getSchedule("acme").findNextEnd(s.start, s.start).Sub(s.start)
		s.sleepUntil(windowEnd + time.Minute)
		s.stopGateway()
		s.sleepUntil(windowEnd + 30*time.Minute)
		s.startGateway()
		s.sleepUntil(windowEnd + 40*time.Minute)
		require.Empty(t, s.listTransitions(""))
		s.stopGateway()
		s.sleepUntil(windowEnd + 70*time.Minute)
		s.startGateway()
		s.sleepUntil(windowEnd + 80*time.Minute)
		require.Contains(t, s.listTransitions(""), "no_result firing")
	})
}

func TestHealthAlertResolvesAfterItsDeliveryWithoutAnotherRun(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rule.Every, s.rule.Range = tenant.Duration(time.Hour), tenant.Duration(time.Hour)
		s.putRule(s.rule)
		windowEnd := (&Rule{AlertRule: s.rule}).getSchedule("acme").findNextEnd(s.start, s.start).Sub(s.start) + time.Hour
		s.sleepUntil(windowEnd - time.Minute)
		endQueryOutage, endWebhookOutage := s.startFault(queryOutage), s.startFault(absentWebhook)
		s.sleepUntil(windowEnd + 10*time.Minute)
		endQueryOutage()
		s.sleepUntil(windowEnd + 12*time.Minute)
		endWebhookOutage()
		s.sleepUntil(windowEnd + 15*time.Minute)
		require.Equal(t, []string{"no_result firing", "no_result resolved"}, s.listTransitions(""))
	})
}

func TestShortenedRangeLeavesNoGap(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("isStopped=", isStopped), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.rule.Every, s.rule.Range = tenant.Duration(time.Hour), tenant.Duration(time.Hour)
				s.putRule(s.rule)
				windowEnd := (&Rule{AlertRule: s.rule}).getSchedule("acme").findNextEnd(s.start, s.start).Sub(s.start)
				s.addIncident("cart", windowEnd+time.Second, windowEnd+time.Second+5*time.Minute)
				s.sleepUntil(windowEnd + 50*time.Minute)
				if isStopped {
					s.stopGateway()
				}
				s.rule.Every, s.rule.Range = tenant.Duration(5*time.Minute), tenant.Duration(5*time.Minute)
				s.putRule(s.rule)
				if isStopped {
					s.startGateway()
				}
				s.sleepUntil(windowEnd + 55*time.Minute)
				require.Equal(t, []string{"cart firing", "cart resolved"}, s.listTransitions(""))
			})
		})
	}
}

func TestEditOfTablesKeepsARunningIncident(t *testing.T) {
	for webhook, expected := range map[string][]string{
		"https://first.test":  {"cart firing"},
		"https://second.test": {"cart firing", "cart resolved"}, // The replaced destination must get no value from the further table.
	} {
		t.Run(webhook, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.addIncident("cart", 0, 24*time.Hour)
				s.putRule(s.rule)
				s.sleepUntil(time.Minute)
				s.rule.SQL, s.rule.Webhook = strings.Replace(s.rule.SQL, "FROM logs", "FROM logs WHERE service NOT IN (SELECT service FROM spans)", 1), webhook
				s.putRule(s.rule)
				s.sleepUntil(2 * time.Minute)
				snapshot := s.deleteEvents(tenant.Spans, "")
				s.sleepUntil(3 * time.Minute)
				require.Equal(t, expected, s.listTransitions("first"))
				instances := slices.DeleteFunc(s.getStoredState().Instances, func(i instance) bool { return !i.isActive() })
				require.Len(t, instances, 1)
				require.ElementsMatch(t, []tenant.Table{tenant.Logs, tenant.Spans}, instances[0].Tables)
				require.GreaterOrEqual(t, instances[0].Snapshot, snapshot)
			})
		})
	}
}

func TestReplacedAlertmanagerGetsItsResolutionForFiveMinutes(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		webhook := s.rule.AlertDestination
		s.rule.AlertDestination = api.AlertDestination{Alertmanager: "https://alertmanager.test"}
		s.addIncident("cart", 0, 2*time.Minute)
		s.putRule(s.rule)
		s.sleepUntil(time.Minute)
		s.rule.AlertDestination = webhook
		s.putRule(s.rule)
		s.sleepUntil(3 * time.Minute)
		s.startGateway()
		s.sleepUntil(15 * time.Minute)
		resolutions := slices.DeleteFunc(s.listReceived(), func(alert receivedAlert) bool {
			return alert.Status != notify.StatusResolved || !strings.Contains(alert.destination, "alertmanager")
		})
		require.InDelta(t, 25, len(resolutions), 6)
		require.InDelta(t, 290, resolutions[len(resolutions)-1].time.Sub(resolutions[0].time).Seconds(), 11)
		require.Empty(t, s.getStoredState().FormerDestinations)
	})
}

func TestSilenceKeepsAnUndeliveredIncidentThatEndedBeforeIt(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("cart", 0, time.Minute)
		endFault := s.startFault(absentWebhook)
		s.putRule(s.rule)
		s.sleepUntil(2 * time.Minute)
		s.putSilence("later", "cart", time.Hour)
		s.sleepUntil(3 * time.Minute)
		endFault()
		s.sleepUntil(5 * time.Minute)
		require.Equal(t, []string{"cart firing", "cart resolved"}, s.listTransitions(""))
	})
}

func TestDelayedRuleKeepsAnIncidentWithinASilenceSilent(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rule.Delay = tenant.Duration(10 * time.Minute)
		s.addIncident("cart", 30*time.Second, 90*time.Second)
		s.addIncident("search", 30*time.Second, 3*time.Minute)
		s.putRule(s.rule)
		s.putSilence("brief", "cart", 2*time.Minute)
		s.putSilence("outlasted", "search", 2*time.Minute)
		s.sleepUntil(16 * time.Minute)
		require.Equal(t, []string{"search firing", "search resolved"}, s.listTransitions(""))
		require.Equal(t, "{}", s.formatSilences())
	})
}
