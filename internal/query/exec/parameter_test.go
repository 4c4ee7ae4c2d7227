package exec_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestTimeParametersCompareAsTimes(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"id": 1, "ended": "2027-01-05T11:00:00Z"}, fields{"id": 2, "ended": "2027-01-05T12:00:00.000Z"},
		fields{"id": 3, "ended": "2027-01-05T08:00:00-05:00", "due": "2027-01-05"}, fields{"id": 4, "ended": "-"}))
	const noon = "2027-01-05 12:00:00Z"
	for _, test := range []struct{ predicate, parameter, typeName, expected string }{
		{"ended > $1", noon, "", `[[3]]`},
		{"$1 < ended", "2027-01-05T13:00:00.000+01:00", "", `[[3]]`},
		{"finished > $1", "2027-01-05 12:00:00+00", "", `[[3]]`},
		{"ended BETWEEN $1 AND $1", noon, "", `[[2]]`},
		{"ended != $1", noon, "", `[[1],[3]]`},
		{"ended != $1::TEXT", noon, "", `[[1],[2],[3],[4]]`},
		{"ended IS DISTINCT FROM $1", noon, "", `[[1],[3],[4]]`},
		{"ended IN ($1) OR ended = '-'", noon, "", `[[2],[4]]`},
		{"ended NOT IN ($1, $1)", noon, "", `[[1],[3]]`},
		{"$1 = '' OR nullif(ended, $1) IS NULL", noon, "", `[[2]]`},
		{"id < 4 AND greatest(ended, $1) > $1", noon, "", `[[3]]`},
		{"id < 4 AND greatest(coalesce(absent, $1), ended) >= $1", noon, "", `[[1],[2],[3]]`},
		{"id < 4 AND coalesce(absent, least(if(id > 0, $1, ended), ended)) < $1", noon, "", `[[1]]`},
		{"id = 1 AND '2027-01-05T11:00:00Z' < $1", noon, "", `[[1]]`},
		{"ended > coalesce($1, '2020-01-01')", noon, "", `[[3]]`},
		{"ended > coalesce($1, ended)", noon, "", `[[3]]`},
		{"ended != coalesce($1, ended)", noon, "", `[[1],[3]]`},
		{"ended = coalesce(ended, $1)", noon, "", `[[1],[2],[3]]`},
		{"ended > nullif($1, '')", noon, "", `[[3]]`},
		{"ended > CASE WHEN $1 = '' THEN '2020-01-01' ELSE $1 END", noon, "", `[[3]]`},
		{"ended > if(id > 1, $1, 'never')", noon, "", `[[3]]`},
		{"ended > $1", "2027-01-05 13:00:00.000 +01:00", "", `[[3]]`},
		{"ended > $1", "2027-01-05 12:00:00 UTC", "", `[[3]]`},
		{"due = $1", "2027-01-05 00:00:00Z", "", `[[3]]`},
		{"ended <= $1", noon, "timestamptz", `[[1],[2]]`},
		{"ended > $1", "2027-01-05 12:00:00", "timestamp", `[[3]]`},
		{"ended < $1", "9999-12-31 00:00:00Z", "timestamptz", `[[1],[2],[3]]`},
		{"due::DATE + 1 = $1 + 1", "2027-01-05", "date", `[[3]]`},
	} {
		result, _, err := execution{}.run(t, plan.Request{
			SQL:        "SELECT id FROM (SELECT id, ended AS finished FROM logs WHERE " + test.predicate + ") ORDER BY id",
			Parameters: []*string{&test.parameter}, ParameterTypes: map[int]string{1: test.typeName},
		}, []*testFile{file})
		if assert.NoError(t, err, test.predicate) {
			assert.JSONEq(t, test.expected, string(result.Rows), test.predicate)
		}
	}
}

