package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestAuditorReportsInconsistentAnswers(t *testing.T) {
	type answer struct {
		snapshot int64
		stored   map[int64]Stored
	}
	whole := Stored{EventCount: 10}
	check := func(expected string, answers ...answer) {
		t.Helper()
		owner := &Tenant{ID: "a"}
		for number, outcome := range []Outcome{Unknown, Refused} {
			request := Request{Number: int64(number), Table: tenant.Logs, Outcome: outcome}
			request.measures[eventCount] = whole.EventCount
			owner.addRequest(request)
		}
		driver := NewDriver(Config{}, Target{})
		auditor := driver.NewAuditor()
		for _, next := range answers {
			auditor.compareAnswer(owner, tenant.Logs, 0, next.snapshot, next.stored)
		}
		if expected == "" {
			require.Empty(t, driver.ListViolations())
			return
		}
		require.Len(t, driver.ListViolations(), 1)
		require.Contains(t, driver.ListViolations()[0], expected)
	}
	check("", answer{6, map[int64]Stored{0: whole}}, answer{5, nil})
	check("visible at snapshot 5 but not at snapshot 6", answer{5, map[int64]Stored{0: whole}}, answer{6, nil})
	check("visible at snapshot 5 but not at snapshot 5", answer{5, nil}, answer{5, map[int64]Stored{0: whole}})
	check("is stored as", answer{5, map[int64]Stored{0: {EventCount: 9}}})
	check("refused request 1", answer{5, map[int64]Stored{1: whole}})
	check("not sent to it", answer{5, map[int64]Stored{2: whole}})
}
