package writer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// newSingleEventRequests returns a request for each ID from 1 to count, and those IDs.
func newSingleEventRequests(count int64, eventTime time.Time) (requests []request, ids []int64) {
	for id := int64(1); id <= count; id++ {
		requests, ids = append(requests, request{ids: []int64{id}, eventTime: eventTime}), append(ids, id)
	}
	return requests, ids
}

// newQuarantinedFiles returns requests as records with reason. Their queue offsets are their indexes.
func (c *cluster) newQuarantinedFiles(stream packmeta.Stream, reason string, requests ...request) (files []storagetest.File) {
	for index, r := range requests {
		files = append(files, storagetest.File{Stream: stream, Data: c.encodeRequest(stream, r), IsQuarantined: true, Reason: reason, QueueOffset: uint64(index)})
	}
	return files
}

func (c *cluster) releaseWithheld(requests ...request) {
	c.Commit(c.newQuarantinedFiles(c.stream, packmeta.FormatWithheldReason("key"), requests...)...)
	decision := catalogclient.WithheldDecision{Key: tenant.KeyRef{TenantID: c.stream.Tenant.ID, KeyID: "key"}, IsReleased: true}
	count, err := c.Catalog.ResolveWithheld(c.t.Context(), decision)
	require.NoError(c.t, err)
	require.Equal(c.t, len(requests), count)
}

func TestDeferredRecordsOfACycleAreReplayedAsOneFile(t *testing.T) {
	t.Parallel()
	c, lastYear := startCluster(t), time.Now().AddDate(-1, 0, 0)
	stored := request{ids: []int64{0}, eventTime: lastYear}
	c.commitRequests(sharedPartition, stored)
	c.expireClaims(time.Now().Add(-testWindow))
	resume := c.blockReads(c.stream)
	requests, ids := newSingleEventRequests(40, lastYear)
	for _, r := range append(requests, stored) {
		c.appendRecord(otherPartition, c.encodeRequest(c.stream, r))
	}
	c.startWriter("writer-1")
	c.waitForCommit(otherPartition)
	deferredCount, _ := c.countQuarantined()
	require.Equal(t, 1+len(requests), deferredCount)
	resume()
	ids = append([]int64{0}, ids...)
	c.requireIDs(0, ids...)
	require.Len(t, c.ListFiles(c.stream), 2)

	// The file has the ID of each request.
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(sharedPartition, requests...)
	c.requireIDs(0, ids...)
}

func TestCopiesWithinOneBatchAreStoredOnce(t *testing.T) {
	t.Parallel()
	now := time.Now()
	plain := request{ids: []int64{1, 2}, eventTime: now}
	identified := func(ids ...int64) request { return request{ids: ids, eventTime: now, eventIDField: "id"} }
	requests := []request{plain, identified(3, 4), plain, identified(4, 5), identified(3, 5), identified(6, 7), identified(3, 4)}
	for name, replay := range map[string]func(*cluster){
		"deferred": func(c *cluster) {
			c.Commit(c.newQuarantinedFiles(c.stream, packmeta.ReasonClaimDeferred, requests...)...)
		},
		"released": func(c *cluster) { c.releaseWithheld(requests...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.commitRequests(sharedPartition, identified(7))
			replay(c)
			c.requireIDs(0, 1, 2, 3, 4, 5, 6, 7)
			require.Len(t, c.ListFiles(c.stream), 2)
		})
	}
}

func TestBatchThatLosesToAnUnreadablePointerIsStoredOnce(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		restore := c.loseObject(c.appendClaimedPointer(original).Object.FormatName())
		c.startWriter("writer-1")
		c.waitForCommit(otherPartition)
		c.Commit(c.newQuarantinedFiles(c.stream, packmeta.ReasonClaimDeferred, request{ids: []int64{8}}, resend, resend, request{ids: []int64{9}})...)
		c.requireIDs(len(expected)-len(resend.ids), append(slices.Clone(resend.ids), 8, 9)...)
		restore()
		c.requireIDs(0, append(slices.Clone(expected), 8, 9)...)
	})
}

func TestBatchLeavesOnlyItsCorruptRecordAndKeepsStreamsApart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	other, spans := c.CreateTenant("other", 0), packmeta.Stream{Tenant: c.stream.Tenant, Table: tenant.Spans}
	requests, ids := newSingleEventRequests(20, time.Now())
	var files []storagetest.File
	for _, stream := range []packmeta.Stream{c.stream, spans, other} {
		files = append(files, c.newQuarantinedFiles(stream, packmeta.ReasonClaimDeferred, requests...)...)
	}
	for index := range files {
		var decoded batch.Record
		require.NoError(t, decoded.Decode(files[index].Data))
		decoded.Table = files[index].Stream.Table
		files[index].Data, files[index].QueueOffset = batch.AppendRecord(nil, decoded.Header, &decoded.Batch), uint64(index)
	}
	files[0].Data = files[0].Data[1:]
	c.Commit(files...)
	c.WaitUntil("only the corrupt record is left", func() bool {
		deferredCount, _ := c.countQuarantined()
		return deferredCount == 1
	})
	require.Equal(t, [][]int64{ids[1:], ids, ids}, [][]int64{c.ReadIDs(c.stream), c.ReadIDs(spans), c.ReadIDs(other)})
}

func TestBatchWhoseControllerStopsAfterTheClaimsIsStoredOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	requests, ids := newSingleEventRequests(20, time.Now())
	c.stopCatalog()
	c.Commit(c.newQuarantinedFiles(c.stream, packmeta.ReasonClaimDeferred, slices.Concat(requests, requests)...)...)
	var isUploadAllowed, hasUploadFailed atomic.Bool
	for _, backend := range c.Backends {
		backend.SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
			if operation != objstoretest.Put || !strings.HasPrefix(name, "packs/") || isUploadAllowed.Load() {
				return nil
			}
			hasUploadFailed.Store(true)
			return errors.New("injected upload failure")
		})
	}
	c.stopCatalog = c.StartCatalog()
	c.WaitUntil("an upload has failed", hasUploadFailed.Load)
	c.stopCatalog()
	isUploadAllowed.Store(true)
	c.stopCatalog = c.StartCatalog()
	c.requireIDs(0, ids...)
}
