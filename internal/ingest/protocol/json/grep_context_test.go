package json_test

import (
	"testing"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

func TestContextLineOfGrepHasItsOwnTime(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"a.log-2027-01-08 16:39:19 recovered", "my-app.log.1-12-2027-01-08T16:39:19Z recovered", "12-2027-01-08 16:39:19 recovered",
		"out.txt-[2027-01-08 16:39:19] INFO recovered", "/var/log/syslog-Jan  8 16:39:19 host cron: done", "app-2027-01-01.log-2027-01-08 16:39:19 up",
	} {
		checkTimes(t, eventtime.Settings{}, line, exampleTime)
	}
	for _, line := range []string{"/backups/db-2027-01-08T16:39:19 saved", "a.log-2027-01-08T16:39:19.gz deleted", "a.log-2037-01-08 16:39:19 INFO", "a.log-", "a.log-["} {
		checkTimes(t, eventtime.Settings{}, line, untimed)
	}
}
