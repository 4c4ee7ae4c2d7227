package exec_test

import (
	"testing"
)

func TestDateAfterTheRangeSaturatesAtTheLastDate(t *testing.T) {
	t.Parallel()
	event := fields{"last": "2262-04-11", "previous": "2262-04-10"}
	check := newChecker(t, event)
	check("SELECT TRY_CAST('2262-04-11' AS DATE), last::DATE FROM logs", `[["2262-04-11","2262-04-11"]]`)
	check("SELECT TRY_CAST('9999-12-31' AS DATE) >= last::DATE, TRY_CAST('9999-12-31' AS DATE) > previous::DATE FROM logs", `[[true,true]]`)
	requireQueryError(t, "SELECT TRY_CAST('9999-12-31' AS DATE) FROM logs", "outside the years", event)
}
