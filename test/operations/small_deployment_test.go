package operations

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// smallDeployment has the fewest nodes that work, unless a test asks for more of a role.
type smallDeployment struct {
	*deployment
	nodeCounts map[string]int
}

func newSmallDeployment(t *testing.T, nodeCounts map[string]int, environment map[string]string) *smallDeployment {
	t.Parallel()
	d := &smallDeployment{deployment: newDeployment(t), nodeCounts: map[string]int{
		"metastore": 1, "object-store": 1, "queue": 3, "deduplicator": 1, "writer": 1, "compactor": 1, "query-worker": 1, "gateway": 1, "catalog": 1,
	}}
	maps.Copy(d.nodeCounts, nodeCounts)
	// Small budgets reduce the preallocated disk space.
	d.environment["MAX_DATA_BYTES"], d.environment["MAX_CLAIMS_BYTES"] = fmt.Sprint(64<<20), fmt.Sprint(32<<20)
	d.environment["URL"] = strings.Join(d.listGatewayURLs()[:d.nodeCounts["gateway"]], ",")
	delete(d.environment, "FLUSH_INTERVAL")
	delete(d.environment, "BULK_PATH")
	maps.Copy(d.environment, environment)
	d.configureMetastore(d.listNames("metastore")...)
	d.configureObjectStores(d.listNames("object-store")...)
	return d
}

func startSmallDeployment(t *testing.T, nodeCounts map[string]int, environment map[string]string) *smallDeployment {
	d := newSmallDeployment(t, nodeCounts, environment)
	d.startAllNodes()
	return d
}

func (d *smallDeployment) listNames(roles ...string) (names []string) {
	for _, role := range roles {
		for index := range d.nodeCounts[role] {
			names = append(names, fmt.Sprint(role, "-", index))
		}
	}
	return names
}

// startAllNodes starts the catalogs last, so that the first partitions are placed on all queue nodes.
func (d *smallDeployment) startAllNodes() {
	for _, name := range d.listNames("metastore") {
		d.startNode(name, "--bootstrap")
	}
	for _, name := range d.listNames("object-store", "queue", "deduplicator", "writer", "compactor", "query-worker", "gateway") {
		d.startNode(name)
	}
	waitUntil(d.t, "every queue node is live", func(ctx context.Context) error {
		status, err := d.admin.GetClusterStatus(ctx)
		liveNodes := slices.DeleteFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Role != "queue" || !n.Live })
		if len(liveNodes) != d.nodeCounts["queue"] {
			return fmt.Errorf("%d queue nodes are live, and the status gave the error %w", len(liveNodes), err)
		}
		return nil
	})
	d.startNodes(d.listNames("catalog")...)
}

func (d *smallDeployment) createAccountWithLimits(id string, limits map[string]any) *account {
	_, err := d.admin.PutTenant(d.t.Context(), id, limits)
	require.NoError(d.t, err)
	a := &account{t: d.t}
	a.createKey(d.deployment, id)
	return a
}

// connectOnce returns a client of the account that makes one attempt of each call, through one gateway.
func (d *smallDeployment) connectOnce(a *account, gateway string) *client.Client {
	return client.New(client.Config{URLs: []string{d.getURL(gateway + "/api")}, Token: a.key.Secret, MaxAttempts: 1})
}

// ingestOnce returns the HTTP status of one attempt, or 0 after a transport error.
func (d *smallDeployment) ingestOnce(a *account, gateway string, request client.IngestRequest) int {
	request.Table = tenant.Logs
	if _, err := d.connectOnce(a, gateway).Ingest(d.t.Context(), request); err != nil {
		return client.GetStatus(err)
	}
	return http.StatusOK
}

// mountSmallDisk gives a node that has not started a file system of sizeMiB, and returns its path. It needs root.
func (d *smallDeployment) mountSmallDisk(name string, sizeMiB int) string {
	if os.Geteuid() != 0 {
		d.t.Skip("mounting a file system needs root")
	}
	directory := filepath.Join(d.directory, name)
	require.NoError(d.t, os.Mkdir(directory, 0o700))
	require.NoError(d.t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%dm", sizeMiB)))
	d.t.Cleanup(func() { require.NoError(d.t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

// countRows returns the number of visible logs that match condition. It repeats a query that exceeds a short query_timeout.
func (a *account) countRows(condition string) (rowCount int) {
	a.t.Helper()
	waitUntil(a.t, "the rows are counted", func(ctx context.Context) error {
		response, err := a.client.Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs WHERE " + condition})
		if err == nil {
			_, err = fmt.Sscan(string(response.Rows[0][0]), &rowCount)
		}
		return err
	})
	return rowCount
}

// pollUntil reports whether condition became true within timeout.
func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
