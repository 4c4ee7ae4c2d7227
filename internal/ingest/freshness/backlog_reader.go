package freshness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

// fallbackDelay is how long a partition may be silent before the gateways are asked too.
const fallbackDelay = 500 * time.Millisecond

// BacklogReader is a [Sources.Queue] with which a partition without a quorum delays only the tenants that have records in it. If a
// partition does not answer, its backlog is the last one that was read, plus what every gateway has acknowledged since. That fails if
// one of them is down or has started since. Once the partition drains, the result is final and is stored.
//
// Such a backlog omits the records that no gateway has acknowledged. They matter only as winners of claims, so the records that a
// writer may have claimed count for every tenant.
//
// It is safe for concurrent use.
type BacklogReader struct {
	queue queue.Client
	store TenantStore
	views clusterview.ViewSource
	// listTenants calls [ListAppendedTenants] on the gateway at url.
	listTenants func(ctx context.Context, url string, request *TenantsRequest) (*TenantsResponse, error)

	mutex      sync.Mutex // guards the fields below, and those of each observedPartition
	partitions map[uint32]*observedPartition
	// recent has the view of the last call, and the time of the first call with it.
	recent observation
}

// TenantStore is the part of metastore.PartitionStore that a BacklogReader uses.
type TenantStore interface {
	GetClaimedOffset(ctx context.Context, partition uint32) (uint64, error)
	GetPartitionTenants(ctx context.Context, partition uint32) (*clusterview.PartitionTenants, error)
	PutPartitionTenants(ctx context.Context, partition uint32, tenants clusterview.PartitionTenants) error
}

// NewBacklogReader returns a reader that calls the gateways through client.
func NewBacklogReader(queueClient queue.Client, store TenantStore, views clusterview.ViewSource, client *rpc.Client) *BacklogReader {
	listTenants := func(ctx context.Context, url string, request *TenantsRequest) (*TenantsResponse, error) {
		return ListAppendedTenants.Call(ctx, client, url, request)
	}
	return &BacklogReader{queue: queueClient, store: store, views: views, listTenants: listTenants, partitions: map[uint32]*observedPartition{}}
}

type observedPartition struct {
	// last is nil until the partition has answered, unless it was seen before its activation.
	last *observation
	// isSilent is true from a call that outlasts fallbackDelay until the next answer. isCalled is true during a call.
	isSilent, isCalled bool
	final              *clusterview.PartitionTenants
}

// observation is an answer of a partition.
type observation struct {
	backlog   queue.Backlog
	startTime time.Time
	// view is from before the call. gateways has the names of those in it, and in each view of a later fallback.
	view     *clusterview.View
	gateways []string
}

type backlogResult struct {
	backlog queue.Backlog
	err     error
}

// GetBacklog is [queue.Client.GetBacklog], of which only the End and the Tail are set if the partition does not answer.
func (r *BacklogReader) GetBacklog(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	r.mutex.Lock()
	r.observeViewLocked()
	p := r.getPartitionLocked(partition)
	wasSilent, wasCalled := p.isSilent, p.isCalled
	p.isCalled = true
	r.mutex.Unlock()

	// The call outlives a fallback, so that the client finds a new leader. An earlier call began too early for this caller.
	results := make(chan backlogResult, 1)
	if !wasCalled {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), watermarkTimeout)
			defer cancel()
			result := r.callPartition(ctx, p, partition, committed)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			p.isCalled = false
			results <- result
		}()
		if !wasSilent {
			select {
			case result := <-results:
				return result.backlog, result.err
			case <-time.After(fallbackDelay):
				r.mutex.Lock()
				p.isSilent = true
				r.mutex.Unlock()
			}
		}
	}
	return r.raceFallback(ctx, p, partition, committed)
}

// raceFallback returns the partition's answer or the reconstructed backlog, whichever succeeds first.
func (r *BacklogReader) raceFallback(ctx context.Context, p *observedPartition, partition uint32, committed queue.Position) (queue.Backlog, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fallbacks := make(chan backlogResult, 1)
	go func() {
		backlog, err := r.reconstructBacklog(ctx, p, partition, committed.Offset)
		if fallbacks <- (backlogResult{backlog, err}); err == nil {
			cancel()
		}
	}()
	result := r.callPartition(ctx, p, partition, committed)
	if ctx.Err() == nil {
		return result.backlog, result.err
	}
	fallback := <-fallbacks
	if fallback.err != nil && result.err != nil {
		return queue.Backlog{}, fmt.Errorf("%w; its tenants are unknown: %v", result.err, fallback.err) //nolint:errorlint // Only the partition's error is classified.
	} else if fallback.err != nil {
		return result.backlog, nil
	}
	return fallback.backlog, nil
}

// observeViewLocked notes that each partition that has been activated since the last call was empty then. It can lose its quorum before it answers.
func (r *BacklogReader) observeViewLocked() {
	view, previous := r.views.GetView(), r.recent
	if view == previous.view {
		return
	}
	if r.recent = (observation{startTime: time.Now(), view: view}); previous.view == nil || clusterview.IsRestoredBetween(previous.view.Revision, view.Revision) {
		return
	}
	for _, partition := range view.Partitions {
		earlier, existed := previous.view.GetPartition(partition.ID)
		if partition.State != clusterview.PartitionCreating && (!existed || earlier.State == clusterview.PartitionCreating) {
			r.getPartitionLocked(partition.ID).last = &observation{startTime: previous.startTime, view: previous.view}
		}
	}
}

