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
