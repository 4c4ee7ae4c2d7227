package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestExtractedTextIsAJoinKey(t *testing.T) {
	compiled, err := plan.Compile(plan.Request{SQL: "SELECT count(*) FROM logs l JOIN spans s ON (l.payload ->> 'id') = s.id AND l.n > s.n"})
	require.NoError(t, err)
	require.Len(t, compiled.Input.LeftKeys, 1)
}
