package writer

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// recoverAsError sets err to the value of a panic. Each step that reads one record defers it, so that the record is quarantined
// instead of crashing every writer that takes its partition.
func recoverAsError(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("processing a record panicked", "panic", cause, "stack", string(debug.Stack()))
		*err = fmt.Errorf("panic while processing the record: %v", cause)
	}
}
