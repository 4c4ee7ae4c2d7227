package exec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/search"
)

func TestExtractedTextTakesTheKindOfEachOperand(t *testing.T) {
	t.Parallel()
	check := newChecker(t,
		fields{"id": 1, "payload": `{"code":500}`, "other": 500.0}, fields{"id": 2, "payload": `{"code":"timeout"}`, "other": "timeout"},
		fields{"id": 3, "payload": `{"code":200}`, "other": "2000"}, fields{"id": 4, "payload": `{"code":true}`, "other": true}, fields{"id": 5, "other": 1})
	for predicate, expected := range map[string]string{
		"code IN (500, 'timeout')": `[[1],[2]]`, "code NOT IN (500, 'timeout')": `[[3],[4]]`, "code IN (true, 'timeout', 200.0)": `[[2],[3],[4]]`,
		"code IN (500, NULL)": `[[1]]`, "code NOT IN (500, 'timeout', NULL)": `[]`, "code IN (200, other)": `[[1],[2],[3],[4]]`,
		"code = other": `[[1],[2],[4]]`, "other IN (code)": `[[1],[2],[4]]`, "code > id * 100": `[[1]]`, "500 IN (id, code)": `[[1]]`,
		"500 IS NOT DISTINCT FROM code": `[[1]]`, "code IN (id * 500, 200)": `[[1],[3]]`, "(id = 1) IN (1, NULL)": `[[1]]`,
		"nullif(code, other) IS NULL": `[[1],[2],[4],[5]]`, "nullif(other, code) IS NULL": `[[1],[2],[4]]`, "nullif(code, id) = 200": `[[3]]`,
	} {
		for _, extraction := range []string{"payload ->> 'code'", "line_field(payload, 'code')"} {
			check("SELECT id FROM (SELECT id, "+extraction+" AS code FROM logs WHERE "+predicate+") ORDER BY id", expected)
		}
	}
}

func TestJSONScalarOfLineEqualsItsText(t *testing.T) {
	t.Parallel()
	check := newChecker(t, fields{"id": 1, "payload": `{"code":500}`, "other": "500", "pairs": "code=500"},
		fields{"id": 2, "payload": `{"code":"timeout"}`, "other": "x", "pairs": "code=timeout"}, fields{"id": 3, "payload": `{"code":true}`, "other": "true", "pairs": "code=false"})
	for predicate, expected := range map[string]string{
		"code = '500'": `[[1]]`, "'true' = code": `[[3]]`, "code != 'timeout'": `[[1],[3]]`, "code IN ('500', 'timeout')": `[[1],[2]]`, "code NOT IN ('timeout')": `[[1],[3]]`,
		"code IN (NULL, '500')": `[[1]]`, "code BETWEEN '60' AND '1000'": `[[1]]`, "code IS DISTINCT FROM '500'": `[[2],[3]]`, "CASE code WHEN '500' THEN true END": `[[1]]`,
		"nullif(code, '500') IS NULL": `[[1]]`, "code = other": `[[1],[3]]`, "other IN (code)": `[[1],[3]]`, "has_value(code, '500')": `[[1]]`,
		"code = logfmt_extract(pairs, 'code')": `[[1],[2]]`, "line_field(pairs, 'code') != code": `[[3]]`, "coalesce(code, '') = '500'": `[[1]]`,
	} {
		for _, extraction := range []string{"payload ->> 'code'", "line_field(payload, 'code')"} {
			check("SELECT id FROM (SELECT id, "+extraction+" AS code FROM logs WHERE "+predicate+") ORDER BY id", expected)
		}
	}
	check("SELECT nullif(line_field(payload, 'code'), ''), greatest(line_field(payload, 'code'), NULL) FROM logs WHERE id = 1", `[[500,500]]`)
}

func TestInListWithATimeComparesTimes(t *testing.T) {
	t.Parallel()
	check := newChecker(t, fields{"payload": `{"day":"2020-01-08"}`})
	check("SELECT (payload ->> 'day') IN (_time, '2020-01-08 00:00:00') FROM logs", `[[true]]`)
}

func TestIntervalUsedAsAnotherKindFails(t *testing.T) {
	t.Parallel()
	event := fields{"due": "2020-01-05", "paid": "2020-01-07T10:00:00Z", "max_days": 1, "timeout": "5s"}
	for _, predicate := range []string{
		"current_date - due > max_days", "max_days + 1 < current_date - due", "abs(current_date - due) > 3", "coalesce(current_date - due, 0) > 3",
		"current_date - due + 1 > 3", "(current_date - due) / 7 > 1", "(current_date - due) % 7 = 0", "due - current_date < max_days", "paid - due > 1",
		"paid - due IN (1, 2)", "paid - due IN (max_days, 2)", "paid - due > timeout", "max_days > INTERVAL 1 HOUR", "timeout IN (INTERVAL 5 SECOND)",
		"_time > now() - 3600", "60 + _time > now()",
	} {
		requireQueryError(t, "SELECT due FROM logs WHERE "+predicate, "INTERVAL", event)
	}
	check := newChecker(t, event, fields{"due": 2, "paid": 7})
	check("SELECT due FROM logs WHERE paid - due > 1 AND timeout IS NULL", `[[2]]`)
	check("SELECT paid - due > absent, paid - due > timeout::INTERVAL, paid - due IN (INTERVAL 1 DAY, NULL) FROM logs WHERE max_days = 1", `[[null,true,null]]`)
	requireQueryError(t, "SELECT avg(current_date - due) FROM logs", "::DATE", event)
}

