package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// listKeyPacks returns the paths of the packs that hold document keys, on all object stores.
func (h *harness) listKeyPacks() (paths []string) {
	for _, store := range h.ListNodes("object-store") {
		for _, path := range listPacks(h.t, store.DataDir) {
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() == packmeta.DocumentKeyBytes {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func (h *harness) createAlertedTenant(id string) *alertedTenant {
	key := h.CreateTenant(id, nil)
	a := &alertedTenant{key: key, client: h.Admin.WithToken(key), receiver: notifytest.Start(h.t), windows: map[labelledWindow]bool{}}
	_, err := a.client.PutAlert(h.t.Context(), api.AlertRule{
		ID: "labels", Title: "Labels", SQL: "SELECT label, count(*) AS n FROM logs GROUP BY 1", Range: tenant.Duration(alertWindow), Every: tenant.Duration(alertWindow),
		AlertDestination: api.AlertDestination{Webhook: a.receiver.URL},
	})
	require.NoError(h.t, err)
	return a
}

func TestUnreadableDocumentKeyStopsOnlyTheAlertsOfItsTenant(t *testing.T) {
	h := startHarness(t, options{})
	ctx, stopEvents := context.WithCancel(t.Context())
	defer stopEvents()
	affected := h.createAlertedTenant("affected")
	keyPaths := h.listKeyPacks()
	require.NotEmpty(t, keyPaths)
	healthy := h.createAlertedTenant("healthy")
	var senders sync.WaitGroup
	for _, a := range []*alertedTenant{affected, healthy} {
		senders.Go(func() { a.sendEvents(ctx) })
	}
	h.waitUntil("the affected tenant has a stored state", func(context.Context) error {
		if len(affected.receiver.List()) == 0 {
			return errors.New("the webhook of the affected tenant has no notification")
		}
		return nil
	})

	// Only gateway-0 returns, so it has both tenants, and no node has the key in memory.
	restartOtherGateways := h.killNodes(h.listNames("gateway")[1:]...)
	restartNodes := h.killNodes(slices.Concat(h.listNames("catalog"), []string{"gateway-0"})...)
	secrets := map[string][]byte{}
	for _, path := range keyPaths {
		secret, err := os.ReadFile(path)
		require.NoError(t, err)
		secrets[path] = secret
		require.NoError(t, os.WriteFile(path, make([]byte, len(secret)), 0o600))
	}
	restartNodes()
	h.waitUntil("the rule of the healthy tenant fires", func(ctx context.Context) error {
		alert, err := healthy.client.GetAlert(ctx, "labels")
		if err == nil && alert.State != api.AlertFiring {
			return fmt.Errorf("the rule is %s: %s", alert.State, alert.Reason)
		}
		return err
	})
	stopEvents()
	senders.Wait()
	h.waitUntil("the notifications of the healthy tenant match its events", func(context.Context) error { return healthy.checkNotifications() })
	require.Error(t, affected.checkNotifications())

	// The successor resumes from the progress that gateway-0 saved without the affected tenant's rules.
	h.killNodes("gateway-0")()
	for path, secret := range secrets {
		require.NoError(t, os.WriteFile(path, secret, 0o600))
	}
	restartOtherGateways()
	h.waitUntil("the notifications of the affected tenant match its events", func(context.Context) error { return affected.checkNotifications() })
}
