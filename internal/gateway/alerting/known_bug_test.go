package alerting

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// The check evaluates only conditions on nothing but _time, and only for sample times.
func TestKnownBugRangeCheckMissesSomeConditions(t *testing.T) {
	conditions := []string{"date_trunc('minute', _time) = date_trunc('minute', now()) - INTERVAL 7 DAY", "coalesce(finished_at, _time) > now() - INTERVAL 1 DAY"}
	if knownbugs.IsControl() {
		conditions = []string{"_time > now() - INTERVAL 1 DAY"}
	}
	accepted := slices.DeleteFunc(conditions, func(condition string) bool {
		_, err := compileTestRule(t, api.AlertRule{SQL: "SELECT count(*) AS n FROM logs WHERE " + condition})
		if err != nil {
			require.ErrorContains(t, err, "raise range")
		}
		return err != nil
	})
	knownbugs.ReportResult(t, len(accepted) > 0, "a rule with a range of 5m is accepted with each of %q", accepted)
}

// The resolution for the replaced destination would otherwise have values from the further table.
func TestKnownBugEditOfTablesAndDestinationResolvesAnIncident(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.addIncident("cart", 0, 24*time.Hour)
		s.putRule(s.rule)
		s.sleepUntil(time.Minute)
		if s.rule.Webhook = "https://second.test"; !knownbugs.IsControl() {
			s.rule.SQL = strings.Replace(s.rule.SQL, "FROM logs", "FROM logs WHERE service NOT IN (SELECT service FROM spans)", 1)
		}
		s.putRule(s.rule)
		s.sleepUntil(2 * time.Minute)
		transitions := s.listTransitions("second")
		knownbugs.ReportResult(t, slices.Contains(transitions, "cart resolved"), "during one incident, the new destination gets %q", transitions)
	})
}
