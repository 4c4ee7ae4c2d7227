package operations

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// Uncompacted packs fill the object store, and a backup names them. Compacting them frees nothing until that backup is pruned.
func TestBackupsDoNotKeepTheStoreFull(t *testing.T) {
	const requestCount, requestEventCount = 100, 1000
	d := newSmallDeployment(t, nil, map[string]string{
		"MAX_DATA_BYTES": fmt.Sprint(128 << 20), "COMPACTION_INTERVAL": "1s", "MINUTE_TIER_INTERVAL": "4s", "HOUR_TIER_INTERVAL": "24h",
		"GARBAGE_GRACE_PERIOD": "1s", "SWEEP_INTERVAL": "1s", "BACKUP_INTERVAL": "4s", "BACKUP_COUNT": "50",
	})
	d.mountSmallDisk("object-store-0", 40)
	d.startAllNodes()
	a := d.createAccountWithLimits("acme", map[string]any{"query_timeout": "3s"})
	d.killNodes("compactor-0")
	random := rand.New(rand.NewPCG(1, 1))
	for range requestCount {
		// Only compaction compresses octal digits well.
		a.sendMessages(requestEventCount, func() string {
			message := []byte{'x'}
			for range 533 {
				message = append(message, byte('0'+random.IntN(8)))
			}
			return string(message)
		})
	}
	time.Sleep(10 * time.Second) // The writer fills the store.
	d.startNode("compactor-0")
	isComplete := pollUntil(time.Minute, func() bool { return a.countRows("true") == requestCount*requestEventCount })
	require.True(t, isComplete, "%d of %d acknowledged events are visible within 60 s", a.countRows("true"), requestCount*requestEventCount)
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
