package exec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/search"
)

// A compactor of the previous release must erase the events that the query workers of this one hide.
func TestPredicateOfSearchVersion1EqualsNoStoredNumber(t *testing.T) {
	rows := []fields{{"status": 503, "failed": true}, {"status": 503, "failed": 1}}
	require.Equal(t, "0", findMatches(t, search.Version1, "(status >= 500) = failed", rows...))
	require.Equal(t, "0 1", findMatches(t, search.Version2, "(status >= 500) = failed", rows...))
}

func TestPredicateEqualsStoredZeroOrOne(t *testing.T) {
	for _, flags := range [][2]any{{0, 1}, {0.0, 1.0}, {false, true}, {"0", "1"}, {"false", "true"}, {0, true}} {
		check := newChecker(t, fields{"status": 200, "failed": flags[0]}, fields{"status": 503, "failed": flags[1]}, fields{"status": 404, "failed": 2}, fields{"status": 201})
		for _, condition := range []string{
			"(status >= 500) = failed", "failed = (status >= 500)", "(status >= 500) IN (failed, NULL)", "failed IN (status >= 500, status > 502)",
			"(status >= 500) IS NOT DISTINCT FROM failed", "NOT ((status >= 500) != failed)", "(status >= 500) >= failed",
			"CASE status >= 500 WHEN failed THEN true END",
		} {
			check("SELECT status FROM logs WHERE "+condition+" ORDER BY 1", `[[200],[503]]`)
		}
		check("SELECT status, status >= 500 AS is_error FROM logs WHERE is_error = failed ORDER BY 1", `[[200,false],[503,true]]`)
		check("SELECT (status >= 500) = failed, count(*) FROM logs GROUP BY 1 ORDER BY 1", `[[false,1],[true,2],[null,1]]`)
		check("SELECT count(*) FROM logs WHERE (status >= 500) = status - 502", `[[1]]`)
		check("SELECT count(*) FROM logs a JOIN logs b ON (a.status >= 500) = b.failed", `[[4]]`)
		check("SELECT count(*) FROM (SELECT status >= 500 AS failed FROM logs) a JOIN (SELECT failed FROM logs) b USING (failed)", `[[4]]`)
		check("SELECT nullif(status >= 500, absent) FROM logs WHERE status = 503", `[[true]]`)
	}
}
