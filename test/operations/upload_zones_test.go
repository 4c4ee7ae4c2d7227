package operations

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// waitForZoneErrors waits until the status names exactly nodeNames as having the endpoints of one zone.
func (d *deployment) waitForZoneErrors(nodeNames ...string) {
	d.t.Helper()
	waitUntil(d.t, "the status names the nodes", func(ctx context.Context) error {
		status, err := d.admin.GetClusterStatus(ctx)
		var actual []string
		for _, problem := range status.Problems {
			if problem.Severity == api.SeverityError && strings.Contains(problem.Message, "uploads nothing") {
				actual = append(actual, strings.Fields(problem.Message)[1])
			}
		}
		if err == nil && !slices.Equal(actual, nodeNames) {
			return fmt.Errorf("it names %q: expected %q", actual, nodeNames)
		}
		return err
	})
}

func TestNoRoleUploadsToOneZoneOfSeveral(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.usesBulkPath, d.environment["SWEEP_INTERVAL"] = true, "200ms"
	d.configureMetastore(metastoreNodes...)
	d.configureObjectStores(objectStoreNodes[:2]...)
	oneZone := []string{"--object-endpoints", d.environment["OBJECT_ENDPOINTS"]}
	d.configureObjectStores(objectStoreNodes...)
	for _, name := range metastoreNodes {
		d.startNode(name, "--bootstrap")
	}
	for index, zone := range []string{"a", "a", "b"} {
		d.startNode(objectStoreNodes[index], "--zone", zone)
	}
	misconfigured := []string{"compactor-0", "gateway-0", "gateway-1", "writer-0"}
	for _, name := range clientNodes {
		if slices.Contains(misconfigured, name) {
			d.startNode(name, oneZone...)
		} else {
			d.startNode(name)
		}
	}
	d.waitForZoneErrors(misconfigured...)

	a := d.createAccount("first")
	waitUntil(t, "a gateway has tried the bulk path", func(context.Context) error {
		a.sendEvents(1)
		if metrics := d.scrapeMetrics("gateway-0", "gateway-1"); !fallbackPattern.MatchString(metrics) {
			return errors.New("no request fell back to the queue")
		}
		return nil
	})
	a.sendEvents(20)
	require.False(t, d.hasAppendedPointers())
	d.requireFailure(`are all in zone "a"`, append([]string{"metastore-admin", "backup"}, oneZone...)...)
	waitUntil(t, "the other writer has committed every event", a.checkEachEventIsVisibleOnce)
	list, err := d.admin.ListFiles(t.Context(), "first", tenant.Logs)
	require.NoError(t, err)
	for _, file := range list.Files {
		require.Contains(t, file.Locations, "object-store-2")
	}

	d.restartNodes(misconfigured...)
	d.waitForZoneErrors()
	d.sendUntilPointerIsAppended(a)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
}

var fallbackPattern = regexp.MustCompile(`bulk_requests_total\{outcome="(late|bypassed)"\} [1-9]`)
