package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestQuotedNumberWithoutMatchesGetsAWarning(t *testing.T) {
	compiled, err := plan.Compile(plan.Request{SQL: "SELECT count(*) FROM logs WHERE status = '500'"})
	require.NoError(t, err)
	require.Equal(t, []string{`'500' is a string; if the field "status" holds numbers, leave out the quotes`}, compiled.ListFieldWarnings(1, false))
	require.Empty(t, compiled.ListFieldWarnings(1, true))
}