func TestGroupKeyWithTimeParameterComparesAsTime(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"ended": "2027-01-05T10:00:00Z"}, fields{"id": 2}, fields{"id": 3}))
	const key, bound = "coalesce(ended, $1)", "'2027-01-05T11:00:00Z'"
	for statement, expected := range map[string]string{
		"SELECT count(*) FROM logs GROUP BY " + key + " HAVING " + key + " > " + bound:           `[[2]]`,
		"SELECT count(*) FROM logs GROUP BY " + key + " HAVING " + key + " < $1":                 `[[1]]`,
		"SELECT count(*) FROM logs GROUP BY ended HAVING " + key + " > " + bound:                 `[[2]]`,
		"SELECT count(*), " + key + " > " + bound + " FROM logs GROUP BY " + key + " ORDER BY 1": `[[1,false],[2,true]]`,
		"SELECT " + key + " AS k, k > " + bound + " FROM logs GROUP BY 1 ORDER BY 2":             `[["2027-01-05T10:00:00Z",false],["2027-01-05T12:00:00Z",true]]`,
	} {
		result, _, err := execution{}.run(t, plan.Request{SQL: statement, Parameters: []*string{new("2027-01-05 12:00:00Z")}}, []*testFile{file})
		if assert.NoError(t, err, statement) {
			assert.JSONEq(t, expected, string(result.Rows), statement)
		}
	}
}

func TestChosenParameterHasTheKindThatItsUseNeeds(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"ok": true, "svc": "a"}, fields{"ok": false}))
	for expression, expected := range map[string]string{
		"sum(if(ok, $1, $2))": `[[1.5]]`, "sum(CASE WHEN ok THEN $1 ELSE $2 END * 2)": `[[3.0]]`, "max(round(if(ok, $1, $2)))": `[[2.0]]`,
		"count_if(if(ok, $1, $2) > 1)": `[[1]]`, "count_if(coalesce(svc, $2) = '0')": `[[1]]`, "count_if(coalesce(svc, $1) = '1.50')": `[[1]]`,
		"count_if(coalesce(svc, $2) LIKE '0%')": `[[1]]`, "count_if(coalesce(svc, $2) IN ('0', 'b'))": `[[1]]`,
	} {
		result, _, err := execution{}.run(t, plan.Request{SQL: "SELECT " + expression + " FROM logs", Parameters: []*string{new("1.50"), new("0")}}, []*testFile{file})
		if assert.NoError(t, err, expression) {
			assert.JSONEq(t, expected, string(result.Rows), expression)
		}
	}
}

func TestArrayAndByteaParametersAreRefused(t *testing.T) {
	t.Parallel()
	for predicate, isRefused := range map[string]bool{
		"list_contains($1, svc)": true, "svc IN ($1)": true, "svc NOT IN ($1)": true, "svc = $2": true,
		"svc = $1": false, "svc IN ($1::TEXT)": false, "svc = $2::TEXT": false, "svc IN ($3)": false,
	} {
		_, err := plan.Compile(plan.Request{SQL: "SELECT svc FROM logs WHERE " + predicate, Parameters: []*string{new("{cart,web}"), new(`\x63617274`), new(`{"a":1}`)}})
		assert.Equal(t, isRefused, err != nil, "%s: %v", predicate, err)
	}
}

// checkParameterPredicates requires that each predicate selects only the event with the ID 1, given its parameter.
func checkParameterPredicates(t *testing.T, file *testFile, typeName string, tests [][2]string) {
	t.Helper()
	for _, test := range tests {
		result, _, err := execution{}.run(t, plan.Request{
			SQL: "SELECT id FROM logs WHERE " + test[0], Parameters: []*string{&test[1]}, ParameterTypes: map[int]string{1: typeName},
		}, []*testFile{file})
		if assert.NoError(t, err, test) {
			assert.JSONEq(t, `[[1]]`, string(result.Rows), test)
		}
	}
}

