package plan_test

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestCursorOfStagesWithoutTieRanksIsRefused(t *testing.T) {
	t.Parallel()
	request := plan.Request{SQL: "SELECT * FROM (SELECT * FROM logs LIMIT 9) ORDER BY _time LIMIT 1"}
	request.Cursor = (&plan.Cursor{SortKey: make([]byte, 80)}).Encode()
	_, err := plan.Compile(request)
	require.NoError(t, err)

	// Releases up to cluster version 2 wrote the version 2, and the time order 0.
	request.Cursor = base64.RawURLEncoding.EncodeToString(append([]byte{2}, make([]byte, 80)...))
	_, err = plan.Compile(request)
	require.ErrorContains(t, err, "earlier release")
}
