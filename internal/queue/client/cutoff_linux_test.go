package client

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

func TestPartitionIsCutOffWhenPacketsToMostMembersAreLost(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()
	r := &route{endpoints: [queue.ReplicaCount]*endpoint{
		{connection: newConnection(rpc.WrapSocket(socket), nil)},
		{connection: newConnection(tls.Client(socket, &tls.Config{}), nil)},
		{failure: errors.New("connection refused")},
	}}
	require.False(t, r.isCutOff())

	raw, err := peer.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
	}))
	require.NoError(t, err)
	_, err = socket.Write([]byte("request"))
	require.NoError(t, err)
	require.Eventually(t, r.isCutOff, time.Minute, 10*time.Millisecond)

	r.endpoints[2].failure = nil
	require.True(t, r.isCutOff())
	r.endpoints[1].connection = nil
	require.False(t, r.isCutOff())
}
