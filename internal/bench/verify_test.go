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

func TestRequestWithoutIdentityIsStoredOncePerAttempt(t *testing.T) {
	record := &Tenant{ID: "a"}
	require.True(t, isSelfIdentifying([]byte(`{"timestamp":"2027-01-01T00:00:00.000001Z"}`)))
	require.True(t, isSelfIdentifying([]byte(`{"timestamp":"2027-01-01T00:00:00.000000Z","span_id":"a"}`)))
	body := []byte(`{"timestamp":"2027-01-01T00:00:00.000000Z","user_id":7}`)
	record.addRequest(Request{Outcome: Acknowledged, measures: measureBody(body, 1), lacksIdentity: !isSelfIdentifying(body)})
	record.attempts[0] = []attemptRecord{{status: 200}, {status: 429}, {status: 0}, {status: 200}}
	for copyCount, expected := range []string{"found 0 of 2 copies", "found 1 of 2 copies", "", "", "expected 2 to 3 times"} {
		stored := map[int64]Stored{0: {EventCount: int64(copyCount), UserIDSum: 7 * int64(copyCount)}}
		violations, _ := record.CompareStored(tenant.Logs, stored)
		if expected == "" {
			require.Empty(t, violations)
		} else {
			require.Len(t, violations, 1)
			require.Contains(t, violations[0], expected)
			require.Contains(t, violations[0], "has identity false, 4 attempts")
		}
	}
}
