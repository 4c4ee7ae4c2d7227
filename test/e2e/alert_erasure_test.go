package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/storedfiles"
)

func TestErasureReplacesTheKeyOfAlertLabelsAndKeepsOtherInstances(t *testing.T) {
	t.Parallel()
	cluster := startErasureCluster(t, "ZORVANE_FLUSH_INTERVAL=100ms", "ZORVANE_COMPACTION_INTERVAL=1s")
	a := &alertingTenant{t: t, cluster: cluster, id: "acme", receiver: notifytest.Start(t)}
	a.Client = cluster.Admin.WithToken(createAdminKey(t, cluster, a.id, map[string]any{"query_timeout": "5s"}))
	a.ingestErrors("deleted", time.Minute)
	a.ingestErrors("kept", time.Minute)
	a.putRule(a.newRule(time.Hour))
	a.waitForNotifications("deleted firing", "kept firing")
	keys, startTime := listKeyObjects(t, cluster), time.Time{}
	for _, instance := range a.waitForState(api.AlertFiring).Instances {
		if instance.Labels["service"] == "kept" {
			startTime = instance.StartsAt
		}
	}

	for _, service := range []string{"deleted", "kept"} {
		_, err := a.PutSilence(t.Context(), api.Silence{ID: service[:1], Matchers: map[string]string{"alertname": "errors", "service": service}, Duration: tenant.Duration(time.Hour)})
		require.NoError(t, err)
	}

	deletion, err := a.DeleteEvents(t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "service = 'deleted'"}})
	require.NoError(t, err)
	waitUntilErased(t, a.Client, deletion.ID)
	a.waitForNotifications("deleted firing", "kept firing", "deleted resolved")
	list, err := a.ListSilences(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Silences, 2)
	require.Equal(t, []string{"[erased]", "kept"}, []string{list.Silences[0].Matchers["service"], list.Silences[1].Matchers["service"]})
	require.NotEmpty(t, keys)
	for _, key := range keys {
		require.Empty(t, storedfiles.ListFilesWithText(cluster.Directory, key[32:64]), "bytes 32 to 63 have encrypted the labels")
	}

	signalRole(cluster, "gateway", syscall.SIGKILL)
	a.waitUntil(func(collect *assert.CollectT) {
		alert, err := a.GetAlert(t.Context(), "errors")
		require.NoError(collect, err)
		require.Len(collect, alert.Instances, 1)
		require.Equal(collect, []any{"kept", startTime}, []any{alert.Instances[0].Labels["service"], alert.Instances[0].StartsAt})
	})
}
