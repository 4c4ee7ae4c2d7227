package operations

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/storedfiles"
)

var quickErasure = map[string]string{
	"GARBAGE_GRACE_PERIOD": "1s", "SWEEP_INTERVAL": "200ms", "BACKUP_INTERVAL": "3s", "BACKUP_COUNT": "2", "ERASURE_DELAY": "1s",
	"MAX_DATA_BYTES": "16777216", "MAX_CLAIMS_BYTES": "16777216", "COMPACTION_INTERVAL": "1s",
}

// createAdminAccount returns an account whose key has every scope.
func (d *deployment) createAdminAccount(id string, limits ...string) *account {
	d.runCommand(append([]string{"tenant", "create", id, "query_timeout=5s"}, limits...)...)
	key, err := d.admin.CreateKey(d.t.Context(), id, tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(d.t, err)
	return &account{t: d.t, key: key, client: d.admin.WithToken(key.Secret)}
}

// sendMixedRequest sends the account's next numbered event together with one that has secret, and returns the request.
func (a *account) sendMixedRequest(secret string) client.IngestRequest {
	now := time.Now().Format(time.RFC3339Nano)
	request := client.IngestRequest{Table: tenant.Logs, IdempotencyKey: "key", Body: fmt.Appendf(nil,
		`{"time": %[1]q, "number": %[2]d, "id": "kept-%[2]d"} {"time": %[1]q, "email": %[3]q, "id": "deleted-%[2]d"}`, now, a.eventCount, secret)}
	_, err := a.client.Ingest(a.t.Context(), request)
	require.NoError(a.t, err)
	a.eventCount++
	return request
}

func (a *account) waitForStage(id string, expected api.ErasureStage) {
	waitUntil(a.t, fmt.Sprintf("the deletion has the stage %q", expected), func(ctx context.Context) error {
		deletion, err := a.client.GetDeletion(ctx, id)
		if err == nil && deletion.WaitingFor != expected {
			return fmt.Errorf("it waits for %q", deletion.WaitingFor)
		}
		return err
	})
}

// spawnWithFailpoints does not wait until the nodes are ready, since a failpoint can end one first.
func (d *deployment) spawnWithFailpoints(failpoints string, names ...string) {
	d.environment["FAILPOINTS"] = failpoints
	defer delete(d.environment, "FAILPOINTS")
	d.spawnNodes(names...)
}

// keepSending sends events of a until the result is called.
func (a *account) keepSending() (stop func()) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; a.eventCount++ {
			_, err := a.client.Ingest(context.WithoutCancel(ctx), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"number": %d}`, a.eventCount)})
			assert.NoError(a.t, err)
			time.Sleep(10 * time.Millisecond)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	a.t.Cleanup(stop)
	return stop
}

func TestDeletedEventsStayDeletedThroughCrashesARestoreAndLateRetries(t *testing.T) {
	t.Parallel()
	environment := map[string]string{"DEDUPLICATION_WINDOW": "1s", "SEAL_DELAY": "1s"}
	maps.Copy(environment, quickErasure)
	d, secret := startDeployment(t, environment), strings.ToLower(rand.Text())
	a, other := d.createAdminAccount("first", "ingest_path=bulk", "event_id_field=id"), d.createAdminAccount("other")
	stopLoad := other.keepSending()
	var requests []client.IngestRequest
	for range 3 {
		requests = append(requests, a.sendMixedRequest(secret), a.sendMixedRequest(secret))
		require.NoError(t, d.admin.Compact(t.Context()))
	}
	waitUntil(t, "a file is sealed", func(context.Context) error {
		if !strings.Contains(d.scrapeMetrics("catalog-0"), `entries{tier="manifest"} 0`) {
			return nil
		}
		return errors.New("there is no manifest")
	})

	// The compactor dies after its first upload, and the metastore right after the reply. The last request is still in the queue.
	d.killNodes("compactor-0")
	d.spawnWithFailpoints("compactor/after-upload=exit", "compactor-0")
	requests = append(requests, a.sendMixedRequest(secret))
	require.NotEmpty(t, storedfiles.ListFilesWithText(d.directory, secret))
	deletionFlags := []string{"deletion", "create", "--key", a.key.Secret, "--where", "email = '" + secret + "'"}
	d.requireFailure("7 events of logs match", deletionFlags...)
	var deletion api.Deletion
	require.NoError(t, json.Unmarshal([]byte(d.runCommand(append(deletionFlags, "--yes", "--json", "--reference", "ticket 17")...)), &deletion))
	d.replaceDisks(metastoreNodes, "")
	d.killNodes(restoreStoppedNodes...)
	require.Equal(t, []any{int64(7), api.DeletionHidden}, []any{deletion.Matched, deletion.State})

	backups, path := strings.Fields(d.runCommand("metastore-admin", "list-backups")), filepath.Join(t.TempDir(), "backup")
	d.runCommand("metastore-admin", "download-backup", backups[0], path)
	d.startMetastore("--restore", path)
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore"), "no acknowledged event was lost")
	d.spawnWithFailpoints("controller/before-deletion-end=exit", restoreStoppedNodes...)
	waitUntil(t, "queries answer", func(ctx context.Context) error {
		_, err := a.client.Query(ctx, api.QueryRequest{SQL: "SELECT 1 FROM logs"})
		return err
	})
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))

	// Both catalogs die as controllers, once the files are rewritten.
	d.waitForExit("compactor-0")
	d.startNode("compactor-0")
	for _, name := range []string{"catalog-0", "catalog-1"} {
		d.waitForExit(name)
	}
	d.startNodes("catalog-0", "catalog-1")
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
	require.Contains(t, d.runCommand("deletion", "show", "--key", a.key.Secret, "--wait", deletion.ID), "erased")
	require.Empty(t, storedfiles.ListFilesWithText(d.directory, secret))
	stopLoad()

	d.waitUntilClaimsExpire()
	for _, request := range requests {
		_, err := a.client.Ingest(t.Context(), request)
		require.NoError(t, err)
	}
	d.requireEachEventOnce(a, other)
	d.runCommand("verify", "--depth", "decode")
	audited := d.runCommand("audit")
	require.Regexp(t, `first/`+a.key.ID+` +POST /v1/deletions +(ok|unknown) .*ticket 17`, audited, "the outcome can be lost with the metastore")
	require.NotContains(t, audited, secret)
}

// deleteQuarantinedEvents sends requests with secret, corrupts their payloads at paths, and deletes the events with secret.
func (d *deployment) deleteQuarantinedEvents(a *account, secret string) (deletionID string, requests []client.IngestRequest, paths []string) {
	t := d.t
	d.sendUntilPointerIsAppended(a)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.killNodes("writer-0", "writer-1")
	waitUntil(t, "a payload has the event", func(context.Context) error {
		requests = append(requests, a.sendMixedRequest(secret))
		if strings.Contains(fmt.Sprint(storedfiles.ListFilesWithText(d.directory, secret)), objstore.PayloadPrefix) {
			return nil
		}
		return errors.New("every request was appended inline")
	})
	paths, err := filepath.Glob(filepath.Join(d.directory, "object-store-*", "objects", "*", objstore.PayloadPrefix, "*"))
	require.NoError(t, err)
	invertFiles(t, paths)
	d.startNode("writer-0")
	d.startNode("writer-1")
	deletion, err := a.client.DeleteEvents(t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Search: secret}})
	require.NoError(t, err)
	a.waitForStage(deletion.ID, api.StageQuarantine)
	return deletion.ID, requests, paths
}

func TestDeletionCoversAQuarantinedRequest(t *testing.T) {
	t.Parallel()
	d, secret := startDeployment(t, quickErasure), strings.ToLower(rand.Text())
	a := d.createAdminAccount("first", "ingest_path=bulk")
	deletionID, _, paths := d.deleteQuarantinedEvents(a, secret)
	invertFiles(t, paths)
	a.waitForStage(deletionID, "")
	d.requireEachEventOnce(a)
	require.Empty(t, storedfiles.ListFilesWithText(d.directory, secret))
}

func TestDeletionCoversTheResendOfALostPayload(t *testing.T) {
	t.Parallel()
	d, secret := startDeployment(t, quickErasure), strings.ToLower(rand.Text())
	a := d.createAdminAccount("first", "ingest_path=bulk")
	deletionID, requests, _ := d.deleteQuarantinedEvents(a, secret)
	for _, request := range requests {
		_, err := a.client.Ingest(t.Context(), request)
		require.NoError(t, err)
	}
	require.NoError(t, d.admin.Compact(t.Context()))
	response, err := a.client.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(email) FROM logs"})
	require.NoError(t, err)
	require.Equal(t, "[[0]]", fmt.Sprintf("%s", response.Rows))
	d.requireEachEventOnce(a)
	a.waitForStage(deletionID, "")
}

// invertFiles flips every bit of the files that exist.
func invertFiles(t *testing.T, paths []string) {
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) { // No pointer names it.
			continue
		}
		for index := range contents {
			contents[index] ^= 0xff
		}
		require.NoError(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
	}
}
