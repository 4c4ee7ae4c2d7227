package operations

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// sendMessages sends one request of eventCount events, whose messages come from generateMessage.
func (a *account) sendMessages(eventCount int, generateMessage func() string) {
	var body []byte
	for range eventCount {
		body = fmt.Appendf(body, "{\"message\": %q}\n", generateMessage())
	}
	_, err := a.client.Ingest(a.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
	require.NoError(a.t, err)
}

const backlogRequestCount, backlogRequestEventCount = 100, 1000

// startFullStore fills a store of diskMiB with uncompacted packs that backups name. Its compactor is down.
func startFullStore(t *testing.T, diskMiB int) (*smallDeployment, *account) {
	d := newSmallDeployment(t, nil, map[string]string{
		"MAX_DATA_BYTES": fmt.Sprint(128 << 20), "COMPACTION_INTERVAL": "1s", "MINUTE_TIER_INTERVAL": "4s", "HOUR_TIER_INTERVAL": "24h",
		"GARBAGE_GRACE_PERIOD": "1s", "SWEEP_INTERVAL": "1s", "BACKUP_INTERVAL": "4s", "BACKUP_COUNT": "50",
	})
	d.mountSmallDisk("object-store-0", diskMiB)
	d.startAllNodes()
	a := d.createAccountWithLimits("acme", map[string]any{"query_timeout": "3s"})
	d.killNodes("compactor-0")
	random := rand.New(rand.NewPCG(1, 1))
	for range backlogRequestCount {
		// Only compaction compresses octal digits well.
		a.sendMessages(backlogRequestEventCount, func() string {
			message := []byte{'x'}
			for range 533 {
				message = append(message, byte('0'+random.IntN(8)))
			}
			return string(message)
		})
	}
	time.Sleep(10 * time.Second) // The writer fills the store.
	return d, a
}

// Compacting the packs frees nothing until the backups that name them are pruned, which their count alone would do after 200 s.
func TestBackupsDoNotKeepTheStoreFull(t *testing.T) {
	d, a := startFullStore(t, 40)
	visibleCount := a.countRows("true")
	list, err := d.admin.ListFiles(t.Context(), "acme", tenant.Logs)
	require.NoError(t, err)
	require.NotEmpty(t, list.Files)
	d.startNode("compactor-0")
	isStored := func(file api.File) bool {
		_, err := os.Stat(filepath.Join(d.directory, "object-store-0", "objects", "zorvane", file.Object))
		return err == nil
	}
	require.True(t, slices.ContainsFunc(list.Files, isStored))
	require.True(t, pollUntil(time.Minute, func() bool { return !slices.ContainsFunc(list.Files, isStored) }), "the uncompacted packs are deleted within 60 s")
	require.GreaterOrEqual(t, a.countRows("true"), visibleCount)
}

// A full store refuses a writer's pack, and admits its smaller successors. Those cannot be committed before it, so they must not keep the
// space that it needs. All events fit once they are compacted.
func TestLaterPacksLeaveTheSpaceOfARefusedOne(t *testing.T) {
	const eventCount = backlogRequestCount * backlogRequestEventCount
	d, a := startFullStore(t, 40)
	d.startNode("compactor-0")
	isComplete := pollUntil(time.Minute, func() bool { return a.countRows("true") == eventCount })
	require.True(t, isComplete, "%d of %d acknowledged events are visible within 60 s", a.countRows("true"), eventCount)
}

// A small store has no space for the next pack, but has refused none yet.
func TestCheckStopDoesNotCountAnAlmostFullStore(t *testing.T) {
	const diskMiB = 100
	d := newSmallDeployment(t, map[string]int{"object-store": 3}, map[string]string{"MAX_DATA_BYTES": fmt.Sprint(256 << 20)})
	directory := d.mountSmallDisk("object-store-0", diskMiB)
	d.startAllNodes()
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &disk))
	fillerBytes := int(disk.Bavail)*int(disk.Bsize) - diskMiB<<20*13/100
	require.NoError(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, fillerBytes), 0o600))
	stdout, stderr, err := runWithTimeout(t, d.newCommand("node", "check-stop", "object-store-1"))
	require.Error(t, err)
	require.Contains(t, stdout+stderr, `["object-store-0"] are full`)
}
