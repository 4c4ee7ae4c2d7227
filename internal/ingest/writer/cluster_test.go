package writer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// The indexes in cluster.partitions. writer-0 owns the first two, and writer-1 the last.
const sharedPartition, overflowPartition, otherPartition = 0, 1, 2

const testWindow = time.Hour

// cluster has real writers, a catalog with the controller, and a compactor. Only the queue and the claims are in memory.
type cluster struct {
	*storagetest.Cluster
	t             *testing.T
	dependencies  Dependencies
	claimer       *memoryClaimer
	partitions    []clusterview.Partition
	stream        packmeta.Stream
	stopCatalog   func()
	stopCompactor func()
	// readErrors maps the name of an object to a function that returns the result of its reads.
	readErrors sync.Map
}

// startCluster calls each of configure before it starts a node.
func startCluster(t *testing.T, configure ...func(*cluster)) *cluster {
	c := &cluster{Cluster: storagetest.Start(t), t: t, claimer: &memoryClaimer{}, stopCatalog: func() {}}
	c.dependencies = Dependencies{
		Partitions: c.Metastore.PartitionStore, Entries: c.Metastore.EntryStore, Tenants: c.Metastore.TenantStore, Views: c.Metastore.WatchView(""),
		Queue: c.Queue, Claimer: c.claimer, Objects: c.Objects, Catalog: c.Catalog, SyncChangeLog: func(context.Context) error { return nil },
	}
	for _, change := range configure {
		change(c)
	}
	c.runAsController(func(leadership *metastore.Leadership) (err error) {
		c.partitions, err = leadership.CreatePartitions(t.Context(),
			clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive, Owner: "writer-0"},
			clusterview.Partition{Kind: clusterview.PartitionOverflow, State: clusterview.PartitionActive, Owner: "writer-0"},
			clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive, Owner: "writer-1"})
		return err
	})
	for _, backend := range c.Backends {
		backend.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if getError, exists := c.readErrors.Load(name); exists && operation == objstoretest.Get {
				return getError.(func(context.Context) error)(ctx)
			}
			return nil
		})
	}
	c.stream = c.CreateTenant("acme", 0)
	c.stopCompactor = c.StartCompactor()
	c.startWriter("writer-0")
	return c
}

// runAsController restarts the catalog, and calls change in between.
func (c *cluster) runAsController(change func(*metastore.Leadership) error) {
	c.stopCatalog()
	leadership, err := c.Metastore.Campaign(c.t.Context(), "test")
	require.NoError(c.t, err)
	require.NoError(c.t, change(leadership))
	leadership.Resign()
	c.stopCatalog = c.StartCatalog()
}

func (c *cluster) startWriter(name string) {
	n := nodetest.Start(c.t, writerclient.Role, name)
	n.Logger = slog.New(slog.DiscardHandler)
	var group sync.WaitGroup
	group.Go(func() {
		assert.NoError(c.t, Run(c.t.Context(), n, Config{FlushInterval: 5 * time.Millisecond}, c.dependencies))
	})
	c.t.Cleanup(group.Wait)
	c.t.Cleanup(c.Metastore.Register(n).Close)
}

// expireClaims removes every claim, as if those up to expiredUntil had been trimmed.
func (c *cluster) expireClaims(expiredUntil time.Time, skippedPartitions ...uint32) {
	c.runAsController(func(leadership *metastore.Leadership) error {
		return leadership.PutClaimHorizon(c.t.Context(), expiredUntil, 0, testWindow, skippedPartitions...)
	})
	c.claimer.winners.Clear()
}

func (c *cluster) loseClaims() {
	c.claimer.winners.Clear()
	require.NoError(c.t, c.Metastore.RecordLoss(c.t.Context(), clusterview.Loss{Partition: 99, IsClaims: true, Time: time.Now()}))
}

// request is one attempt of a request. Each of ids is an event with that value in the field "id". With the eventIDField "email",
// it also has a distinct value in that field.
type request struct {
	key string
	ids []int64
	// eventTime is that of the event with ID 0, and each ID adds a millisecond. If it is zero, the events have no time.
	eventTime, firstAttempt, receiptTime time.Time
	eventIDField, message                string
	// A tenant's rules replace the values of redactedField, and drop the events with droppedIDs.
	redactedField string
	droppedIDs    []int64
}

// encodeRequest returns the record that a gateway appends. Zero times of the attempt stand for now.
func (c *cluster) encodeRequest(stream packmeta.Stream, r request) []byte {
	if r.receiptTime.IsZero() {
		r.receiptTime = time.Now()
	}
	if r.firstAttempt.IsZero() {
		r.firstAttempt = r.receiptTime
	}
	hash := sha256.Sum256(fmt.Append(nil, stream, r.key, r.ids, r.message))
	header := batch.Header{Tenant: stream.Tenant, RequestID: batch.RequestID(hash[:]), ReceiptTime: r.receiptTime.UnixNano(), EventIDField: r.eventIDField}
	events := make([]batch.Event, len(r.ids))
	for row, id := range r.ids {
		events[row] = batch.Event{Time: r.eventTime.UnixNano() + id*int64(time.Millisecond), Fields: map[string]any{"id": id, "tenant": stream.Tenant.ID, "message": r.message}}
		if r.eventIDField == "email" {
			events[row].Fields["email"] = fmt.Sprintf("user%d@example.com", id)
		}
		if r.eventTime.IsZero() {
			events[row].Time = header.ReceiptTime
			header.UntimedRows.Add(row)
		}
	}
	rows := batch.FromEvents(events)
	header.SetRequestTimes(rows.MeasureRequestTimes(header.UntimedRows, header.ReceiptTime, r.firstAttempt.UnixNano()))
	if r.key == "" {
		header.SetMayBeRegrouped()
	}
	encoded := batch.Record{Header: header, Batch: *rows}
	if r.redactedField != "" || r.droppedIDs != nil {
		var dropped batch.RowSet
		for row, id := range r.ids {
			if r.redactedField != "" {
				events[row].Fields[r.redactedField] = "[redacted]"
			}
			if slices.Contains(r.droppedIDs, id) {
				dropped.Add(row)
			}
		}
		encoded.ReplaceRows(batch.FromEvents(events), dropped)
	}
	return batch.AppendRecord(nil, encoded.Header, &encoded.Batch)
}

