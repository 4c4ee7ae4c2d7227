package exec_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// peakBudget records the largest amount that one executor was granted.
type peakBudget struct {
	*fixedBudget
	peakBytes int64
}

func (b *peakBudget) Reserve(byteCount int64) error {
	err := b.fixedBudget.Reserve(byteCount)
	b.peakBytes = max(b.peakBytes, b.used.Load())
	return err
}

func TestWideRowIsRefusedBeforeItIsRendered(t *testing.T) {
	files := []*testFile{writeFile(t, numberEvents(fields{"a": strings.Repeat("a", 1<<20)}))}
	budget := &peakBudget{fixedBudget: newBudget(64 << 20)}
	limited := execution{options: exec.Options{Budget: budget}}
	_, _, err := limited.run(t, plan.Request{SQL: "SELECT a" + strings.Repeat(", a", 100) + " FROM logs"}, files)
	require.Error(t, err)
	require.Less(t, budget.peakBytes, int64(16<<20))
	result, _, err := limited.run(t, plan.Request{SQL: "SELECT a, a, a FROM logs"}, files)
	require.NoError(t, err)
	require.Len(t, result.Rows, 3<<20+len(`[["","",""]]`))
}
