package exec_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestParameterBesideExtractedTextMatchesLikeItsLiteral(t *testing.T) {
	file := writeFile(t, numberEvents(
		fields{"id": 1, "version": "2", "tags": batch.Array(`["a","b"]`), "payload": `{"v":"1.10","n":2.50,"a":"7","ok":true,"-1":1}`, "line": "f=t"},
		fields{"id": 2, "version": "1", "payload": `{"v":"1.1","n":3,"a":"007","ok":false}`, "line": "f=y"}))
	for _, test := range []struct {
		predicate, parameter, typeName string
	}{
		{"(payload ->> 'v') = $1", "1.10", ""},
		{"(payload ->> 'v') != $1", "1.1", ""},
		{"(payload ->> 'a') IN ($1, 9)", "7", ""},
		{"(payload ->> 'a') NOT IN ($1, 1.5)", "007", ""},
		{"account = $1", "7", ""},
		{"(payload ->> 'n') = $1", "2.5", "double"},
		{"(payload ->> 'n') < $1", "2.75", ""},
		{"line_field(payload, 'n') = $1", "2.5", ""},
		{"(payload ->> 'ok') = $1", "t", "boolean"},
		{"logfmt_extract(line, 'f') = $1", "t", "text"},
		{"(tags ->> $1) = 'a'", "0", "bigint"},
		{"(tags ->> $1) = 'b'", "-1", ""},
		{"(payload ->> $1) = 1", "-1", ""},
		{"json_exists(tags, $1)", "1", ""},
		{"nullif(version, $1) IS NOT NULL", "1", ""},
	} {
		result, _, err := execution{}.run(t, plan.Request{
			SQL: "SELECT id, payload ->> 'a' AS account FROM logs WHERE " + test.predicate, Parameters: []*string{&test.parameter}, ParameterTypes: map[int]string{1: test.typeName},
		}, []*testFile{file})
		require.NoError(t, err, test.predicate)
		assert.JSONEq(t, `[[1,"7"]]`, string(result.Rows), test.predicate)
	}
}

func TestFarTimeLiteralsAndStoredTimeDifferences(t *testing.T) {
	check := newChecker(t, fields{"due": "2100-01-02T00:00:00Z"}, fields{"far": "9999-12-31"})
	check("SELECT count(*) FROM logs WHERE _time < TRY_CAST('9999-12-31' AS TIMESTAMP)", `[[2]]`)
	check("SELECT count(*) FROM logs WHERE coalesce(due, '9999-12-31')::TIMESTAMP > _time", `[[2]]`)
	check("SELECT count(*) FROM logs WHERE (CASE WHEN due IS NULL THEN '0001-01-01' ELSE due END)::TIMESTAMP > _time", `[[1]]`)
	check("SELECT count(TRY_CAST(far AS TIMESTAMP)), count(TRY_CAST('x' AS TIMESTAMP)) FROM logs", `[[0,0]]`)
	check("SELECT epoch(avg(due - DATE '2100-01-01')), epoch(avg(due - due::DATE)), avg(_time - due) < INTERVAL 1 DAY FROM logs", `[[86400.0,0.0,true]]`)
	check("SELECT due::DATE AS d FROM logs WHERE d - DATE '2100-01-01' = 1", `[["2100-01-02"]]`)
}

func TestPredicateBesideNumberIsZeroOrOne(t *testing.T) {
	check := newChecker(t, fields{"status": 500}, fields{"status": 200})
	check("SELECT sum(isnan(status)), sum(isfinite(status)) FROM logs", `[[0,2]]`)
	check("SELECT status FROM logs WHERE (status = 500) = 1 AND 0 = (status < 300) AND (status > 0) IN (1, 2)", `[[500]]`)
}
