package bench

import (
	"math/rand/v2"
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
	require.True(t, isSelfIdentifying(tenant.Spans, []byte(`{"timestamp":"2027-01-01T00:00:00.000001Z"}`)))
	require.True(t, isSelfIdentifying(tenant.Spans, []byte(`{"timestamp":"2027-01-01T00:00:00.000000Z","span_id":"a"}`)))
	body := []byte(`{"timestamp":"2027-01-01T00:00:00.000000Z","user_id":7}`)
	record.addRequest(Request{Outcome: Acknowledged, measures: measureBody(body, 1), lacksIdentity: !isSelfIdentifying(tenant.Spans, body)})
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

func TestPagesSelectEachRequestOnceAndWhole(t *testing.T) {
	record := &Tenant{}
	for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(100) {
		minTime := int64(number*10 + number%7*30) // Times overlap, and are not in the order of the numbers.
		record.addRequest(Request{Number: int64(2 * number), minTime: minTime, maxTime: minTime + 25})
	}
	pages := record.listPages(tenant.Logs, page{numbers: numberRange{20, 1000}}, 20)
	require.Len(t, pages, 5)
	nextNumber := int64(20)
	for _, p := range pages {
		require.Equal(t, nextNumber, p.numbers.first)
		nextNumber = p.numbers.last + 1
		for _, r := range record.requests {
			if p.numbers.contains(r.Number) {
				require.True(t, p.times.Start == nil || p.times.Start.UnixNano() <= r.minTime)
				require.True(t, p.times.End == nil || p.times.End.UnixNano() > r.maxTime)
			}
		}
	}
	require.EqualValues(t, 1001, nextNumber)
}

func TestDigestTellsRequestsWithEqualBodiesApart(t *testing.T) {
	digests := map[digest]bool{}
	for _, numbers := range [][]int64{{1, 2, 3}, {2, 2, 2}, {1, 3, 3}, {1, 2}} {
		record := &Tenant{}
		record.addRequest(Request{Number: 9, Outcome: Unknown, measures: measureBody(nil, 5)})
		for _, number := range numbers {
			record.addRequest(Request{Number: number, Outcome: Acknowledged, measures: measureBody(nil, 5)})
		}
		sum := record.computeDigest(tenant.Logs)
		require.EqualValues(t, 5*len(numbers), sum.EventCount)
		digests[sum] = true
	}
	require.Len(t, digests, 4)
}
