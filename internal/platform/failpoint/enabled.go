//go:build failpoints

package failpoint

import (
	"log/slog"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// Enabled reports whether the binary was built with the failpoints tag.
const Enabled = true

var actions sync.Map // name -> action

func init() {
	for name, action := range parsePairs(os.Getenv("ZORVANE_FAILPOINTS")) {
		Set(name, action)
	}
}

func parsePairs(text string) map[string]string {
	pairs := map[string]string{}
	for pair := range strings.SplitSeq(text, ",") {
		name, action, _ := strings.Cut(pair, "=")
		pairs[name] = action
	}
	return pairs
}

// Set assigns the action of a failpoint. The empty action clears it.
func Set(name, action string) { actions.Store(name, action) }

// Get returns the action of a failpoint, or the empty string.
func Get(name string) string {
	stored, _ := actions.Load(name)
	action, _ := stored.(string)
	return action
}

// IsSet reports whether the failpoint has an action.
func IsSet(name string) bool { return Get(name) != "" }

// Hit performs the action of the failpoint.
func Hit(name string) error {
	stored := Get(name)
	action, isOnce := strings.CutPrefix(stored, "once:")
	if action == "" || isOnce && !actions.CompareAndSwap(name, stored, "") {
		return nil
	}
	slog.Warn("failpoint hit", "name", name, "action", action)
	switch verb, argument, _ := strings.Cut(action, ":"); verb {
	case "exit":
		return syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case "stop":
		return stopProcess()
	case "sleep":
		duration, err := time.ParseDuration(argument)
		time.Sleep(duration)
		return err
	default:
		return apierror.New(apierror.Unavailable, "failpoint", "failpoint %s injected an error", name)
	}
}
