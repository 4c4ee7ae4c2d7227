package operations

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// restartMachines restarts together the nodes that have one index, as the machines of deploy/systemd do.
func (d *deployment) restartMachines() {
	for _, suffix := range []string{"-0", "-1", "-2"} {
		names := slices.DeleteFunc(slices.Concat(metastoreNodes, objectStoreNodes, clientNodes), func(name string) bool { return !strings.HasSuffix(name, suffix) })
		var group sync.WaitGroup
		for _, name := range names {
			group.Go(func() { d.stopNode(name) })
		}
		group.Wait()
		for _, name := range names {
			d.startNode(name)
		}
		for _, name := range names {
			d.waitUntilReady(name)
		}
	}
}

// TestSecretAndAdminTokenRotateUnderLoad follows "Rotate secrets" in docs/operations.md.
func TestSecretAndAdminTokenRotateUnderLoad(t *testing.T) {
	t.Parallel()
	const oldToken, newToken, newSecret = devclustertest.AdminToken, "the-new-admin-token", "the-new-cluster-secret"
	d := startDeployment(t, nil)
	load, a := d.startLoad(), d.createAccount("acme")
	credentials, err := rpc.SecretFlags{Secret: clusterSecret, AcceptedSecret: newSecret}.NewCredentials()
	require.NoError(t, err)
	d.rpc = rpc.NewClient(credentials)

	path, contents := filepath.Join(d.directory, "input.log"), ""
	appendAndIngest := func(line string) {
		contents += line + "\n"
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		d.runCommand("ingest", "--key", a.key.Secret, "--checkpoint-dir", filepath.Join(d.directory, "checkpoints"), path)
	}
	appendAndIngest("first")
	appendAndIngest("second")
	page := api.QueryRequest{SQL: "SELECT message FROM logs ORDER BY _time DESC LIMIT 1", ReadOptions: api.ReadOptions{WaitForIngest: true}}
	firstPage, err := a.client.Query(t.Context(), page)
	require.NoError(t, err)
	page.Cursor = firstPage.NextCursor
	require.NotEmpty(t, page.Cursor)

	// The fingerprint of an erased event that a rule has redacted depends on a key, which the rotation must keep.
	redacted, eventTime := d.createAdminAccount("redacted"), time.Now().Truncate(time.Second).Add(time.Millisecond).Format(time.RFC3339Nano)
	sendUsers := func(users ...string) {
		request := client.IngestRequest{Table: tenant.Logs, OmitIdempotencyKey: true}
		for _, user := range users {
			request.Body = fmt.Appendf(request.Body, `{"time": %q, "user": %q, "email": "%[2]s@example.com"}`, eventTime, user)
		}
		_, err := redacted.client.Ingest(t.Context(), request)
		require.NoError(t, err)
	}
	require.NoError(t, redacted.client.PutRules(t.Context(), api.Rule{Action: api.RuleRedact, Field: "email", Pattern: ".+"}))
	sendUsers("ann")
	_, err = redacted.client.DeleteEvents(t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "user = 'ann'"}})
	require.NoError(t, err)

	for _, step := range [][4]string{{clusterSecret, newSecret, oldToken, newToken}, {newSecret, clusterSecret, newToken, oldToken}, {newSecret, "", newToken, ""}} {
		d.environment["SECRET"], d.environment["ACCEPTED_SECRET"], d.environment["ADMIN_TOKEN"], d.environment["ACCEPTED_ADMIN_TOKEN"] = step[0], step[1], step[2], step[3]
		d.restartMachines()
		d.runCommand("status", "--wait", "2m")
		appendAndIngest("next")
		_, err = d.admin.WithToken(cmp.Or(step[3], oldToken)).GetClusterStatus(t.Context())
		_, cursorErr := a.client.Query(t.Context(), page)
		if step[1] != "" {
			require.NoError(t, err)
			require.NoError(t, cursorErr)
			d.runCommand("verify")
		} else {
			require.Equal(t, http.StatusUnauthorized, client.GetStatus(err))
		}
	}
	d.admin = d.admin.WithToken(newToken)
	load.finish()
	assert.Equal(t, 5, a.countRows("true"))
	sendUsers("ann", "bob")
	users, err := redacted.client.Query(t.Context(), api.QueryRequest{SQL: "SELECT user FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
	require.NoError(t, err)
	require.Equal(t, `[["bob"]]`, fmt.Sprintf("%s", users.Rows))

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, d.getURL("writer-0")+"/metrics", nil)
	require.NoError(t, err)
	response, err := d.rpc.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode, "the old secret no longer gives access")
}
