package ingestapi

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedGatewayCountsItsUnclaimedKeys(t *testing.T) {
	f, original, peer, directory := newClaimFixture(0), newClaimSpace(), newClaimSpace(), t.TempDir()
	require.Nil(t, readKeyReport(directory, "gateway-0"))
	original.addRecord(dataPartitionID, 0, 60)
	require.Equal(t, 50, f.measurePercent(t, peer, original))
	require.NoError(t, writeKeyReport(directory, "gateway-0", original.cloneLocalReport()))
	restartGateway := func() *claimSpace {
		space := newClaimSpace()
		space.restoreLocalReport(readKeyReport(directory, "gateway-0"))
		return space
	}
	require.Equal(t, 50, f.measurePercent(t, restartGateway()))
	require.Equal(t, 50, f.measurePercent(t, peer, restartGateway()), "a peer counts the keys once")
	f.trimOffset = 1
	require.Zero(t, f.measurePercent(t, restartGateway()), "trimmed keys do not count")

	require.Nil(t, readKeyReport(directory, "gateway-1"))
	path := filepath.Join(directory, keyReportFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(":60"), []byte(":70")), 0o600))
	require.Nil(t, readKeyReport(directory, "gateway-0"))
}
