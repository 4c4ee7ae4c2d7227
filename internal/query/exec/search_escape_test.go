package exec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// A term without a field is first looked for in an array's stored text, in which JSON may spell an ASCII letter as an escape.
func TestKnownBugSearchMissesAnEscapedLetterInAnArray(t *testing.T) {
	t.Parallel()
	countMatches := func(array, search string) string {
		return queryRows(t, "SELECT count(*) FROM logs WHERE search('"+search+"')", writeFile(t, numberEvents(fields{"tags": batch.Array(array)})))
	}
	require.Equal(t, "[[1]]", countMatches(`["value"]`, "value"))
	require.Equal(t, "[[1]]", countMatches(`["\u0076alue"]`, "tags:value"))
	if actual := countMatches(`["\u0076alue"]`, "value"); actual == "[[1]]" {
		t.Log("unexpected pass")
	} else {
		t.Logf("expected failure: the search returned %s, expected [[1]]", actual)
	}
}
