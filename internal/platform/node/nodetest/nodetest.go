// Package nodetest starts nodes inside a test process.
package nodetest

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node"
)

// Secret is the cluster secret of all test nodes.
const Secret = "cluster-secret-for-tests"

// Start returns a node on a free loopback port, which is closed when the test ends.
func Start(t testing.TB, role, name string) *node.Node {
	t.Helper()
	n, err := node.Start(role, node.Flags{
		Name: name, Listen: "127.0.0.1:0", DataDir: t.TempDir(), Secret: Secret, LogLevel: slog.LevelError,
	})
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}
