package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A read of the closed database would panic with etcd's locks held, and the member would never exit.
func TestHashIsRefusedOnceEtcdHasStoppedByItself(t *testing.T) {
	m, running := startSoleMember(t)
	_, err := m.getHash(t.Context(), &hashRequest{})
	require.NoError(t, err)

	running.etcd.Server.HardStop()
	_, err = m.getHash(t.Context(), &hashRequest{})
	require.Error(t, err)
}
