package operations

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	load := d.startLoad()
	d.restartNodes(slices.Concat(metastoreNodes, objectStoreNodes, clientNodes)...)

	// Each machine of the stateful roles is then replaced by an empty one, which loses data if a node reports ready too early.
	for _, name := range slices.Concat(metastoreNodes, objectStoreNodes, []string{"queue-0", "queue-1", "queue-2"}) {
		d.stopNode(name)
		require.NoError(t, os.RemoveAll(filepath.Join(d.directory, name)))
		d.startNode(name)
		d.waitUntilReady(name)
	}
	d.runCommand("status", "--wait", "2m")
	load.finish()
}

// TestReplacingANodeOfEveryRoleUnderLoad follows "Add, replace or remove a node" in docs/operations.md.
func TestReplacingANodeOfEveryRoleUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, map[string]string{"COMPACTION_INTERVAL": "5s"})
	load := d.startLoad()

	_, stderr, err := runWithTimeout(t, d.newCommand("node", "drain", "queue-0"))
	require.Error(t, err)
	require.Contains(t, stderr, "would leave 2 queue nodes")
	d.startNodes("queue-3", "catalog-2", "query-worker-2", "compactor-1", "deduplicator-2", "writer-2", "gateway-2")
	d.runCommand("node", "drain", "queue-0")
	removeNode := func(name string) {
		d.runCommand("node", "drain", "--wait", name)
		d.runCommand("node", "check-stop", "--wait", "2m", name)
		d.stopNode(name)
	}
	for _, name := range []string{"catalog-0", "query-worker-0", "compactor-0", "deduplicator-0", "writer-0", "gateway-0"} {
		removeNode(name)
	}

	d.configureMetastore("metastore-0", "metastore-1", "metastore-2", "metastore-3")
	d.startNode("metastore-3", "--join")
	d.waitUntilReady("metastore-3")
	d.startNode("object-store-3")
	d.configureMetastore("metastore-1", "metastore-2", "metastore-3")
	d.configureObjectStores("object-store-1", "object-store-2", "object-store-3")
	remainingNodes := []string{
		"catalog-1", "catalog-2", "query-worker-1", "query-worker-2", "compactor-1", "writer-1", "writer-2",
		"deduplicator-1", "deduplicator-2", "gateway-1", "gateway-2", "queue-1", "queue-2", "queue-3",
	}
	d.restartNodes(remainingNodes...)
	d.waitUntilReady("object-store-3")
	removeNode("queue-0")
	d.runCommand("node", "remove", "queue-0") // The stateless nodes have removed themselves.
	d.runCommand("metastore-admin", "remove-member", "metastore-0")
	d.waitForExit("metastore-0")
	d.restartNodes("metastore-1", "metastore-2", "metastore-3")
	d.runCommand("node", "remove", "metastore-0")

	waitUntil(t, "no file is on object-store-0", func(ctx context.Context) error {
		return checkLocationUnused(ctx, d.admin, load.tenants, "object-store-0")
	})
	// The list of files omits the packs that only a backup names, and the next inventory repairs them.
	waitUntil(t, "verify passes without object-store-0", func(context.Context) error {
		if stdout, stderr, err := runWithTimeout(t, d.newCommand("verify")); err != nil {
			return fmt.Errorf("%w: %s%s", err, stdout, stderr)
		}
		return nil
	})
	d.stopNode("object-store-0")
	d.runCommand("status", "--wait", "2m")
	load.finish()
	d.runCommand("verify", "--depth", "decode")

	status, err := d.admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	var names []string
	for _, n := range status.Nodes {
		names = append(names, n.Name)
	}
	require.ElementsMatch(t, append(remainingNodes, "metastore-1", "metastore-2", "metastore-3"), names)
	require.True(t, slices.ContainsFunc(status.Partitions, func(p api.PartitionStatus) bool { return p.Writer == "writer-2" }))
}

func checkLocationUnused(ctx context.Context, admin *client.Client, tenants []*bench.Tenant, location string) error {
	for _, owner := range tenants {
		for _, table := range bench.Tables {
			list, err := admin.ListFiles(ctx, owner.ID, table)
			if err != nil {
				return err
			}
			for _, file := range list.Files {
				if slices.Contains(file.Locations, location) || len(file.Locations) < 2 {
					return fmt.Errorf("object %s is on %v", file.Object, file.Locations)
				}
			}
		}
	}
	return nil
}

func testGatewayDrain(t *testing.T, d *deployment) {
	d.runCommand("tenant", "create", "drain")
	key := strings.TrimSpace(d.runCommand("key", "create", "drain"))
	url := d.getURL("gateway-1/api")
	gateway := client.New(client.Config{URLs: []string{url}, Token: key, MaxAttempts: 1})
	d.runCommand("node", "drain", "gateway-1")
	waitUntil(t, "a load balancer would drop the gateway", func(ctx context.Context) error {
		if err := gateway.CheckReady(ctx); client.GetStatus(err) != http.StatusServiceUnavailable {
			return fmt.Errorf("/readyz gave %w", err)
		}
		return nil
	})

	// The server sends 100 Continue when its handler starts to read, so SIGTERM arrives while the request is in flight.
	body, bodyWriter := io.Pipe()
	gatewayProcess, address := d.processes["gateway-1"].Process, d.getAddress("gateway-1/api")
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() {
		go func() {
			_ = gatewayProcess.Signal(syscall.SIGTERM)
			for connection, err := net.Dial("tcp", address); err == nil; connection, err = net.Dial("tcp", address) {
				_ = connection.Close()
			}
			_, err := io.WriteString(bodyWriter, `{"message":"in flight"}`)
			bodyWriter.CloseWithError(err)
		}()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/ingest/logs", body)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "Expect": {"100-continue"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Zero(t, d.waitForExit("gateway-1"))

	d.runCommand("node", "undrain", "gateway-1")
	d.startNodes("gateway-1")
	require.NoError(t, d.admin.Compact(t.Context()))
	require.Equal(t, "message\nin flight\n", d.runCommand("query", "--key", key, "SELECT message FROM logs"))
}
