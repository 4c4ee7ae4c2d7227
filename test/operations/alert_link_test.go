package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestLinksInNotificationsHaveTheSchemeOfAGatewayWithTLS(t *testing.T) {
	d, receiver := startSmallDeployment(t, nil, map[string]string{"ALERT_ALLOWED_NETWORKS": "127.0.0.0/8"}), notifytest.Start(t)
	d.runCommand("tenant", "create", "acme")
	owner := d.admin.WithToken(strings.TrimSpace(d.runCommand("key", "create", "acme")))
	_, err := owner.PutAlert(t.Context(), api.AlertRule{ID: "always", Title: "Always", SQL: "SELECT 1 AS a", AlertDestination: api.AlertDestination{Webhook: receiver.URL}})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(receiver.List()) > 0 }, devclustertest.Timeout, 100*time.Millisecond)
	require.Equal(t, "https://"+d.getAddress("gateway-0/api")+"/#/alerts/always", receiver.List()[0].GeneratorURL)
}
