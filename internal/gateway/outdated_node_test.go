package gateway

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

func TestStatusNamesALiveNodeOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	c, outdated := startTestCluster(t, 1), nodetest.Start(t, "writer", "old-writer")
	outdated.SetReadinessCheck(func() error { return nil })
	etcd := connectEtcd(t, c)
	_, err := etcd.Put(t.Context(), "zorvane/config/nodes/old-writer", "\x01"+`{"name": "old-writer", "role": "writer", "url": "`+outdated.URL+`"}`)
	require.NoError(t, err)
	_, err = etcd.Put(t.Context(), "zorvane/config/sessions/old-writer", "\x01{}")
	require.NoError(t, err)

	var status api.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(c.gateways[0].send(t, http.MethodGet, "/admin/v1/status", testAdminToken, nil).body), &status))
	require.Contains(t, status.Problems, api.NewProblem("node_unready", api.SeverityError, "node old-writer: its release is too old for this cluster: stop it, and upgrade it"))
}
