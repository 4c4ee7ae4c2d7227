package coordinator_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const mixedOrderWarning = "mixes numbers and other text"

func TestKeysetPagingOverMixedCodesGetsAWarning(t *testing.T) {
	t.Parallel()
	for _, digits := range []any{"9876543", int64(9876543)} {
		cluster := createMixedCluster(t, "12a4567", "5bc0de1", digits, "abcdef0")
		for _, sql := range []string{
			"SELECT x FROM logs WHERE x > '' ORDER BY x LIMIT 1",
			"SELECT x FROM logs WHERE x > '9876543' ORDER BY x LIMIT 1",
			"SELECT x FROM logs WHERE x > 'abcdef0' ORDER BY x LIMIT 1",
			"SELECT x AS code FROM logs WHERE '5bc0de1' > x ORDER BY code DESC LIMIT 1",
			"SELECT * FROM logs WHERE x > '5bc0de1' OR x = '5bc0de1' AND id > 2 ORDER BY x, id LIMIT 1",
			"SELECT DISTINCT x FROM logs WHERE x > '5bc0de1' ORDER BY 1 LIMIT 1",
			"SELECT x, count(*) FROM logs GROUP BY x HAVING x > '5bc0de1' ORDER BY x LIMIT 1",
			"SELECT lower(x || '') FROM logs WHERE lower(x || '') BETWEEN '1' AND 'b' ORDER BY 1",
			"SELECT x FROM (SELECT x FROM logs LIMIT 9) WHERE x > '5bc0de1' ORDER BY x LIMIT 1",
			"SELECT x FROM logs WHERE x > (SELECT x FROM logs WHERE id = 1) ORDER BY x LIMIT 1",
			"SELECT x FROM logs WHERE x > $1 ORDER BY x LIMIT 1",
		} {
			request := newRequest(sql)
			request.Query.Parameters = []*string{new("9876543")}
			for range 2 { // The second run uses cached results.
				warnings := runQuery(t, cluster, request).Result.Warnings
				require.Len(t, warnings, 1, sql)
				require.Contains(t, warnings[0], mixedOrderWarning, sql)
			}
		}
	}
}

func TestKeysetPagingWarningRequiresConflictingOrders(t *testing.T) {
	t.Parallel()
	const sql, spanID, digitSpanID = "SELECT x FROM logs WHERE x > '1' AND id < 3 ORDER BY x", "4bf92f3577b34da6", "9007199254740993"
	for _, contents := range [][]any{{"9", int64(10), "-"}, {"2026-12-31", "2027-01-08", "7"}, {spanID, digitSpanID}, {"5", digitSpanID}} {
		require.Empty(t, runQuery(t, createMixedCluster(t, contents...), newRequest(sql)).Result.Warnings, contents)
	}
	for _, contents := range [][]any{{spanID, "5"}, {spanID, "2 words"}, {spanID, spanID + spanID}} {
		require.Len(t, runQuery(t, createMixedCluster(t, contents...), newRequest(sql)).Result.Warnings, 1, contents)
	}
	cluster := createMixedCluster(t, "9", "-")
	for _, sql := range []string{
		"SELECT x FROM logs WHERE x > 1 ORDER BY x", "SELECT x FROM logs WHERE x != '1' ORDER BY x", "SELECT x FROM logs WHERE x > '1' ORDER BY id",
		"SELECT x FROM logs WHERE (x > 1 AND x::INT::TEXT > '1' OR id = 0) ORDER BY x::INT::TEXT", // The key fails in a row that WHERE rejects.
	} {
		require.Empty(t, runQuery(t, cluster, newRequest(sql)).Result.Warnings, sql)
	}
}

func TestRemedyOfTheKeysetPagingWarningReturnsEveryCode(t *testing.T) {
	t.Parallel()
	cluster := createMixedCluster(t, "10", "12a4567", "5bc0de1", int64(77), "9876543", "abcdef0")
	warnings := runQuery(t, cluster, newRequest("SELECT x FROM logs WHERE x > '' ORDER BY x")).Result.Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "sort and compare '#' || x, with '#' before the bound too")
	var returned []string
	for lastCode := ""; ; {
		result := runQuery(t, cluster, newRequest("SELECT x FROM logs WHERE '#' || x > '#"+lastCode+"' ORDER BY '#' || x LIMIT 1")).Result
		require.Empty(t, result.Warnings)
		var rows [][]any
		if require.NoError(t, json.Unmarshal(result.Rows, &rows)); len(rows) == 0 {
			break
		}
		lastCode = fmt.Sprint(rows[0][0])
		returned = append(returned, lastCode)
	}
	require.Equal(t, []string{"10", "12a4567", "5bc0de1", "77", "9876543", "abcdef0"}, returned)
}

func TestSearchBoundWithAUnitCountsThePlainNumbersThatItSkips(t *testing.T) {
	t.Parallel()
	storage := coordinatortest.NewStorage()
	for index, fields := range []map[string]any{
		{"latency": int64(250)}, {"latency": "300.5"}, {"message": "op=read latency=900"}, {"steps": batch.Array(`[{"latency":400}]`)},
		{"latency": "-", "latency_ms": int64(500)}, {"latency": "90ms"}, {"latency": "1.5s"},
	} {
		fields["id"] = int64(index + 1)
		storage.Commit(t, logs, []batch.Event{{Time: int64(index), Fields: fields}})
	}
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	const format = `search: "200ms" was not compared with %s in which latency is a number without a unit; to compare those, write the bound as a plain number in their unit`
	for sql, skipped := range map[string]string{
		"SELECT id FROM logs WHERE search('latency:>200ms')":                                   "4 events",
		"SELECT id FROM logs WHERE search('-latency:>200ms')":                                  "4 events",
		"SELECT id FROM logs WHERE search('latency:[200ms TO 2s]')":                            "4 events",
		"SELECT id FROM logs WHERE search('latency:>200ms id:1')":                              "1 event",
		"SELECT count_if(search('latency:>200ms')) FROM logs":                                  "4 events",
		"SELECT id FROM logs WHERE id IN (SELECT id FROM logs WHERE search('latency:>200ms'))": "4 events",
		"SELECT id FROM logs WHERE search('latency:>200ms id:>4')":                             "",
		"SELECT id FROM logs WHERE search('latency:>200ms') ORDER BY _time DESC LIMIT 1":       "",
		"SELECT id FROM logs WHERE search('latency_ms:>200ms')":                                "",
		"SELECT id FROM logs WHERE search('latency:>200')":                                     "",
	} {
		for range 2 { // The second run uses cached results.
			if warnings := runQuery(t, cluster, newRequest(sql)).Result.Warnings; skipped == "" {
				require.Empty(t, warnings, sql)
			} else {
				require.Equal(t, []string{fmt.Sprintf(format, skipped)}, warnings, sql)
			}
		}
	}
	require.JSONEq(t, "[[1],[2],[3],[4],[7]]", string(runQuery(t, cluster, newRequest("SELECT id FROM logs WHERE search('latency:>200') ORDER BY id")).Result.Rows))
}