func (c *cluster) appendRecord(partitionIndex int, data []byte) dedupclient.Location {
	result, err := c.Queue.Append(c.t.Context(), c.partitions[partitionIndex].ID, "", data)
	require.NoError(c.t, err)
	return dedupclient.Location{Partition: c.partitions[partitionIndex].ID, Offset: result.Offset}
}

// commitRequests appends requests of c.stream, and waits for their commit.
func (c *cluster) commitRequests(partitionIndex int, requests ...request) {
	for _, r := range requests {
		c.appendRecord(partitionIndex, c.encodeRequest(c.stream, r))
	}
	c.waitForCommit(partitionIndex)
}

func (c *cluster) waitForCommit(partitionIndex int) {
	id := c.partitions[partitionIndex].ID
	c.WaitUntil("the partition is committed", func() bool {
		status, statusErr := c.Queue.Status(c.t.Context(), id)
		positions, err := c.Metastore.GetPositions(c.t.Context(), id)
		return errors.Join(statusErr, err) == nil && queue.Position(positions[id]) == status.End
	})
}

// countQuarantined returns the number of records with a deferred claim, and that of the others.
func (c *cluster) countQuarantined() (deferredCount, otherCount int) {
	require.NoError(c.t, c.Controller.Entries.Sync(c.t.Context()))
	counts := c.Controller.Entries.GetCounts()
	return counts.DeferredClaims, counts.Quarantined - counts.DeferredClaims
}

// requireIDs waits until no claim is deferred and unreadableCount other records are quarantined, and then checks the rows of c.stream.
func (c *cluster) requireIDs(unreadableCount int, expected ...int64) {
	c.t.Helper()
	c.WaitUntil("the quarantined records are replayed", func() bool {
		deferredCount, otherCount := c.countQuarantined()
		return deferredCount == 0 && otherCount == unreadableCount
	})
	require.Equal(c.t, expected, c.ReadIDs(c.stream))
}

// uploadRequest returns the record of r and a pointer to it.
func (c *cluster) uploadRequest(r request) ([]byte, *payload.Pointer) {
	const uncollectedPayloadEpoch = 1 << 40
	data := c.encodeRequest(c.stream, r)
	pointer, err := payload.NewUploader(c.Objects).Upload(c.t.Context(), payload.UploadRequest{
		Data: data, Tenant: c.stream.Tenant, RequestID: batch.GetRequestID(data), PayloadEpoch: uncollectedPayloadEpoch, ReadyAt: time.Now().Add(time.Minute),
	})
	require.NoError(c.t, err)
	return data, pointer
}

// appendClaimedPointer leaves r in otherPartition as a writer does that has claimed its pointer, and has crashed before the commit.
func (c *cluster) appendClaimedPointer(r request) *payload.Pointer {
	data, pointer := c.uploadRequest(r)
	c.appendClaimed(&payload.QueuedPointer{Pointer: pointer, Data: data}, pointer.Encode())
	return pointer
}

// appendClaimed appends encoded to otherPartition, sets the location of queued, and claims that.
func (c *cluster) appendClaimed(queued *payload.QueuedPointer, encoded []byte) {
	location, partition := c.appendRecord(otherPartition, encoded), c.partitions[otherPartition]
	queued.Partition, queued.QueueOffset = partition.ID, location.Offset
	next := clusterview.Position(c.Queue.ListRecords(partition.ID)[location.Offset].Next)
	require.NoError(c.t, dedupclient.PrepareClaims(c.t.Context(), c.Metastore.PartitionStore, c.Queue, []metastore.Advance{{Partition: partition.ID, OwnerEpoch: partition.OwnerEpoch, Next: next}}))
	_, err := (&writer{Dependencies: c.dependencies}).claimRecord(c.t.Context(), queued)
	if !errors.Is(err, errClaimDeferred) && !errors.Is(err, payload.ErrWinnerUnreadable) {
		require.NoError(c.t, err)
	}
}

// loseObject makes every copy of an object missing until the result is called.
func (c *cluster) loseObject(name string) (restore func()) {
	c.readErrors.Store(name, func(context.Context) error { return objstore.ErrNotFound })
	return func() { c.readErrors.Delete(name) }
}

// countPackReads returns a function that returns the number of reads of the packs that hold the files of c.stream now.
func (c *cluster) countPackReads() func() int {
	var mutex sync.Mutex
	count := 0
	for _, file := range c.ListFiles(c.stream) {
		c.readErrors.Store(file.Object, func(context.Context) error {
			mutex.Lock()
			defer mutex.Unlock()
			count++
			return nil
		})
	}
	return func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return count
	}
}