func TestOptionalParameterMatchesItsTextAndItsNumber(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"id": 1, "user": "123", "n": 123, "flag": "true", "ok": true, "version": "1.9"}, fields{"id": 2, "user": "4", "n": 4}))
	var tests [][2]string
	for _, optional := range []string{"nullif($1, '')", "coalesce(nullif($1, ''), user)", "CASE WHEN $1 = '' THEN NULL ELSE $1 END", "coalesce(NULL, $1)", "if(true, $1, 0)"} {
		for _, test := range [][2]string{{"user = ", "123"}, {"n = ", "123"}, {"flag = ", "true"}, {"ok = ", "true"}, {"version = ", "1.9"}, {"n > ", "4.50"}} {
			tests = append(tests, [2]string{test[0] + optional, test[1]})
		}
	}
	checkParameterPredicates(t, file, "", append(tests, [][2]string{
		{"id = 1 AND nullif($1, '0') IS NULL AND nullif($1, 0) IS NULL", "0"}, {"length(user) = length($1)", "456"}, {"n = nullif($1, 0) + 1", "122"},
		{"user = nullif($1, version)", "123"}, {"user = coalesce(nullif($1, ''), user) AND id = 1", ""},
	}...))
}

func TestDateParameterWithOffsetIsADate(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"id": 1, "due": "2027-01-05"}, fields{"id": 2, "due": "2027-01-04"}))
	checkParameterPredicates(t, file, "", [][2]string{
		{"due = $1", "2027-01-05 +00"}, {"due >= $1", "2027-01-05 -05:30"}, {"due::DATE = $1::DATE", "2027-01-05 +13"},
		{"id = 1 AND _time >= $1", "2020-01-05 +01"}, {"id = 1 AND due < $1", "9999-12-31 +00"},
	})
}

func TestDateParameterWithOffsetKeepsItsText(t *testing.T) {
	t.Parallel()
	const text = "2027-01-05 -05"
	file := writeFile(t, numberEvents(fields{"id": 1, "note": text, "due": "2027-01-05T05:00:00Z"}, fields{"id": 2, "note": "2027-01-05", "due": "2027-01-05"}))
	checkParameterPredicates(t, file, "", [][2]string{
		{"note = $1::TEXT", text}, {"note LIKE $1", text}, {"note = $1 || ''", text}, {"due = $1::TIMESTAMPTZ", text}, {"due > $1::TIMESTAMP", text},
		{"id = 1 AND search($1)", "2027-01-05 -99"},
	})
	result, _, err := execution{}.run(t, plan.Request{
		SQL: "SELECT id FROM logs WHERE note = $1", Parameters: []*string{new(text)}, ParameterTypes: map[int]string{1: "text"},
	}, []*testFile{file})
	if assert.NoError(t, err) {
		assert.JSONEq(t, `[[1]]`, string(result.Rows))
	}
}

func TestExtremeFloatParameterIsANumber(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"id": 1, "n": 5, "ratio": 1.5, "large": 1e300, "payload": "[-5]", "name": "Zed", "ended": "2027-01-05"}, fields{"id": 2}))
	tests := [][2]string{
		{"n < $1", "1.7976931348623157E308"}, {"ratio < $1", "1e100"}, {"ratio > $1", "4.9E-324"}, {"n < $1", "1" + strings.Repeat("0", 308)}, {"large = $1", "1e+300"},
		{"n < $1", "Infinity"}, {"$1 <= ratio", "-Infinity"}, {"ratio < $1", "+Inf"}, {"payload ->> 0 > $1", "-Infinity"}, {"least(n, $1) = 5", "Infinity"},
	}
	checkParameterPredicates(t, file, "double", append(tests, [2]string{"n < $1", "inf"}))
	checkParameterPredicates(t, file, "", append(tests, [][2]string{
		{"name > $1", "Infinity"}, {"name < $1", "inf"}, {"ended < $1", "Infinity"}, {"ended < $1", "infinity"}, {"search($1)", "large:=1e+300"},
	}...))
}

func TestParameterThatUnderflowsIsAString(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"id": 1, "negative": "12e-345", "zero": "0e123"}, fields{"id": 2, "negative": 0, "zero": 0}))
	checkParameterPredicates(t, file, "", [][2]string{{"negative = $1", "12e-345"}, {"zero = $1", "0e123"}})
}
