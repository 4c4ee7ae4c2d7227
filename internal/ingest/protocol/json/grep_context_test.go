package json_test

import (
	"testing"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

func TestDatedNameIsNotReadAsAContextLineOfGrep(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"catalog-2026-03-01T02:00:00 restored", "mysql-binlog-20260301-020000 uploaded", "app.log-2026-03-01T02:00:00 deleted", "db-2026-03-01T02:00:00 ERROR checksum",
		"/backups/db-2027-01-08T16:39:19 saved", "a.log-2027-01-08T16:39:19.gz deleted", "a.log-2037-01-08 16:39:19 INFO", "a.log-", "a.log-[",
	} {
		checkTimes(t, eventtime.Settings{}, line, untimed)
	}
}

func TestContextLineOfGrepNeverGetsTheTimeOfAnotherLine(t *testing.T) {
	t.Parallel()
	const matchTime = "2027-01-08T10:00:00Z"
	for _, lines := range []string{
		"a.log:2027-01-08 10:00:00 ERROR failed\na.log-2027-01-08 16:39:19 INFO recovered",
		"logs/my-app.log:7:2027-01-08T10:00:00Z ERROR failed\nlogs/my-app.log-8-2027-01-08T16:39:19Z INFO recovered",
		"a.log:[2027-01-08 10:00:00] failed\na.log-[2027-01-08 16:39:19] recovered",
	} {
		checkTimes(t, eventtime.Settings{}, lines, matchTime, exampleTime)
	}
	// Before a match in its file, a context line cannot be told from a line about a dated name.
	checkTimes(t, eventtime.Settings{}, "a.log:2027-01-08 10:00:00 ERROR failed\nb.log-2027-01-08 16:39:19 INFO up", matchTime, untimed)
}

func TestDatedNameOutsideGrepOutputContinuesItsEntry(t *testing.T) {
	t.Parallel()
	const headerTime = "2027-01-08T10:00:00Z"
	for _, header := range []string{"2027-01-08 10:00:00 started", "2027-01-08T10:00:00Z started", "[2027-01-08T10:00:00Z] started", "time=2027-01-08T10:00:00Z msg=started"} {
		checkTimes(t, eventtime.Settings{}, header+"\nbackup-2027-01-01T10:00:00 done\nuploaded", headerTime, headerTime, headerTime)
	}
	// The name of a searched file may start with a date.
	checkTimes(t, eventtime.Settings{}, "2027-01-08.log:2027-01-08 10:00:00 ERROR failed\n2027-01-08.log-2027-01-08 16:39:19 INFO up", headerTime, exampleTime)
}
