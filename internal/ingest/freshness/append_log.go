package freshness

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

// ListAppendedTenants calls [AppendLog.ListTenants] on a gateway.
var ListAppendedTenants = rpc.Procedure[TenantsRequest, TenantsResponse]("gateway/ListAppendedTenants")

// TenantsRequest asks for the tenants of the records of a partition from CommittedOffset on.
type TenantsRequest struct {
	Partition       uint32
	CommittedOffset uint64
}

// TenantsResponse covers the appends that one process has acknowledged.
type TenantsResponse struct {
	// Ends maps the hash of each tenant to the offset after its last record.
	Ends   map[uint64]uint64
	Uptime time.Duration
	// IsFinal is true if the process acknowledges no further record of the partition.
	IsFinal bool
}

// minPruneCount is the number of tenants of a partition below which the trimmed ones are kept.
const minPruneCount = 256

// AppendLog is a gateway's queue client. It remembers which tenants have records in each partition: two members and the gateway are
// all that an acknowledgement involves, so nothing else knows once those members are lost. It is safe for concurrent use.
type AppendLog struct {
	queue.Client
	views     clusterview.ViewSource
	startTime time.Time
	// partitions maps a partition ID to its *appendedTenants.
	partitions sync.Map
}

type appendedTenants struct {
	mutex sync.Mutex
	ends  map[uint64]uint64
	// pruneCount is the size of ends at which the trimmed tenants are next removed.
	pruneCount int
	isFinal    bool
}

// NewAppendLog returns a log of the appends through client.
func NewAppendLog(client queue.Client, views clusterview.ViewSource) *AppendLog {
	return &AppendLog{Client: client, views: views, startTime: time.Now()}
}

// Append implements [queue.Client].
func (l *AppendLog) Append(ctx context.Context, partition uint32, tenant string, payload []byte) (queue.AppendResult, error) {
	result, err := l.Client.Append(ctx, partition, tenant, payload)
	if err == nil {
		err = l.recordAppend(partition, tenant, result)
	}
	return result, err
}

// AppendPointer implements [queue.Client].
func (l *AppendLog) AppendPointer(ctx context.Context, partition uint32, tenant string, payload []byte, reference queue.Reference) (queue.AppendResult, error) {
	result, err := l.Client.AppendPointer(ctx, partition, tenant, payload, reference)
	if err == nil {
		err = l.recordAppend(partition, tenant, result)
	}
	return result, err
}

func (l *AppendLog) getPartition(id uint32) *appendedTenants {
	value, exists := l.partitions.Load(id)
	if !exists {
		view := l.views.GetView()
		for other := range l.partitions.Range {
			if view.IsPartitionDeleted(other.(uint32)) {
				l.partitions.Delete(other)
			}
		}
		value, _ = l.partitions.LoadOrStore(id, &appendedTenants{ends: map[uint64]uint64{}})
	}
	return value.(*appendedTenants)
}

// recordAppend returns an error if the append must not be acknowledged.
func (l *AppendLog) recordAppend(partition uint32, tenant string, result queue.AppendResult) error {
	p, tenantHash := l.getPartition(partition), queue.HashTenant(tenant)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFinal {
		current, _ := l.views.GetView().GetPartition(partition)
		p.isFinal = current.State != clusterview.PartitionActive // A restore can make it active again.
	}
	if p.isFinal {
		return fmt.Errorf("%w: partition %d is draining, and this gateway has reported its last record", queue.ErrOutcomeUnknown, partition)
	}
	if p.ends[tenantHash] = max(p.ends[tenantHash], result.Offset+1); len(p.ends) >= max(p.pruneCount, minPruneCount) {
		maps.DeleteFunc(p.ends, func(_, end uint64) bool { return end <= result.TrimmedOffset })
		p.pruneCount = 2 * len(p.ends)
	}
	return nil
}

// ListTenants answers [ListAppendedTenants].
func (l *AppendLog) ListTenants(_ context.Context, request *TenantsRequest) (*TenantsResponse, error) {
	partition, _ := l.views.GetView().GetPartition(request.Partition)
	p := l.getPartition(request.Partition)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isFinal = p.isFinal || partition.State == clusterview.PartitionDraining
	response := &TenantsResponse{Ends: maps.Clone(p.ends), Uptime: time.Since(l.startTime), IsFinal: p.isFinal}
	maps.DeleteFunc(response.Ends, func(_, end uint64) bool { return end <= request.CommittedOffset })
	return response, nil
}
