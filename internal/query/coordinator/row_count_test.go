package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

func newWindowRequest(sql string, start time.Duration) *queryclient.Request {
	request := newRequest(sql)
	request.Query.Start = new(int64(start))
	return request
}

func TestCountOverManyFilesOpensOnlyThoseThatTheRangeCuts(t *testing.T) {
	storage, files := createStorage(t, tinyFile, tinyFile, tinyFile)
	for range 1000 {
		storage.AddFile(logs, files[1])
	}
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for sql, test := range map[string]struct {
		expected     string
		scannedCount int64
	}{
		"SELECT count(*), count(*) + 1 FROM logs":                     {"[[100200,100201]]", 2},
		"SELECT count(*) FROM logs WHERE _time > '1970-01-01'":        {"[[100200]]", 2},
		"SELECT count(*) FROM logs WHERE sequence < 150":              {"[[50100]]", 1003},
		"SELECT count(*) FILTER (WHERE sequence < 150) FROM logs":     {"[[50100]]", 1003},
		"SELECT count(absent) FROM logs":                              {"[[0]]", 1003},
		"SELECT count(*) FROM logs GROUP BY sequence < 60 ORDER BY 1": {"[[10],[100190]]", 1003},
	} {
		request := newWindowRequest(sql, 5*time.Second)
		request.Query.End, request.NoCache = new(int64(25*time.Second)), true
		response := runQuery(t, cluster, request)
		require.JSONEq(t, test.expected, string(response.Result.Rows), sql)
		require.Equal(t, test.scannedCount, response.Stats.FilesScanned, sql)
	}
	response := runQuery(t, cluster, newRequest("SELECT count(*) FROM logs"))
	require.JSONEq(t, "[[100300]]", string(response.Result.Rows))
	require.Zero(t, response.Stats.FilesScanned)
}

func TestCountOverManyFilesOpensThoseWithHiddenRows(t *testing.T) {
	storage, files := createStorage(t, tinyFile)
	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE sequence < 30"})
	require.NoError(t, err)
	locations, err := storage.Store.Put(t.Context(), "packs/predicate", predicate)
	require.NoError(t, err)
	for range 1000 {
		storage.AddFile(logs, files[0])
	}
	files[0].Deletions = &catalogclient.Deletions{{Object: "packs/predicate", Locations: locations, Size: int64(len(predicate)), Checksum: crc32c.Checksum(predicate)}}
	storage.AddFile(logs, files[0])
	request := newRequest("SELECT count(*) FROM logs")
	request.NoCache = true
	response := runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig), request)
	require.JSONEq(t, "[[100170]]", string(response.Result.Rows))
	require.EqualValues(t, 1, response.Stats.FilesScanned)
}

func BenchmarkCountOfAMonth(b *testing.B) {
	storage, files := createStorage(b, tinyFile)
	for range 290_000 - 1 {
		storage.AddFile(logs, files[0])
	}
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	request := newRequest("SELECT count(*) FROM logs")
	request.NoCache = true
	for b.Loop() {
		require.JSONEq(b, "[[29000000]]", string(runQuery(b, cluster, request).Result.Rows))
	}
}
