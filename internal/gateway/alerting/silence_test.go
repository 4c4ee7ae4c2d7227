package alerting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestSilenceAppliesOrIsRefused(t *testing.T) {
	rule, err := compileTestRule(t, api.AlertRule{ID: "errors", SQL: "SELECT service, http.status, count(*) AS n FROM logs GROUP BY 1, 2", Labels: map[string]string{"team": "shop"}})
	require.NoError(t, err)
	e, now := &Evaluator{cpuSlots: fairqueue.NewScheduler(1)}, getWindowEnd(0)
	firing := &instance{Labels: map[string]string{"service": "cart", "http.status": "500", "team": "shop"}}
	for _, test := range []struct{ name, value, expectedError string }{
		{"service", "cart", ""}, {"http.status", "500", ""}, {"http_status", "500", ""}, {"team", "shop", ""}, {"host", "", ""}, {"zorvane_tenant", "acme", ""},
		{"service!", "search", "only equality"}, {"service ", "cart", "only equality"}, {"", "cart", "not the name of a label"},
		{"n", "17", `has no label "n"`}, {"servce", "cart", "http.status, service, team"}, {"zorvane_tenant", "other", `has "acme"`},
	} {
		definition := api.Silence{Matchers: map[string]string{"alertname": "errors", test.name: test.value}, Duration: tenant.Duration(time.Hour)}
		silence, err := NewSilence(definition, &tenant.Tenant{ID: "acme"}, nil, now)
		if err == nil {
			err = e.CheckSilenceLabels(t.Context(), "acme", &silence, rule)
		}
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			continue
		}
		require.NoError(t, err)
		require.True(t, silence.matches("errors", firing, now), "%+v", test)
		require.False(t, silence.matches("other", firing, now), "%+v", test)
	}
}
