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

func TestKeyReportFileFormatIsStable(t *testing.T) {
	directory, report := t.TempDir(), &keyReport{InstanceID: 7, Backlogs: map[uint32]keyBacklog{}}
	report.addRecord(1, 2, 5)
	require.NoError(t, writeKeyReport(directory, "gateway-0", report))
	content, err := os.ReadFile(filepath.Join(directory, keyReportFileName))
	require.NoError(t, err)
	require.JSONEq(t, `{"Version":1,"Gateway":"gateway-0","Report":{"InstanceID":7,"TotalKeyCount":5,
		"Backlogs":{"1":{"Closed":{"EndOffset":0,"KeyCount":0},"Open":{"EndOffset":3,"KeyCount":5}}}}}`, string(content[:len(content)-keyReportChecksumSize]))
}