func (r *BacklogReader) getPartitionLocked(id uint32) *observedPartition {
	if r.partitions[id] == nil {
		view := r.views.GetView()
		maps.DeleteFunc(r.partitions, func(other uint32, _ *observedPartition) bool { return view.IsPartitionDeleted(other) })
		r.partitions[id] = &observedPartition{}
	}
	return r.partitions[id]
}

func (r *BacklogReader) callPartition(ctx context.Context, p *observedPartition, id uint32, committed queue.Position) backlogResult {
	next := &observation{startTime: time.Now(), view: r.views.GetView()}
	var err error
	next.backlog, err = r.queue.GetBacklog(ctx, id, committed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		p.last, p.final = next, nil
	}
	p.isSilent = p.isSilent && ctx.Err() != nil
	return backlogResult{next.backlog, err}
}

func (r *BacklogReader) reconstructBacklog(ctx context.Context, p *observedPartition, id uint32, committedOffset uint64) (queue.Backlog, error) {
	tenants, err := r.findTenants(ctx, p, id, committedOffset)
	if err != nil {
		return queue.Backlog{}, err
	}
	claimedEnd, err := r.store.GetClaimedOffset(ctx, id)
	if err != nil {
		return queue.Backlog{}, err
	}
	sharedEnd := max(tenants.SharedEnd, claimedEnd)
	var backlog queue.Backlog
	backlog.End.Offset = sharedEnd
	for tenantHash, end := range tenants.Ends {
		backlog.TenantEnds, backlog.End.Offset = append(backlog.TenantEnds, queue.TenantEnd{TenantHash: tenantHash, Offset: end}), max(backlog.End.Offset, end)
	}
	backlog.AttributedCount, backlog.UnreadCount = backlog.End.Offset-sharedEnd, backlog.End.Offset-claimedEnd
	return backlog, nil
}

// findTenants covers every record of the partition that was acknowledged before the call.
func (r *BacklogReader) findTenants(ctx context.Context, p *observedPartition, id uint32, committedOffset uint64) (*clusterview.PartitionTenants, error) {
	view := r.views.GetView()
	if view.GetClusterVersion() < release.ClusterVersion3 {
		return nil, fmt.Errorf("gateways report them from cluster version %d on", release.ClusterVersion3)
	}
	r.mutex.Lock()
	final, last := p.final, p.last
	gateways := last.listGatewaysLocked(view)
	r.mutex.Unlock()
	// A restore can make the partition active again.
	if partition, _ := view.GetPartition(id); partition.State == clusterview.PartitionDraining {
		if final != nil {
			return final, nil
		}
		if stored, err := r.store.GetPartitionTenants(ctx, id); err != nil || stored != nil {
			r.setFinal(p, stored)
			return stored, err
		}
	}
	if last == nil {
		return nil, errors.New("it has not answered since this catalog started")
	}
	tenants := &clusterview.PartitionTenants{
		SharedEnd: max(last.backlog.Trimmed.Offset, last.backlog.End.Offset-last.backlog.AttributedCount), Ends: map[uint64]uint64{},
	}
	for _, end := range last.backlog.TenantEnds {
		tenants.Ends[end.TenantHash] = end.Offset
	}
	responses, err := r.callGateways(ctx, view, gateways, last.startTime, &TenantsRequest{Partition: id, CommittedOffset: committedOffset})
	if err != nil {
		return nil, err
	}
	for _, response := range responses {
		for tenantHash, end := range response.Ends {
			tenants.Ends[tenantHash] = max(tenants.Ends[tenantHash], end)
		}
	}
	if len(responses) > 0 && !slices.ContainsFunc(responses, func(response *TenantsResponse) bool { return !response.IsFinal }) &&
		r.store.PutPartitionTenants(ctx, id, *tenants) == nil { // After a failure, the next call asks the gateways again.
		r.setFinal(p, tenants)
	}
	return tenants, nil
}

func (r *BacklogReader) setFinal(p *observedPartition, tenants *clusterview.PartitionTenants) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p.final = tenants
}

// listGatewaysLocked returns each gateway that may have acknowledged a record since o. One that is stopped or has no lease counts,
// because a gateway accepts events without the metastore, also after a start. o can be nil.
func (o *observation) listGatewaysLocked(view *clusterview.View) []string {
	if o == nil {
		return nil
	}
	for _, gateway := range slices.Concat(o.view.ListNodes(clusterview.GatewayRole), view.ListNodes(clusterview.GatewayRole)) {
		if !slices.Contains(o.gateways, gateway.Name) {
			o.gateways = append(o.gateways, gateway.Name)
		}
	}
	return slices.Clone(o.gateways)
}

// callGateways fails unless the process of each gateway in names has run since startTime. A later one can follow one that never registered.
func (r *BacklogReader) callGateways(ctx context.Context, view *clusterview.View, names []string, startTime time.Time, request *TenantsRequest) ([]*TenantsResponse, error) {
	responses := make([]*TenantsResponse, len(names))
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range names {
		group.Go(func() (err error) {
			gateway, _ := view.GetNode(name)
			if !gateway.IsLive {
				return fmt.Errorf("gateway %s is down", name)
			}
			if responses[index], err = r.listTenants(ctx, gateway.URL, request); err == nil && responses[index].Uptime < clock.GetMaxElapsedTime(startTime) {
				err = fmt.Errorf("gateway %s has started since the last answer of the partition", name)
			}
			return err
		})
	}
	return responses, group.Wait()
}
