package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCompareStoredReportsEachViolation(t *testing.T) {
	record := &Tenant{ID: "a"}
	measures := measureBody([]byte(`{"user_id":40}`+"\n"+`{"user_id":2}`), 2)
	for number, outcome := range []Outcome{Acknowledged, Unknown, Refused} {
		record.addRequest(Request{Number: int64(number), Outcome: outcome, measures: measures})
	}
	whole := Stored{EventCount: 2, UserIDSum: 42}
	for _, stored := range []map[int64]Stored{{0: whole}, {0: whole, 1: whole}} {
		violations, _ := record.CompareStored(tenant.Logs, stored)
		require.Empty(t, violations)
	}
	for expected, stored := range map[string]map[int64]Stored{
		"request 0 is lost":           {},
		"EventCount:4":                {0: {4, 84}},
		"UserIDSum:80":                {0: {2, 80}},
		"request 1 is stored as":      {0: whole, 1: {1, 40}},
		"refused request 2 is stored": {0: whole, 2: whole},
		"were not sent":               {0: whole, 7: whole},
	} {
		violations, _ := record.CompareStored(tenant.Logs, stored)
		require.Len(t, violations, 1)
		require.Contains(t, violations[0], expected)
	}
}