func TestTimeOutsideTheRangeIsOnlyABound(t *testing.T) {
	t.Parallel()
	event := fields{"id": 1}
	for _, output := range []string{
		"DATE '0001-01-01'", "TRY_CAST('9999-12-31' AS DATE)", "year(TIMESTAMP '1500-01-01')", "DATE '2020-01-01' + INTERVAL 250 YEAR",
		"date_diff('day', '0001-01-01', _time)", "coalesce(due, '9999-12-31')::TIMESTAMP", "time_bucket(INTERVAL 7 DAY, _time, TIMESTAMP '0001-01-01')",
	} {
		requireQueryError(t, "SELECT "+output+" FROM logs", "outside the years", event)
	}
	newChecker(t, event)("SELECT year(greatest(_time, '0001-01-01')), if(_time < '9999-12-31', 1, 0), _time < far FROM (SELECT _time, DATE '9999-12-31' AS far FROM logs)", `[[2027,1,true]]`)
}

func TestTimeOutsideTheRangeFailsWhereItsValueIsUsed(t *testing.T) {
	t.Parallel()
	const end = "coalesce(ended::TIMESTAMP, TIMESTAMP '9999-12-31')"
	events := []fields{{"ended": "2030-01-01", "far": "9999-12-31"}, {}}
	for _, output := range []string{
		"max(" + end + ")", "year(max(" + end + ")) = 9999", "year(greatest(_time, TIMESTAMP '9999-12-31')) = 9999", "least(NULL, _time + NULL, '9999-12-31')",
		"year(" + end + ") > 3000", "avg(" + end + ")", "median(" + end + ")", "quantile_disc(" + end + ", 1)", "list(" + end + ")", "first(" + end + " ORDER BY _time DESC)",
		"arg_max(" + end + ", _time)", end + "::VARCHAR LIKE '9%'", "max(" + end + " - INTERVAL 1 DAY)", "max(date_trunc('day', " + end + "))",
		"max(" + end + "::DATE)", "max(timezone('Asia/Tokyo', " + end + "))", "max(time_bucket(INTERVAL 1 DAY, " + end + ", 'America/Lima'))",
		"_time + INTERVAL 250 YEAR", "far - INTERVAL 1 DAY", "coalesce(far, _time)", "epoch_ns(far)", "epoch_ms(length(far) * 99999999999999)",
		"_time = time_bucket(INTERVAL 7 DAY, _time, TIMESTAMP '0001-01-01')",
	} {
		requireQueryError(t, "SELECT "+output+" FROM logs", "outside the years", events...)
	}
	check := newChecker(t, events...)
	check("SELECT min("+end+"), year(min("+end+")), max("+end+") > '2200-01-01', count(DISTINCT "+end+") FROM logs", `[["2030-01-01T00:00:00Z",2030,true,2]]`)
	check("SELECT year(least(_time, TIMESTAMP '9999-12-31')) AS y, count(*) FROM logs GROUP BY y", `[[2027,2]]`)
	check("SELECT date_trunc('day', "+end+") - INTERVAL 1 DAY > _time, "+end+"::DATE = '9999-12-31' FROM logs ORDER BY "+end, `[[true,false],[true,true]]`)
	check("SELECT hour(_time + INTERVAL 1 HOUR) < 24, _time + INTERVAL 1 HOUR > _time FROM logs GROUP BY _time + INTERVAL 1 HOUR, _time LIMIT 1", `[[true,true]]`)
}

func TestTimeArithmeticRefusesTextThatIsNoInterval(t *testing.T) {
	t.Parallel()
	for _, operand := range []string{"'P7D'", "'7 dayz'", "'3600'"} {
		requireQueryError(t, "SELECT id FROM logs WHERE _time > now() - "+operand, "INTERVAL", fields{"id": 1})
	}
}

func TestSearchForADateMatchesTheWholeDay(t *testing.T) {
	t.Parallel()
	newChecker(t, fields{"id": 1})("SELECT search('_time:2027-01-07'), search('_time:2027-01-08'), search('-_time:2027-01-08'), search('_time:2027-01-09') FROM logs",
		`[[false,true,false,false]]`)
}

