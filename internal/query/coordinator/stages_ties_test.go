package coordinator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestEqualTimesKeepTheirOrderThroughStages(t *testing.T) {
	t.Parallel()
	var events []batch.Event
	for _, state := range []string{"b", "c", "a"} {
		events = append(events, batch.Event{Time: 1e9, Fields: map[string]any{"job": "j", "state": state, "tags": batch.Array(`[1,2]`)}})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	cluster, punctuation := coordinatortest.NewCluster(storage, 1, defaultConfig), strings.NewReplacer("[", "", "]", "", `"`, "", ",", "")
	const latest = "(SELECT * FROM logs ORDER BY _time DESC LIMIT 9)"
	for sql, expected := range map[string]string{
		"SELECT state FROM " + latest + " ORDER BY _time":                                                                 "bca",
		"SELECT state FROM " + latest + " ORDER BY _time DESC":                                                            "acb",
		"SELECT state FROM (SELECT * FROM " + latest + " ORDER BY _time LIMIT 2) ORDER BY job, _time DESC":                "cb",
		"SELECT state FROM (SELECT state, _time FROM logs UNION ALL SELECT upper(state), _time FROM logs) ORDER BY _time": "bcaBCA",
		"SELECT l.state FROM logs l JOIN (SELECT 'j' AS job) p USING (job) ORDER BY l._time":                              "bca",
		"SELECT l.state FROM (SELECT 'j' AS job) p JOIN logs l USING (job) ORDER BY l._time":                              "bca",
		"SELECT l.state, r.state FROM " + latest + " l JOIN logs r USING (job) ORDER BY l._time, r._time LIMIT 4":         "bbbcbacb",
		"SELECT state, tag FROM logs, unnest(tags) AS tag ORDER BY _time":                                                 "b1b2c1c2a1a2",
		"SELECT state, unnest(tags) FROM logs ORDER BY _time DESC":                                                        "a1a2c1c2b1b2",
		"SELECT state, row_number() OVER (ORDER BY _time) FROM logs ORDER BY _time DESC":                                  "a3c2b1",
		"SELECT state, row_number() OVER (ORDER BY _time) FROM " + latest + " ORDER BY _time":                             "b1c2a3",
		"SELECT DISTINCT ON (job) state FROM logs ORDER BY job, _time DESC":                                               "a",
		"SELECT DISTINCT ON (job) state FROM logs ORDER BY job DESC, _time":                                               "b",
		"SELECT state, tag FROM " + latest + ", unnest(tags) AS tag ORDER BY _time":                                       "b1b2c1c2a1a2",
		"SELECT state, unnest(tags) FROM " + latest + " ORDER BY _time":                                                   "b1b2c1c2a1a2",
		"SELECT state, x, y FROM " + latest + ", unnest(tags) AS x, unnest(tags) AS y ORDER BY _time LIMIT 5":             "b11b12b21b22c11",
		"SELECT state, tag FROM (SELECT *, unnest(tags) AS tag FROM " + latest + ") ORDER BY _time":                       "b1b2c1c2a1a2",
		"SELECT state, unnest(tags), row_number() OVER (ORDER BY _time) FROM logs ORDER BY _time DESC":                    "a13a23c12c22b11b21",
		"SELECT state FROM (" + latest + " UNION ALL (SELECT * FROM logs ORDER BY _time LIMIT 2)) ORDER BY _time":         "bcabc",
		"SELECT arg_min(state, _time), arg_max(state, _time), max_by(state, _time) FILTER (state > 'a') FROM logs":        "bac",
		"SELECT arg_min(state, _time), arg_max(nullif(state, 'a'), _time) FROM logs GROUP BY job":                         "bc",
		"SELECT arg_min(state, _time), arg_max(state, _time), string_agg(state, '') FROM " + latest:                       "baacb",
		"SELECT arg_min(state, _time), arg_max(state, _time), string_agg(state, '') FROM logs, unnest(tags)":              "babbccaa",
		"SELECT string_agg(state, '' ORDER BY _time) FROM " + latest:                                                      "bca",
		"SELECT string_agg(state, '') FROM (SELECT * FROM " + latest + " ORDER BY _time)":                                 "bca",
	} {
		assert.Equal(t, expected, punctuation.Replace(string(runQuery(t, cluster, newRequest(sql)).Result.Rows)), sql)
	}
	const earliest = "(SELECT * FROM logs ORDER BY _time LIMIT 9)"
	for _, union := range []string{latest + " UNION ALL " + earliest, earliest + " UNION ALL " + latest, latest + " UNION ALL SELECT * FROM logs"} {
		for outputs, expected := range map[string]string{
			"arg_min(state, _time), arg_max(state, _time)":                                                                       "ba",
			"string_agg(state, '' ORDER BY _time), string_agg(state, '' ORDER BY _time DESC)":                                    "bcabcaacbacb",
			"DISTINCT first_value(state) OVER (ORDER BY _time), first_value(state) OVER (ORDER BY _time DESC), count(*) OVER ()": "ba6",
			"length(string_agg(state, '')), arg_min(state, _time)":                                                               "6b",
		} {
			sql := "SELECT " + outputs + " FROM (" + union + ")"
			assert.Equal(t, expected, punctuation.Replace(string(runQuery(t, cluster, newRequest(sql)).Result.Rows)), sql)
		}
	}
	const union = "(" + latest + " UNION ALL " + earliest + ")"
	for _, source := range []string{
		"SELECT * FROM (SELECT * FROM " + union + " LIMIT 20) LIMIT 19", "SELECT state, _time FROM " + union + ", (SELECT 1 AS one) LIMIT 20",
		"SELECT state, _time FROM (SELECT 1 AS one), " + union + " LIMIT 20", "SELECT state, _time, count(*) OVER () FROM " + union,
		"SELECT * FROM " + union + " ORDER BY state LIMIT 20", "(SELECT * FROM logs ORDER BY state LIMIT 9) UNION ALL " + latest,
	} {
		for outputs, expected := range map[string]string{
			"arg_min(state, _time), arg_max(state, _time), string_agg(state, '' ORDER BY _time DESC) FROM <source>": "baacbacb",
			"state FROM <source> ORDER BY _time":                                   "bcabca",
			"state FROM <source> ORDER BY row_number() OVER (ORDER BY _time DESC)": "acbacb",
		} {
			sql := "SELECT " + strings.Replace(outputs, "<source>", "("+source+")", 1)
			assert.Equal(t, expected, punctuation.Replace(string(runQuery(t, cluster, newRequest(sql)).Result.Rows)), sql)
		}
	}
	inherited := runQuery(t, cluster, newRequest("SELECT state FROM (SELECT * FROM logs ORDER BY _time, state)"))
	assert.Equal(t, "abc", punctuation.Replace(string(inherited.Result.Rows)))
	for selection, expected := range map[string]string{
		"LIMIT 9": "bcabca", "LIMIT 2": "ca", "LIMIT 3 OFFSET 1": "bcb", "OFFSET 1": "bcbca", "WHERE state != 'c' LIMIT 3": "bab", "LIMIT 0": "",
	} {
		source := "(SELECT * FROM (" + latest + " UNION ALL " + earliest + ") " + selection + ")"
		for _, sql := range []string{
			"SELECT coalesce(string_agg(state, '' ORDER BY _time), '') FROM " + source, "SELECT state FROM " + source + " ORDER BY _time",
			"SELECT coalesce(reverse(string_agg(state, '' ORDER BY _time DESC)), '') FROM " + source,
			"SELECT state FROM " + source + " ORDER BY row_number() OVER (ORDER BY _time)",
		} {
			assert.Equal(t, expected, punctuation.Replace(string(runQuery(t, cluster, newRequest(sql)).Result.Rows)), sql)
		}
	}
	nested := "SELECT string_agg(state, '' ORDER BY _time DESC) FILTER (source = 2) FROM ((SELECT state, _time, 1 AS source FROM (" + earliest + " UNION ALL " + latest +
		") LIMIT 9) UNION ALL SELECT state, _time, 2 FROM " + latest + " LIMIT 9)"
	assert.Equal(t, "acb", punctuation.Replace(string(runQuery(t, cluster, newRequest(nested)).Result.Rows)))
	request := newRequest("SELECT state FROM " + latest + " ORDER BY _time LIMIT 1")
	for _, expected := range []string{"b", "c", "a"} {
		page := runQuery(t, cluster, request).Result
		assert.Equal(t, expected, punctuation.Replace(string(page.Rows)))
		request.Query.Cursor = page.NextCursor
	}
}
