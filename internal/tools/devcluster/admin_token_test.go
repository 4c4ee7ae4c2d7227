package devcluster

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortPublicAdminTokenIsRefusedBeforeAnyNodeStarts(t *testing.T) {
	config := Config{
		DataDir: t.TempDir(), Listen: "0.0.0.0:0", AdminToken: "short",
		Gateways: 1, Writers: 1, QueryWorkers: 1, ObjectStores: 1, Queues: minQueueCount, Zones: 1,
		CPUs: map[string]string{"unknown-role": "0-0"}, // Fails a later check, so that the test never starts a process.
	}
	logger := slog.New(slog.DiscardHandler)
	require.ErrorContains(t, Run(t.Context(), config, logger, nil), "--admin-token has length 5")
	require.NoFileExists(t, filepath.Join(config.DataDir, stateFile))

	saved, err := loadState(config)
	require.NoError(t, err)
	require.NoError(t, saved.save())
	config.AdminToken = ""
	require.ErrorContains(t, Run(t.Context(), config, logger, nil), "--admin-token has length 5")
}

func TestPublicAddressNeedsConsentToPlaintext(t *testing.T) {
	config := Config{
		DataDir: t.TempDir(), Listen: "0.0.0.0:0", Gateways: 1, Writers: 1, QueryWorkers: 1, ObjectStores: 1, Queues: minQueueCount, Zones: 1,
		CPUs: map[string]string{"unknown-role": "0-0"}, // Fails a later check, so that the test never starts a process.
	}
	logger := slog.New(slog.DiscardHandler)
	require.ErrorContains(t, Run(t.Context(), config, logger, nil), "--api-allow-plaintext")
	config.AllowsPlaintext = true
	require.ErrorContains(t, Run(t.Context(), config, logger, nil), "unknown-role")
}
