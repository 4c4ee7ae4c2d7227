package payload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	peerTimeout = downloadTimeout * 3 / 2
	// readMargin is how much longer than one read interval the readers of an object that have no backlog can take to ask for it.
	readMargin = time.Second
)

// Resolver is a queue client whose Read replaces each pointer by its verified record. It returns a pointer only if that is
// unreadable, and retries while the store does not answer.
type Resolver struct {
	queue.Client
	node  *node.Node
	views clusterview.ViewSource
	cache *cache

	cachedRecords, uncachedRecords prometheus.Counter
}

// NewResolver returns a resolver that shares a cache with those of the other nodes of n's role and zone, and adds its part of
// cacheBytes to n.Mux. readInterval is the longest time between two reads of a partition.
func NewResolver(n *node.Node, client queue.Client, store *objstore.Store, views clusterview.ViewSource, readInterval time.Duration, cacheBytes int64) *Resolver {
	records := promauto.With(n.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "zorvane_writer_payload_records_total", Help: "Pointers that were read, by the source of their record.",
	}, []string{"source"})
	r := &Resolver{
		Client: client, node: n, views: views, cachedRecords: records.WithLabelValues("cache"), uncachedRecords: records.WithLabelValues("store"),
		cache: &cache{store: store, lifetime: readInterval + readMargin, objects: map[Object]*cachedObject{}, freeBytes: cacheBytes},
	}
	readExtents.Handle(n.Mux, r.cache.readExtents)
	return r
}

// Read implements queue.Client. The result ends before the first pointer that [readRanges] has not resolved, so the duration of a
// read does not grow with the backlog.
func (r *Resolver) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	result, err := r.Client.Read(ctx, request)
	var reads []*pendingRead
	for index, record := range result.Records {
		if pointer := DecodePointer(record.Payload); pointer != nil {
			reads = append(reads, &pendingRead{Pointer: pointer, index: index})
		}
	}
	if len(reads) == 0 {
		return result, err
	}
	r.readFromCaches(ctx, reads)
	unresolved := slices.DeleteFunc(slices.Clone(reads), (*pendingRead).isResolved)
	for backoff := (retry.Backoff{}); ; {
		previousCount, err := len(unresolved), readRanges(ctx, r.cache.store, unresolved)
		unresolved = slices.DeleteFunc(unresolved, (*pendingRead).isResolved)
		r.uncachedRecords.Add(float64(previousCount - len(unresolved)))
		if len(unresolved) == 0 || unresolved[0].index > 0 {
			break
		}
		if !backoff.Wait(ctx) {
			return queue.ReadResult{Next: request.From}, ctx.Err()
		}
		r.node.Logger.Warn("retrying", "step", "read payloads", "partition", request.Partition, "error", err)
	}
	for _, read := range reads {
		if read.record != nil {
			result.Records[read.index].Payload, result.Records[read.index].IsResolved = read.record, true
		}
	}
	if len(unresolved) > 0 {
		recordCount := unresolved[0].index
		result.Records, result.Next = result.Records[:recordCount], result.Records[recordCount-1].Next
	}
	return result, nil
}

// readFromCaches omits an object that has no other reader: one of a single record, or of a partition that lags.
func (r *Resolver) readFromCaches(ctx context.Context, reads []*pendingRead) {
	peers := slices.DeleteFunc(r.views.GetView().ListNodes(r.node.Role), func(peer clusterview.Node) bool {
		return peer.Zone != r.node.Zone || !peer.IsAvailable()
	})
	readsByURL, minUploadTime := map[string][]*pendingRead{}, clock.Now().Add(-r.cache.lifetime).UnixMilli()
	for _, read := range reads {
		if len(peers) > 0 && read.Size < read.Object.Size && read.UploadTime >= minUploadTime {
			// A change of peers moves most objects, but they are cached for only seconds.
			url := peers[(int(read.Object.ID[0])<<8|int(read.Object.ID[1]))%len(peers)].URL
			readsByURL[url] = append(readsByURL[url], read)
		}
	}
	var group sync.WaitGroup
	for url, assigned := range readsByURL {
		group.Go(func() { r.readFromCache(ctx, url, assigned) })
	}
	group.Wait()
	for _, read := range reads {
		if read.record != nil {
			r.cachedRecords.Inc()
		}
	}
}

func (r *Resolver) readFromCache(ctx context.Context, url string, reads []*pendingRead) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	extents := make([]Extent, len(reads))
	for index, read := range reads {
		extents[index] = read.Extent
	}
	var records *[][]byte
	var err error
	if url == r.node.URL {
		records, err = r.cache.readExtents(ctx, &extents)
	} else {
		records, err = readExtents.Call(ctx, r.node.RPC, url, &extents)
	}
	if err == nil && len(*records) == len(reads) {
		for index, record := range *records {
			reads[index].acceptRecord(record)
		}
	}
}
