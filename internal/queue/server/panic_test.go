package server

import (
	"io"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestPanicInAStreamHandlerEndsTheProcess(t *testing.T) {
	const directoryVariable, message = "QUEUE_TEST_PANIC_DIRECTORY", "tocommit is out of range"
	dataDirectory := os.Getenv(directoryVariable)
	if dataDirectory == "" {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		process.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
		output, err := process.CombinedOutput()
		require.Error(t, err, "the process continued with the engine's mutex locked")
		require.Contains(t, string(output), "panic: "+message)
		return
	}
	n, err := node.Start(queue.Role, node.Flags{Name: "queue-0", Listen: "127.0.0.1:0", DataDir: dataDirectory, Secret: nodetest.Secret})
	require.NoError(t, err)
	e := &engine{node: n, ctx: t.Context(), connectionContext: t.Context(), logger: n.Logger}
	e.handleStream(wire.StreamPeer, func(net.Conn) error {
		e.mutex.Lock()
		panic(message)
	})
	if connection, err := n.RPC.DialStream(t.Context(), n.URL, wire.FormatStreamName(e.class, wire.StreamPeer)); err == nil {
		_, _ = io.Copy(io.Discard, connection) // It returns once net/http has recovered the panic.
	}
}
