package coordinator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestFieldThatNoScannedEventHasIsNamed(t *testing.T) {
	storage, _ := createStorage(t, tinyFile, largeFile)
	storage.Commit(t, logs, []batch.Event{{Fields: map[string]any{"rare": true}}})
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	const prefix = "no scanned event of logs has the field "
	for sql, expected := range map[string][]string{
		"SELECT count(*) FROM logs WHERE servcie = 'x'":                 {prefix + `"servcie"`},
		`SELECT * FROM logs WHERE service = "cart"`:                     {prefix + `"cart"; a string is written in single quotes`},
		"SELECT Service, avg(latency) FROM logs GROUP BY 1":             {prefix + `"Service"`, prefix + `"latency"`},
		"SELECT count(rare) FROM logs WHERE service = 'x'":              nil,
		"SELECT duration + 1 AS d FROM logs WHERE d > 2000 ORDER BY -d": nil,
		"SELECT * FROM logs WHERE search('servcie:x')":                  {prefix + `"servcie", except perhaps inside a line or an array`},
		"DESCRIBE logs ORDER BY count":                                  nil,
		"SELECT count(*) FROM spans WHERE service = 'x'":                nil,
	} {
		for _, source := range []string{"files", "result cache"} {
			require.ElementsMatch(t, expected, runQuery(t, cluster, newRequest(sql)).Result.Warnings, "%s from %s", sql, source)
		}
	}
}

func TestSearchWithoutMatchesSuggestsSubstrings(t *testing.T) {
	storage, _ := createStorage(t, tinyFile, largeFile)
	storage.Commit(t, logs, []batch.Event{{Fields: map[string]any{"message": "killed mypod_default_x (exit:137)", "app": "cart-api", "code": int64(7)}}})
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	countMatches := func(search string) (rows string, warnings []string) {
		result := runQuery(t, cluster, newRequest("SELECT count(*) FROM logs WHERE search('"+search+"')")).Result
		return string(result.Rows), result.Warnings
	}
	for search, suggestion := range map[string]string{
		`pod_default`: `*pod_default*; to find a field, write pod_default:*`, `message:mypod`: `message:*mypod*`, `app=cart`: `app=*cart*`, `"default_x (exit:13"`: `*default_x*\(exit\:13*`,
		`message:"killed my*"`: `message:*killed*my*`,
		`mypod -healthy`:       `*mypod*`,
	} {
		for _, source := range []string{"files", "result cache"} {
			rows, warnings := countMatches(search)
			require.Equal(t, "[[0]]", rows, search)
			require.Equal(t, []string{"search: a term matches only whole words and names; to match a part of one, write " + suggestion}, warnings, source)
		}
		substringTerm, _, _ := strings.Cut(suggestion, "; ")
		rows, warnings := countMatches(substringTerm)
		require.Equal(t, "[[1]]", rows, suggestion)
		require.Empty(t, warnings, suggestion)
	}
	for _, search := range []string{`mypod_default_x`, `*absent*`, `code:8`, `app:=cart`, `app:* -killed`, `app:10.0.0.0/8`} {
		_, warnings := countMatches(search)
		require.Empty(t, warnings, search)
	}
}

func TestSearchForANameSuggestsAFieldTerm(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	storage.Commit(t, logs, []batch.Event{{Fields: map[string]any{"exitCode": int64(1), "$match.n": int64(1), "sku_a": int64(2)}}})
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	for _, name := range []string{"exitCode", "$match", "sku_a"} {
		result := runQuery(t, cluster, newRequest("SELECT count(*) FROM logs WHERE search('"+name+"')")).Result
		require.Len(t, result.Warnings, 1, name)
		require.Contains(t, result.Warnings[0], "to find a field, write "+name+":*")
		require.Equal(t, "[[1]]", string(runQuery(t, cluster, newRequest("SELECT count(*) FROM logs WHERE search('"+name+":*')")).Result.Rows), name)
	}
}

func TestFieldThatAnAliasHidesInWhereIsNamed(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	for _, sql := range []string{
		"SELECT service AS duration FROM logs WHERE duration > 3",
		"SELECT count(*) FROM (SELECT service AS duration FROM logs WHERE duration > 3)",
		"SELECT service AS duration, sum(duration) FROM (SELECT * FROM logs) WHERE duration > 3 GROUP BY 1",
	} {
		warnings := runQuery(t, cluster, newRequest(sql)).Result.Warnings
		require.Len(t, warnings, 1, sql)
		require.Contains(t, warnings[0], `"duration" means the alias`)
	}
	require.Empty(t, runQuery(t, cluster, newRequest("SELECT service AS duration FROM logs WHERE logs.duration > 3")).Result.Warnings)
}
