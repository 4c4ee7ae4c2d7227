package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

func TestAuditLogKeepsTheNewestEntries(t *testing.T) {
	client := metastoretest.Start(t)
	for _, id := range []string{"1", "2", "3", "4", "5"} {
		require.NoError(t, client.PutAuditEntry(t.Context(), api.AuditEntry{ID: id}))
		require.NoError(t, client.TrimAuditLog(t.Context(), 4))
	}
	require.NoError(t, client.TrimAuditLog(t.Context(), 2))
	for beforeID, expected := range map[string][]api.AuditEntry{"": {{ID: "5"}, {ID: "4"}}, "5": {{ID: "4"}}} {
		entries, err := client.ListAuditEntries(t.Context(), beforeID, 10)
		require.NoError(t, err)
		require.Equal(t, expected, entries)
	}
}

func TestRepeatedCreationKeepsTheOutcomeOfAnAuditEntry(t *testing.T) {
	client := metastoretest.Start(t)
	started, finished := api.AuditEntry{ID: "1", Outcome: "unknown"}, api.AuditEntry{ID: "1", Outcome: "ok"}
	require.NoError(t, client.CreateAuditEntry(t.Context(), started))
	require.NoError(t, client.PutAuditEntry(t.Context(), finished))
	require.NoError(t, client.CreateAuditEntry(t.Context(), started))
	entries, err := client.ListAuditEntries(t.Context(), "", 10)
	require.NoError(t, err)
	require.Equal(t, []api.AuditEntry{finished}, entries)
}
