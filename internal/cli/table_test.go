package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDefaultGivesATableTheTenantsRetention(t *testing.T) {
	t.Parallel()
	current := &tenant.Tenant{Limits: tenant.Limits{
		Retention: tenant.Duration(48 * time.Hour), Tables: tenant.DeclaredTables{tenant.Logs: {Retention: tenant.Duration(time.Hour)}},
	}}
	for assignments, expected := range map[string]time.Duration{
		"tables.logs.retention=default tables.spans.retention=default": 48 * time.Hour,
		"tables.logs.retention=default retention=3d":                   72 * time.Hour,
		"tables.logs.retention=default retention=default":              720 * time.Hour,
	} {
		limits := map[string]any{}
		require.NoError(t, assignLimits(limits, strings.Fields(assignments)))
		resolveDefaultRetentions(limits, current)
		encoded, err := json.Marshal(limits)
		require.NoError(t, err)
		next, err := tenant.ParseLimits(encoded)
		require.NoError(t, err)
		require.Equal(t, tenant.DeclaredTables{tenant.Logs: {Retention: tenant.Duration(expected)}}, current.Limits.Tables.Merge(next.Tables, 0), assignments)
		require.Empty(t, describeLoweredRetentions(current, next, false), assignments)
	}
}
