package exec_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestMinusInSearchGroupExcludesAddressesAndVersions(t *testing.T) {
	event := fields{"id": 1, "ip": "10.1.0.5", "version": "1.2.3-beta"}
	check := newChecker(t, event, fields{"id": 2, "ip": "10.2.0.1", "version": "2.0.0", "zone": "-05:00"})
	for _, search := range []string{"ip:(-10.1.0.0/16)", "ip:(-10.1.0.5)", "ip:(10.0.0.0/8 -10.1.0.0/16)", "version:(-1.2.3-beta)", "zone:(-05:00 OR -08:00)"} {
		check("SELECT id FROM logs WHERE search('"+search+"')", `[[2]]`)
	}
	for _, search := range []string{
		"trace_id:(-4bf92f35)", "ip:(-10.*)", "version:(-1.2*)", "status:(-5*)", "status=(500 -503)", "disk is full status: (5* -503)", "disk is full id:(-4bf9)",
	} {
		requireQueryError(t, "SELECT id FROM logs WHERE search('"+search+"')", "write NOT", event)
	}
	check(`SELECT id FROM logs WHERE search('zone:(\-05*) zone:-05*')`, `[[2]]`)
}

func TestSearchFilterFollowsFinalBackslashOrKeyword(t *testing.T) {
	const message = `could not open C:\tmp\`
	check := newChecker(t, fields{"id": 1, "message": message}, fields{"id": 2, "message": message})
	check(`SELECT id FROM logs WHERE search('open C:\tmp\ id:=1')`, `[[1]]`)
	check(`SELECT id FROM logs WHERE search('(could not) id:=1')`, `[[1]]`)
}

func TestParameterPreservesNumericLiteralsOfInList(t *testing.T) {
	file := writeFile(t, numberEvents(fields{"payload": `{"a":5.0}`}, fields{"payload": `{"a":7}`}, fields{"payload": `{"a":"x"}`}))
	parameter := "7"
	for predicate, expected := range map[string]string{
		"(payload ->> 'a') IN ($1, 5)":           `[["5.0"],["7"]]`,
		"amount IN ($1, 5)":                      `[["5.0"],["7"]]`,
		"(payload ->> 'a') NOT IN ($1, 5)":       `[["x"]]`,
		"(payload ->> 'a') NOT IN ($1, 5, NULL)": `[]`,
	} {
		result, _, err := execution{}.run(t, plan.Request{
			SQL: "SELECT payload ->> 'a' AS amount FROM logs WHERE " + predicate + " ORDER BY 1", Parameters: []*string{&parameter},
		}, []*testFile{file})
		require.NoError(t, err, predicate)
		assert.JSONEq(t, expected, string(result.Rows), predicate)
	}
}

func TestDateMinusFieldIsNotComparedWithNumber(t *testing.T) {
	event := fields{"due": "2020-01-05", "day_count": 2}
	for _, predicate := range []string{"current_date - due > 3", "3 < DATE '2027-01-09' - due", "_time::DATE - due BETWEEN 1 AND 5"} {
		requireQueryError(t, "SELECT due FROM logs WHERE "+predicate, "due::DATE", event)
	}
	check := newChecker(t, event)
	check("SELECT DATE '2020-01-09' - due::DATE > 3, DATE '2020-01-09' - due > INTERVAL 3 DAY, DATE '2020-01-09' - day_count FROM logs", `[[true,true,"2020-01-07"]]`)
	check("SELECT due::DATE AS d FROM logs WHERE DATE '2020-01-09' - d = 4", `[["2020-01-05"]]`)
}
