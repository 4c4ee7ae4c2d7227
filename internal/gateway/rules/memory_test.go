package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestMemoryOfASearchIsBoundedAndDoesNotGrowWithItsTerms(t *testing.T) {
	const rowCount, termCount = 20_000, 200
	var body strings.Builder
	for row := range rowCount {
		fmt.Fprintf(&body, `{"id":%d}`, row)
	}
	var terms []string
	for index := range termCount {
		terms = append(terms, fmt.Sprint("id:", index))
	}
	input := Input{Events: decodeEvents(t, body.String())}
	for source, expected := range map[string]int{strings.Join(terms, " OR "): termCount, "-" + strings.Join(terms, " -"): rowCount - termCount} {
		set := compileRules(t, api.Rule{Action: api.RuleDrop, Search: source})
		_, dropped, err := set.Apply(input, Limits{})
		require.NoError(t, err)
		require.Equal(t, expected, dropped.CountRows())
		_, _, err = set.Apply(input, Limits{MaxAddedBytes: 1000 - minSearchBytes})
		require.ErrorIs(t, err, batch.ErrTooLarge)
	}
}
