package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestCorrelatedExistsRefusesEachSpellingOfLimitZero(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"0", "00", "0.0", "0e0"} {
		_, err := plan.Compile(plan.Request{SQL: "SELECT id FROM logs a WHERE EXISTS (SELECT 1 FROM logs b WHERE b.id = a.id LIMIT " + limit + ")"})
		require.ErrorContains(t, err, "an EXISTS that refers to the outer query cannot have", limit)
	}
}
