package server

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
)

const (
	// crashCountName is a file in etcd's directory with the number of panics since the member last served.
	crashCountName = "crash-count"
	// maxCrashCount is the number of such panics at which the disk counts as damaged.
	maxCrashCount = 3
)

// recordCrashes makes the runtime copy a fatal panic to path, and reports whether the previous process left one there.
// Some corruption of a database shows only as a panic, and would otherwise recur at every start.
func recordCrashes(path string) (hasCrashed bool, err error) {
	if previous, err := os.Stat(path); err == nil {
		hasCrashed = previous.Size() > 0
	}
	file, err := os.Create(path)
	if err != nil {
		return false, err
	}
	return hasCrashed, errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}

// incrementCrashCount counts a panic of the previous process and returns the new count.
func (d disk) incrementCrashCount() (int, error) {
	path := filepath.Join(d.directory, crashCountName)
	text, _ := os.ReadFile(path) // A missing or malformed file counts as 0.
	count, _ := strconv.Atoi(string(text))
	count++
	return count, errors.Join(os.MkdirAll(d.directory, 0o700), os.WriteFile(path, []byte(strconv.Itoa(count)), 0o600))
}
