package devcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressInUseIsRefusedBeforeAnyNodeStarts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	config := Config{DataDir: t.TempDir(), Listen: address, PostgresListen: address, Gateways: 1, Zones: 1}
	saved, err := loadState(config)
	require.NoError(t, err)
	defer saved.releasePorts()
	_, _, err = planProcesses(config, saved)
	require.ErrorContains(t, err, "open --listen: listen tcp "+address)
	require.ErrorContains(t, err, "open --postgres-listen: listen tcp "+address)
}
