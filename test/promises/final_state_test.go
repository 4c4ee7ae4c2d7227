package promises

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkFinalState checks that the acknowledged requests become visible by themselves, and then that tail, export
// and the stored files hold the same events as a query.
func (w *workload) checkFinalState(t *testing.T) {
	start := time.Now()
	for _, s := range w.streams {
		for !w.isComplete(s) && time.Since(start) < *settleTimeoutFlag {
			time.Sleep(time.Second)
		}
		assert.True(t, w.isComplete(s), "tenant %s lacks acknowledged events %s after the load", s.id, time.Since(start))
	}
	if *timingFlag && *urlsFlag == "" {
		assert.Less(t, time.Since(start), 30*time.Second, "freshness after the last fault")
	}
	for _, s := range w.streams {
		waitUntil(t, "the tail reaches its end", func() bool { return w.pollTail(s) })
	}
	compactionStart := w.getElapsed()
	w.cluster.forceCompaction(t)
	for _, s := range w.streams {
		final := &read{CompleteUntil: compactionStart}
		waitUntil(t, "the final query succeeds", func() bool { return w.recordQuery(s, final, object{"no_cache": true}) })
		assert.Equal(t, final.RowCount, s.listFiles(t, s.table).sumRows(), "rows in the file listing of %s", s.id)
		if s.isHeavy {
			continue
		}
		w.checkTail(t, s, final)

		exported := map[[2]int]int{}
		for line := range bytes.Lines(requireStatus(t, http.StatusOK, s.postJSON("/v1/export", object{"table": s.table})).body) {
			event := decodeJSON[struct{ Request, Item int }](t, line)
			exported[[2]int{event.Request, event.Item}]++
		}
		w.compareEvents("export", s, final, exported)

		if w.cluster.directory != "" && hasDuckDB() {
			stored := map[[2]int]int{}
			for _, row := range runDuckDB(t, "SELECT request, item FROM "+s.extractFiles(t, s.table)) {
				var event [2]int
				_, err := fmt.Sscan(fmt.Sprint(row[0], " ", row[1]), &event[0], &event[1])
				require.NoError(t, err)
				stored[event]++
			}
			w.compareEvents("stored files", s, final, stored)
		}
	}
	counts := w.summarize()
	for _, name := range []string{"status_200", "status_400", "status_429", "queries", "listings"} {
		assert.Positive(t, counts[name], "the history has no %s", name)
	}
}

// isComplete reports whether a query returns every acknowledged request of the stream.
func (w *workload) isComplete(s *stream) bool {
	record := &read{}
	if !w.recordQuery(s, record, object{}) {
		return false
	}
	for number, request := range w.Requests[s.id] {
		if minimum, _ := request.getCopyBounds(record.End); record.getCopies(number) < minimum {
			return false
		}
	}
	return true
}

// checkTail allows the tail to lack only unacknowledged copies, which may have become visible after its last call.
func (w *workload) checkTail(t *testing.T, s *stream, final *read) {
	if s.tailCopies == nil {
		t.Logf("the tail position of %s expired, so its tail is not checked", s.id)
		return
	}
	for number, request := range w.Requests[s.id] {
		minimum, _ := request.getCopyBounds(final.End)
		for item := range request.EventCount {
			if copies := s.tailCopies[[2]int{number, item}]; copies < minimum || copies > final.getCopies(number) {
				w.addViolation("tail of %s has %d copies of event %d of request %d, expected %d to %d", s.id, copies, item, number, minimum, final.getCopies(number))
				break
			}
		}
	}
}

// compareEvents checks that actual, the copies by request number and item, equals the final query's result.
func (w *workload) compareEvents(source string, s *stream, final *read, actual map[[2]int]int) {
	for number, request := range w.Requests[s.id] {
		for item := range request.EventCount {
			event := [2]int{number, item}
			if actual[event] != final.getCopies(number) {
				w.addViolation("%s of %s: %d copies of event %v, expected %d", source, s.id, actual[event], event, final.getCopies(number))
			}
			delete(actual, event)
		}
	}
	if len(actual) > 0 {
		w.addViolation("%s of %s: %d events that were never sent", source, s.id, len(actual))
	}
}

// reportHistory ends the clients and checks the history, also after the test has failed early.
func (w *workload) reportHistory(t *testing.T) {
	w.clients.Wait()
	t.Logf("seed %d, %s: %v", *seedFlag, w.getElapsed().Round(time.Second), w.summarize())
	if *historyFlag != "" {
		assert.NoError(t, os.WriteFile(*historyFlag, []byte(encodeJSON(&w.history)), 0o600))
	}
	if violations := w.findViolations(); len(violations) > 0 {
		t.Errorf("%d violations:\n%s", len(violations), strings.Join(violations[:min(len(violations), 20)], "\n"))
	}
	if t.Failed() {
		t.Logf("faults:\n%s", strings.Join(w.Faults, "\n"))
	}
}

// extractFiles copies each listed byte range from the object stores' disks to a file, and returns a DuckDB
// table expression over these files.
func (n *tenant) extractFiles(t *testing.T, table string) string {
	outputDirectory := t.TempDir()
	for index, file := range n.listFiles(t, table).Files {
		var contents []byte
		for _, store := range n.cluster.listNodes("object-store") {
			if stored, err := os.ReadFile(filepath.Join(store.DataDirectory, "objects", "zorvane", file.Object)); err == nil {
				contents = stored
			}
		}
		require.LessOrEqual(t, file.Offset+file.Size, len(contents), "size of the listed object %s", file.Object)
		path := filepath.Join(outputDirectory, fmt.Sprint(index, ".parquet"))
		require.NoError(t, os.WriteFile(path, contents[file.Offset:][:file.Size], 0o600))
	}
	return fmt.Sprintf("read_parquet('%s/*.parquet', union_by_name = true)", outputDirectory)
}

// hasDuckDB is always true in CI, so that a missing program fails the test.
func hasDuckDB() bool {
	_, err := exec.LookPath("duckdb")
	return err == nil || os.Getenv("CI") == "true"
}

func skipWithoutDuckDB(t *testing.T) {
	if !hasDuckDB() {
		t.Skip("duckdb is not on PATH")
	}
}

// runDuckDB returns the rows of a query, optionally on the database file at databasePath.
func runDuckDB(t *testing.T, sql string, databasePath ...string) (rows [][]any) {
	t.Helper()
	command := exec.Command("duckdb", append([]string{"-list", "-noheader"}, databasePath...)...)
	command.Stdin = strings.NewReader("SELECT json_array(*COLUMNS(*)) FROM (" + sql + ");")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", sql, output)
	for line := range bytes.Lines(output) {
		rows = append(rows, decodeJSON[[]any](t, line))
	}
	return rows
}
