// Package knownbugs reports the results of tests that are expected to fail. Each shows a row of docs/known-issues.md, is named
// TestKnownBug..., and lives in the suite whose harness it needs.
package knownbugs

import (
	"flag"
	"fmt"
	"testing"
)

var controlFlag = flag.Bool("knownbugs.control", false, "leave out the trigger of each known bug, and fail if the bug shows")

// IsControl reports whether the test must leave out the trigger of its bug.
func IsControl() bool { return *controlFlag }

// ReportResult logs whether the bug showed, in a line that .ci/run collects. Some bugs do not show in every run, so neither
// result fails the test, except a bug that shows without its trigger.
func ReportResult(t testing.TB, hasBug bool, format string, arguments ...any) {
	t.Helper()
	summary := fmt.Sprintf(format, arguments...)
	switch {
	case hasBug && IsControl():
		t.Errorf("the bug shows without its trigger: %s", summary)
	case hasBug:
		t.Logf("expected failure: %s: %s", t.Name(), summary)
	case !IsControl():
		t.Logf("unexpected pass: %s: %s", t.Name(), summary)
	}
}
