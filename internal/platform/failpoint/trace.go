//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
)

// Trace appends a line to the file NAME.trace in ZORVANE_FAILPOINT_DIRECTORY, which all nodes share. A line that cannot be
// written is dropped.
func Trace(name, format string, arguments ...any) {
	path := filepath.Join(os.Getenv("ZORVANE_FAILPOINT_DIRECTORY"), name+".trace")
	if file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		_, _ = fmt.Fprintf(file, format+"\n", arguments...)
		_ = file.Close()
	}
}
