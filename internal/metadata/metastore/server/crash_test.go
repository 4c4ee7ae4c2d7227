package server

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node"
)

// crashLogVariable makes TestPanicDiscardsTheDiskIfOthersHaveALeader panic, with this path as its crash log.
const crashLogVariable = "ZORVANE_TEST_CRASH_LOG"

// runAfterPanic lets a child process panic into the crash log of a stopped member, and then starts the member with Run.
func (c *testCluster) runAfterPanic(index int, config Config) {
	m := c.members[index]
	path := filepath.Join(m.flags.DataDir, "crash.log")
	command := exec.CommandContext(c.t.Context(), os.Args[0], "-test.run=^TestPanicDiscardsTheDiskIfOthersHaveALeader$")
	command.Env = append(os.Environ(), crashLogVariable+"="+path)
	require.Error(c.t, command.Run())
	trace, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.Contains(c.t, string(trace), "injected panic")

	n, err := node.Start(Role, m.flags)
	require.NoError(c.t, err)
	config.Bootstrap = false
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, n, config) }()
	m.stop = func() error {
		cancel()
		defer n.Close()
		return <-result
	}
	client := c.connect(m)
	c.waitUntil(m.flags.Name+" serves every write", func() bool {
		view, err := client.LoadView(c.t.Context())
		return err == nil && view.GetTenantCount() == c.tenantCount
	})
	hasCrashed, err := recordCrashes(path)
	require.NoError(c.t, err)
	require.False(c.t, hasCrashed, "one panic must not count at two starts")
}

// createSentinel returns the path of a new file that is deleted with the disk of a member.
func (c *testCluster) createSentinel(index int) string {
	path := filepath.Join(c.getDirectory(index), "member", "sentinel")
	require.NoError(c.t, os.WriteFile(path, nil, 0o600))
	return path
}

func TestPanicDiscardsTheDiskIfOthersHaveALeader(t *testing.T) {
	if path := os.Getenv(crashLogVariable); path != "" {
		_, err := recordCrashes(path)
		require.NoError(t, err)
		panic("injected panic")
	}
	c := startTestCluster(t)
	config, sentinel := c.members[0].member.config, c.createSentinel(0)
	// A start during an election of the others compares the logs, and keeps the disk.
	for range 5 {
		c.stop(0)
		c.write(2)
		c.runAfterPanic(0, config)
		if _, err := os.Stat(sentinel); err != nil {
			break
		}
	}
	require.NoFileExists(t, sentinel)
	c.requireAllWrites()
}

func TestPanicKeepsTheOnlyCurrentDisk(t *testing.T) {
	c := startTestCluster(t)
	config, sentinel := c.members[0].member.config, c.createSentinel(0)
	c.stop(2)
	c.write(2)
	c.stop(0, 1)
	c.emptyDisk(1)
	c.start(1, 2)
	c.runAfterPanic(0, config)
	require.FileExists(t, sentinel)
	c.requireAllWrites()
}
