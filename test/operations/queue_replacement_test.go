package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
)

func TestOldQueueDiskRejoinsAfterTheTombstonesAreGone(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	a.sendEvents(5)
	d.startNodes("queue-3")
	oldDisk := d.copyDisks([]string{"queue-0"})
	d.drainQueueNode("queue-0")
	require.NoError(t, d.admin.SetNodeDraining(t.Context(), "queue-0", false))
	for _, name := range []string{"queue-1", "queue-2"} {
		d.replaceDisks([]string{name}, "")
		d.startNodes(name)
	}
	d.replaceDisks([]string{"queue-0"}, oldDisk)
	d.startNodes("queue-0")
	a.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
}

func TestReplacedQueueProcessIsFenced(t *testing.T) {
	t.Parallel()
	const name = "queue-0"
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	a.sendEvents(5)
	old, oldURL := d.processes[name], d.getURL(name)
	require.NoError(t, old.Process.Signal(syscall.SIGSTOP))
	d.processes["replaced"] = old
	delete(d.ports, name)
	d.directory = filepath.Join(d.directory, "replacement")
	require.NoError(t, os.Mkdir(d.directory, 0o700))
	d.startNodes(name)
	a.sendEvents(5)

	time.Sleep(metastore.SessionTTL + time.Second) // The old process registers again only after its lease has expired.
	require.NoError(t, old.Process.Signal(syscall.SIGCONT))
	waitUntil(t, "the old process reports its replacement", func(ctx context.Context) error {
		if err := node.CheckReady(ctx, d.rpc, oldURL); err == nil || !strings.Contains(err.Error(), d.getURL(name)) {
			return fmt.Errorf("its readiness is %w", err)
		}
		return nil
	})
	// The replacement is now part of every majority.
	d.killNodes("queue-1")
	a.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
}
