package coordinator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// createParameterCluster stores the IDs 1 to 3, which ended at 11:00, 12:00 and 13:00 UTC, and 4, which has not ended.
func createParameterCluster(t *testing.T) *coordinatortest.Cluster {
	var events []batch.Event
	for index, ended := range []string{"2027-01-05T11:00:00Z", "2027-01-05T12:00:00.000Z", "2027-01-05T08:00:00-05:00", ""} {
		fields := map[string]any{"id": int64(index + 1), "started": "2027-01-05T10:00:00Z", "expires": "9999-06-01T00:00:00Z"}
		// No time function reads this layout.
		fields["zoned"] = fmt.Sprintf("2027-01-05T1%d:30:00+02:00[Europe/Athens]", index)
		if ended != "" {
			fields["ended"], fields["payload"] = ended, `["`+ended+`"]`
		}
		events = append(events, batch.Event{Time: 1e9, Fields: fields})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	return coordinatortest.NewCluster(storage, 1, defaultConfig)
}

// checkParameterStatements maps each statement to its rows, without brackets and commas.
func checkParameterStatements(t *testing.T, parameters []*string, statements map[string]string) {
	t.Helper()
	cluster, punctuation := createParameterCluster(t), strings.NewReplacer("[", "", "]", "", `"`, "", ",", "")
	for sql, expected := range statements {
		request := newRequest(sql)
		request.Query.Parameters = parameters
		if response, err := cluster.Query(t.Context(), request); assert.NoError(t, err, sql) {
			assert.Equal(t, expected, punctuation.Replace(string(response.Result.Rows)), sql)
		}
	}
}

func TestPassedTimeParameterComparesAsTime(t *testing.T) {
	t.Parallel()
	statements := map[string]string{}
	for source, expected := range map[string]string{
		"logs, (SELECT $1 AS since) WHERE ended > since":                                                               "3",
		"logs, (SELECT $1 AS since) WHERE payload ->> 0 <= since":                                                      "12",
		"logs, (SELECT $1 AS since) WHERE greatest(ended, since) = since":                                              "124",
		"logs, (SELECT $1 AS since) WHERE nullif(ended, since) IS NULL":                                                "24",
		"logs, (SELECT $1 AS since) WHERE _time < since AND since > '2027-01-05T11:00:00Z'":                            "1234",
		"logs JOIN (SELECT $1 AS ended) USING (ended)":                                                                 "2",
		"logs JOIN (SELECT $1 AS since UNION ALL SELECT '-') ON payload ->> 0 = since":                                 "2",
		"logs WHERE ended > (SELECT coalesce(max(ended), $1) FROM logs WHERE ended IS NULL)":                           "3",
		"logs WHERE ended > (SELECT max($1) FROM logs)":                                                                "3",
		"logs WHERE ended > (SELECT last(coalesce(ended, $1) ORDER BY id) FROM logs)":                                  "3",
		"logs WHERE ended IN (SELECT coalesce(ended, $1) FROM logs WHERE id > 2)":                                      "23",
		"logs WHERE has_value(ended, (SELECT max($1) FROM logs))":                                                      "2",
		"logs WHERE id = 1 AND $1 IN (SELECT ended FROM logs)":                                                         "1",
		"logs WHERE greatest(ended, $1, NULL) = '2027-01-05T12:00:00Z'":                                                "124",
		"logs WHERE if(id > 2, $1, started + INTERVAL 1 HOUR) > started + INTERVAL 90 MINUTE":                          "34",
		"logs WHERE ended IN (coalesce($1, ended))":                                                                    "2",
		"logs WHERE coalesce(ended, $1) NOT IN ('2027-01-05T12:00:00Z', '2020-01-01')":                                 "13",
		"logs WHERE ended IS NOT DISTINCT FROM coalesce($1, ended)":                                                    "2",
		"(SELECT id, coalesce(ended, $1) AS k FROM logs GROUP BY ALL HAVING k > '2027-01-05T11:30Z')":                  "234",
		"(SELECT id, ended, lag(ended, 1, $1) OVER (ORDER BY id) AS k FROM logs) WHERE k < ended":                      "23",
		"(SELECT id, ended, max(coalesce(absent, $1)) OVER () k FROM logs GROUP BY id, ended, absent) WHERE k < ended": "3",
		"(SELECT id, max(_time) AS t FROM logs GROUP BY id, ended HAVING t < coalesce(ended, $1))":                     "1234",
	} {
		statements["SELECT id FROM "+source+" ORDER BY id"] = expected
	}
	const key = "greatest(coalesce(ended, $1), started)"
	statements["SELECT min(id) FROM logs GROUP BY "+key+" HAVING "+key+" > '2027-01-05T11:00:00Z' ORDER BY 1"] = "23"
	checkParameterStatements(t, []*string{new("2027-01-05 12:00:00+00")}, statements)
}

func TestChosenTimeParameterSortsAsTime(t *testing.T) {
	t.Parallel()
	const parameter, key = "2027-01-05T12:30:00Z", "coalesce(ended, $1)"
	checkParameterStatements(t, []*string{new("2027-01-05 12:30:00+00")}, map[string]string{
		"SELECT id FROM logs ORDER BY " + key:                                            "1243",
		"SELECT id FROM (SELECT id, " + key + " AS k FROM logs ORDER BY k DESC LIMIT 2)": "34",
		"SELECT DISTINCT " + key + " FROM logs WHERE id IN (1, 4) ORDER BY ALL":          "2027-01-05T11:00:00Z" + parameter,
		"SELECT list(id ORDER BY " + key + "), arg_min(id, " + key + ") FROM logs":       "12431",
		"SELECT row_number() OVER (ORDER BY " + key + ") FROM logs ORDER BY id":          "1243",
		"SELECT min(" + key + "), max(" + key + ") FROM logs WHERE id != 3":              "2027-01-05T11:00:00Z" + parameter,
		"SELECT quantile_disc(" + key + ", 0.75), median(" + key + ") FROM logs":         parameter + "2027-01-05T12:15:00Z",
		"SELECT DISTINCT max(if(id = 3, NULL, " + key + ")) OVER () FROM logs":           parameter,
		"SELECT greatest(" + key + ", started) FROM logs WHERE id IN (1, 4) ORDER BY id": "2027-01-05T11:00:00Z" + parameter,
	})
}

func TestTimeParameterOutsideTheRangeIsABound(t *testing.T) {
	t.Parallel()
	checkParameterStatements(t, []*string{new("9999-12-31 23:00:00-05")}, map[string]string{
		"SELECT id FROM logs WHERE ended < $1 AND _time < $1 ORDER BY id": "123",
		"SELECT id FROM logs WHERE payload ->> 0 < $1 ORDER BY id":        "123",
		"SELECT id FROM logs WHERE expires < $1::TEXT AND id = 1":         "1",
		"SELECT max(_time) AS t, count(*) FROM logs HAVING t < $1":        "1970-01-01T00:00:01Z4",
	})
}

func TestChoiceOfStoredAndComputedTimesComparesAsTime(t *testing.T) {
	t.Parallel()
	const end = "coalesce(ended, started + INTERVAL 1 HOUR)"
	checkParameterStatements(t, nil, map[string]string{
		"SELECT id FROM logs WHERE " + end + " > '2027-01-05T11:30:00Z' ORDER BY id":                                              "23",
		"SELECT id FROM logs WHERE " + end + " > started + INTERVAL 90 MINUTE ORDER BY id":                                        "23",
		"SELECT id FROM (SELECT id, started, " + end + " AS k FROM logs LIMIT 9) WHERE k = started + INTERVAL 1 HOUR ORDER BY id": "14",
	})
}

func TestChoiceOfStoredAndComputedTimesSortsAsTime(t *testing.T) {
	t.Parallel()
	const end = "coalesce(ended, started + INTERVAL 90 MINUTE)"
	checkParameterStatements(t, nil, map[string]string{
		"SELECT id FROM logs ORDER BY " + end:                                                                       "1423",
		"SELECT id FROM logs ORDER BY if(id < 4, ended, started + INTERVAL 90 MINUTE) DESC":                         "3241",
		"SELECT id FROM (SELECT id, " + end + " AS k FROM logs LIMIT 9) ORDER BY k":                                 "1423",
		"SELECT min(id) FROM logs GROUP BY " + end + " ORDER BY " + end:                                             "1423",
		"SELECT list(id ORDER BY " + end + "), arg_max(id, " + end + "), max(" + end + ") FROM logs":                "142332027-01-05T13:00:00Z",
		"SELECT rank() OVER (ORDER BY " + end + ") FROM logs ORDER BY id":                                           "1342",
		"SELECT DISTINCT hour(max(" + end + ") OVER ()) FROM logs":                                                  "13",
		"SELECT minute(median(" + end + ")), minute(quantile_disc(" + end + ", 0.5)) FROM logs":                     "4530",
		"SELECT max(coalesce(expires, started + INTERVAL 1 HOUR)) > now(), max(coalesce(absent, id + 1)) FROM logs": "true5",
	})
}

func TestChoiceWithArithmeticComparesWithOtherStringsAsText(t *testing.T) {
	t.Parallel()
	statements := map[string]string{}
	for _, predicate := range []string{
		"coalesce(ended, id + 1) < 'dev'", "coalesce(ended, id - length(started)) >= '2027-01'", "coalesce(ended, id + 1) != coalesce(payload, id * 2) AND id < 4",
	} {
		statements["SELECT id FROM logs WHERE "+predicate+" ORDER BY id"] = "123"
	}
	checkParameterStatements(t, nil, statements)
}

func TestTimeParameterAsTextComparesWithUnknownLayouts(t *testing.T) {
	t.Parallel()
	checkParameterStatements(t, []*string{new("2027-01-05T12:00:00+02:00")}, map[string]string{
		"SELECT id FROM logs WHERE zoned > coalesce(absent, $1::TEXT) ORDER BY id": "34",
		"SELECT id FROM logs ORDER BY if(id = 4, $1::TEXT, zoned)":                 "1243",
	})
}

func TestComputedDefaultOfLagComparesWithTimeParameter(t *testing.T) {
	t.Parallel()
	const previous = "lag(coalesce(ended, $1), 1, started + INTERVAL 2 HOUR) OVER (ORDER BY id)"
	checkParameterStatements(t, []*string{new("2027-01-05 12:00:00+00")}, map[string]string{
		"SELECT id FROM logs QUALIFY " + previous + " <= $1 ORDER BY id": "123",
		"SELECT id FROM logs QUALIFY " + previous + " = $1 ORDER BY id":  "13",
		"SELECT id FROM logs ORDER BY " + previous + ", id":              "2134",
	})
}
