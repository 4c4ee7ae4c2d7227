package timeslice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A literal string differs from a number that it does not spell, while the comparison of a column with that string is NULL.
func TestLiteralAndConstantColumnShareNoPartialResult(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 2, 100)
		const source = " FROM (SELECT user, '-' AS placeholder FROM logs)"
		for _, predicates := range [][2]string{
			{"user != '-'", "user != placeholder"},
			{"(user = '-') IS NOT NULL", "(user = placeholder) IS NOT NULL"},
			{"user NOT IN ('-', 'none')", "user NOT IN (placeholder, 'none')"},
		} {
			queryRows := func(sql string) string { return string(x.checkQuery(newRequest(sql, 2*time.Hour)).Result.Rows) }
			require.Equal(x.t, "[[200]]", queryRows("SELECT count(*)"+source+" WHERE "+predicates[0]))
			require.Equal(x.t, "[[0]]", queryRows("SELECT count(*)"+source+" WHERE "+predicates[1]))
			require.Equal(x.t, "[[200,0]]", queryRows("SELECT count(*) FILTER (WHERE "+predicates[0]+"), count(*) FILTER (WHERE "+predicates[1]+")"+source))
		}
	})
}