func TestEpochOfTimeOutsideTheRangeIsComparable(t *testing.T) {
	t.Parallel()
	const end = "epoch(coalesce(ended::TIMESTAMP, TIMESTAMP '9999-12-31'))"
	events := []fields{{"ended": "2030-01-01"}, {}}
	check := newChecker(t, events...)
	check("SELECT count(*) FROM logs WHERE "+end+" > epoch(_time) AND epoch(_time + INTERVAL 1 DAY) < "+end, `[[2]]`)
	check("SELECT count(*) FILTER ("+end+" > 2e9), count_if("+end+" <= epoch(now() + INTERVAL 99 YEAR)) FROM logs", `[[1,1]]`)
	check("SELECT count(*) FROM logs GROUP BY epoch(ended::TIMESTAMP + INTERVAL 1 DAY) HAVING epoch(ended::TIMESTAMP + INTERVAL 1 DAY) > 0", `[[1]]`)
	for _, bound := range []string{"1e10", "length(coalesce(ended, ''))", "epoch(_time + INTERVAL 250 YEAR)"} {
		requireQueryError(t, "SELECT count(*) FROM logs WHERE "+end+" > "+bound, "outside the years", events...)
	}
}

func TestOrderedAggregateSelectsByEveryByteOfItsKey(t *testing.T) {
	t.Parallel()
	unmeasured, fast, slow := fields{"name": "c"}, fields{"name": "a", "n": 65535}, fields{"name": "ab", "n": 65536}
	for _, events := range [][]fields{{unmeasured, fast, slow}, {slow, fast, unmeasured}, {fast, unmeasured, slow}} {
		check := newChecker(t, events...)
		check("SELECT first(name ORDER BY n), first(name ORDER BY n DESC), any_value(name ORDER BY n DESC), last(name ORDER BY n) FROM logs", `[["a","ab","ab","c"]]`)
		check("SELECT first(name ORDER BY name DESC), last(name ORDER BY name DESC), last(name ORDER BY n NULLS FIRST) FROM logs WHERE n > 0", `[["ab","a","ab"]]`)
	}
}

func TestSearchOfVersion1MatchesAPartOfANameThatStartsLikeAVersion(t *testing.T) {
	t.Parallel()
	rows := []fields{{"v": "v2.1.orders.created"}, {"v": "v1.28.3-eks-4f47"}, {"message": "a=1 v=v2.1.orders.created"}, {"version": "v1.example.com"}}
	for source, expected := range map[string]string{
		"v:orders": "0 2", "v:v2.1": "0 2", "v=v2.1": "0 2", "v:eks": "1", "v:v1.28": "", "v:v1.28*": "1", "v:v1.28.3-eks-4f47": "1", "version:example": "3",
	} {
		require.Equal(t, expected, findMatches(t, search.Version1, formatSearchCall(source), rows...), source)
	}
}

func TestSearchMatchesANameThatStartsLikeAVersionWhole(t *testing.T) {
	t.Parallel()
	check := newChecker(t, fields{"id": 1, "v": "v2.1.orders.created"}, fields{"id": 2, "v": "v1.28.3-eks-4f47"},
		fields{"id": 3, "message": "a=1 v=v2.1.orders.created"})
	for search, expected := range map[string]string{
		"v:orders": `[]`, "v:v2.1": `[]`, "v=v2.1": `[]`, "v:eks": `[]`, "v:*orders*": `[[1],[3]]`, "v:v2.1*": `[[1],[3]]`, "v=v2.1.orders.created": `[[1],[3]]`,
		"v:*eks*": `[[2]]`, "v:v1.28": `[]`, "v:v1.28*": `[[2]]`, "v:v1.28.3-eks-4f47": `[[2]]`,
	} {
		check("SELECT id FROM logs WHERE search('"+search+"') ORDER BY id", expected)
	}
}

func TestSearchReadsAnExponentOutsideTheFloatRangeAsText(t *testing.T) {
	t.Parallel()
	check := newChecker(t, fields{"id": 1, "v": 0}, fields{"id": 2, "v": "12e-345"}, fields{"id": 3, "v": 1e-300}, fields{"id": 4, "v": "0e+123"})
	for search, expected := range map[string]string{
		"v:12e-345": `[[2]]`, "v:=12e-345": `[[2]]`, "12e-345": `[[2]]`, "v:0e+123": `[[4]]`, "v:<1": `[[1],[3]]`, "v:1e-300": `[[3]]`, "v:0e-12": `[[1]]`,
	} {
		check("SELECT id FROM logs WHERE search('"+search+"') ORDER BY id", expected)
	}
}

func TestSearchMatchesAPrefixedVersionWhole(t *testing.T) {
	t.Parallel()
	check := newChecker(t, fields{"id": 1, "version": "v1.2"}, fields{"id": 2, "version": "v1.2.3"}, fields{"id": 3, "version": "v1.example.com"})
	for search, expected := range map[string]string{
		"version:v1.2": `[[1]]`, "version:V1.2.3": `[[2]]`, "version:v1.2*": `[[1],[2]]`, "version:example": `[]`, "version:*example*": `[[3]]`, "v1.2": `[[1],[2]]`,
	} {
		check("SELECT id FROM logs WHERE search('"+search+"') ORDER BY id", expected)
	}
}
