package operations

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (d *deployment) spawnNodes(names ...string) {
	for _, name := range names {
		d.startNode(name)
	}
}

// The two sides run in turns, so that neither hears of the other.
func TestEventsOfACutOffSideAreWithheldFromTheRevocationOn(t *testing.T) {
	t.Parallel()
	ctx, d := t.Context(), startDeployment(t, map[string]string{"SWEEP_INTERVAL": "200ms"})
	isolatedSide := append([]string{"gateway-1"}, queueNodes...)
	otherSide := slices.DeleteFunc(slices.Concat(metastoreNodes, objectStoreNodes, clientNodes), func(name string) bool { return slices.Contains(isolatedSide, name) })
	reader := d.createAccount("acme")
	adminKey, err := d.admin.CreateKey(ctx, "acme", tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	var released, discarded account
	released.t, discarded.t = t, t
	released.createKey(d, "acme")
	discarded.createKey(d, "acme")
	revoked, err := d.admin.CreateKey(ctx, "acme", tenant.ScopeRead)
	require.NoError(t, err)
	d.runCommand("key", "revoke", "acme", revoked.ID) // gateway-1 confirms it once it has saved all keys.
	sendEvent := func(a *account, number int) {
		waitUntil(t, "the isolated side accepts the event", func(ctx context.Context) error {
			_, err := a.client.Ingest(ctx, client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"number": %d}`, number), IdempotencyKey: "key"})
			return err
		})
	}
	listNumbers := func() (numbers string) {
		waitUntil(t, "the acknowledged events are committed", func(ctx context.Context) error {
			response, err := reader.client.Query(ctx, api.QueryRequest{SQL: "SELECT number FROM logs ORDER BY number", ReadOptions: api.ReadOptions{WaitForIngest: true}})
			if err == nil {
				numbers = fmt.Sprintf("%s", response.Rows)
			}
			return err
		})
		return numbers
	}

	d.killNodes(slices.Concat(otherSide, isolatedSide)...)
	d.spawnNodes(isolatedSide...)
	sendEvent(&discarded, 1)
	d.killNodes(isolatedSide...)

	d.spawnNodes(otherSide...)
	for _, key := range []api.Key{released.key, discarded.key} {
		waitUntil(t, "the key is revoked", func(ctx context.Context) error {
			var revocation api.Revocation
			err := d.admin.CallJSON(ctx, http.MethodDelete, "/admin/v1/tenants/acme/keys/"+key.ID+"?missing_ok=true", nil, &revocation)
			require.True(t, err != nil || slices.Contains(revocation.Unconfirmed, "gateway-1"))
			return err
		})
	}
	d.killNodes(otherSide...)

	d.spawnNodes(isolatedSide...)
	sendEvent(&released, 2)
	sendEvent(&released, 2)
	sendEvent(&released, 5)
	sendEvent(&discarded, 3)
	sendEvent(reader, 4)

	d.startNodes(otherSide...)
	require.Equal(t, "[[1] [4]]", listNumbers())
	listProblems := func() string {
		status, err := d.admin.GetClusterStatus(ctx)
		require.NoError(t, err)
		return fmt.Sprint(status.Problems)
	}
	waitUntil(t, "the status names both keys", func(context.Context) error {
		if problems := listProblems(); !strings.Contains(problems, released.key.ID) || !strings.Contains(problems, discarded.key.ID) {
			return fmt.Errorf("the problems are %s", problems)
		}
		return nil
	})
	// No writer recognizes the retry of a withheld request, so a deletion must not be confirmed before it.
	deleteEvent := func(ctx context.Context) error {
		tenantAdmin := client.New(client.Config{URLs: d.listGatewayURLs(), Token: adminKey.Secret, MaxAttempts: 1})
		_, err := tenantAdmin.DeleteEvents(ctx, api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "number = 5"}})
		return err
	}
	waitUntil(t, "the deletion is refused for the withheld requests", func(ctx context.Context) error {
		err := deleteEvent(ctx)
		if require.Error(t, err); strings.Contains(err.Error(), "are withheld") {
			return nil
		}
		return err
	})
	sendEvent(reader, 5)
	d.runCommand("key", "discard", "acme", discarded.key.ID)
	d.runCommand("key", "release", "acme", released.key.ID)
	d.runCommand("key", "release", "acme", discarded.key.ID)
	waitUntil(t, "the deletion is confirmed", deleteEvent)
	require.Equal(t, "[[1] [2] [4]]", listNumbers())
	require.Eventually(t, func() bool { return !strings.Contains(listProblems(), "withheld") }, time.Minute, pollInterval)
}

func TestKeyStaysRevokedThroughARollbackAndARestore(t *testing.T) {
	t.Parallel()
	ctx, d := t.Context(), startDeployment(t, nil)
	a := d.createAccount("acme")
	oldDisks := d.copyDisks(metastoreNodes)
	d.runCommand("key", "revoke", "acme", a.key.ID)
	d.killNodes(slices.DeleteFunc(slices.Clone(clientNodes), func(name string) bool { return name == "gateway-0" })...)
	d.replaceDisks([]string{"gateway-0"}, "")
	d.replaceDisks(metastoreNodes, oldDisks)
	d.startMetastore()
	d.startNode("gateway-0")

	gateway := client.New(client.Config{URLs: d.listGatewayURLs()[:1], Token: d.environment["ADMIN_TOKEN"], MaxAttempts: 1})
	waitUntil(t, "the new gateway has read the metastore", func(ctx context.Context) error {
		_, err := gateway.ListTenants(ctx)
		return err
	})
	_, err := gateway.WithToken(a.key.Secret).GetIdentity(ctx)
	require.Equal(t, http.StatusServiceUnavailable, client.GetStatus(err))

	path := d.downloadBackup()
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", path)
	d.spawnNodes(queueNodes...)
	waitUntil(t, "the restore is finished", func(context.Context) error {
		_, _, err := runWithTimeout(t, d.newCommand("metastore-admin", "finish-restore"))
		return err
	})
	request := api.CreateKeyRequest{Scopes: []tenant.Scope{tenant.ScopeIngest}, Hash: tenant.HashSecret(a.key.Secret)}
	require.ErrorContains(t, d.admin.CallJSON(ctx, http.MethodPost, "/admin/v1/tenants/acme/keys", request, nil), "key_revoked")
}

func TestRevokedKeyOnTheBulkPathIsWithheldWhilePayloadsAreUnreadable(t *testing.T) {
	t.Parallel()
	ctx, d := t.Context(), startDeployment(t, map[string]string{"SWEEP_INTERVAL": "200ms"})
	otherSide := slices.DeleteFunc(slices.Concat(metastoreNodes, clientNodes), func(name string) bool { return name == "gateway-1" || slices.Contains(queueNodes, name) })
	reader, revoked := d.createAdminAccount("acme", "ingest_path=bulk"), account{t: t}
	revoked.createKey(d, "acme")
	unused, err := d.admin.CreateKey(ctx, "acme", tenant.ScopeRead)
	require.NoError(t, err)
	d.runCommand("key", "revoke", "acme", unused.ID) // gateway-1 confirms it once it has saved all keys.
	d.sendUntilPointerIsAppended(reader)

	// gateway-1 is paused, and the restart of its peers closes the connections that could carry the revocation.
	require.NoError(t, d.processes["gateway-1"].Process.Signal(syscall.SIGSTOP))
	d.killNodes(slices.Concat(otherSide, queueNodes)...)
	d.spawnNodes(otherSide...)
	admin := client.New(client.Config{URLs: d.listGatewayURLs()[:1], Token: d.environment["ADMIN_TOKEN"]})
	waitUntil(t, "the key is revoked", func(ctx context.Context) error {
		return admin.CallJSON(ctx, http.MethodDelete, "/admin/v1/tenants/acme/keys/"+revoked.key.ID+"?missing_ok=true", nil, nil)
	})
	d.killNodes(otherSide...)

	const requestCount = 20
	d.spawnNodes(queueNodes...)
	require.NoError(t, d.processes["gateway-1"].Process.Signal(syscall.SIGCONT))
	for number := range requestCount {
		waitUntil(t, "the isolated side accepts the event", func(ctx context.Context) error {
			_, err := revoked.client.Ingest(ctx, client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"revoked": %d}`, number), IdempotencyKey: "key"})
			return err
		})
	}
	paths, err := filepath.Glob(filepath.Join(d.directory, "object-store-*", "objects", "*", objstore.PayloadPrefix, "*"))
	require.NoError(t, err)
	invertFiles(t, paths)
	d.spawnNodes(otherSide...)
	waitUntil(t, "the acknowledged requests are committed", d.admin.Compact)
	invertFiles(t, paths)

	waitUntil(t, "the requests are withheld", func(ctx context.Context) error {
		response, err := reader.client.Query(ctx, api.QueryRequest{SQL: "SELECT count(revoked) FROM logs"})
		if err != nil {
			return err
		}
		require.Equal(t, "[[0]]", fmt.Sprintf("%s", response.Rows))
		status, err := d.admin.GetClusterStatus(ctx)
		if problems := fmt.Sprint(status.Problems); err == nil && (!strings.Contains(problems, "requests_withheld") || strings.Contains(problems, "records_quarantined")) {
			return fmt.Errorf("the problems are %s", problems)
		}
		return err
	})
	d.runCommand("key", "release", "acme", revoked.key.ID)
	response, err := reader.client.Query(ctx, api.QueryRequest{SQL: "SELECT count(revoked) FROM logs"})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("[[%d]]", requestCount), fmt.Sprintf("%s", response.Rows))
}
