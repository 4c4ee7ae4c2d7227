package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// lostTenants collects the newest incarnation of each tenant that was created after the restored revision and is not in view.
type lostTenants struct {
	view         *clusterview.View
	incarnations map[string]uint64
}

// scanPartition reads every record that the queue has, and adds the object of each pointer to payloads. The restored store allows no trim
// before the restore is finished, so that includes the records that a running writer has committed since the restore.
func (l lostTenants) scanPartition(ctx context.Context, queueClient queue.Client, p *partitionState, payloads map[payload.Object]struct{}) error {
	for position := p.status.Trimmed; position.Offset < p.status.End.Offset; {
		readContext, cancel := context.WithTimeout(ctx, queueTimeout)
		result, err := queueClient.Read(readContext, queue.ReadRequest{Partition: p.ID, From: position})
		cancel()
		// A trim that the lost store allowed can arrive until recovery.TrimTimeout has passed. Its records need no scan if they are committed.
		if errors.Is(err, queue.ErrTrimmed) && result.Status.Trimmed.Offset <= p.committed.Offset {
			position = result.Status.Trimmed
			continue
		}
		if err != nil {
			return err
		}
		for _, record := range result.Records {
			if pointer := payload.DecodePointer(record.Payload); pointer != nil {
				l.add(pointer.Tenant)
				payloads[pointer.Object] = struct{}{}
			} else if header, err := batch.DecodeHeader(record.Payload); err == nil { // A writer quarantines any other record.
				l.add(header.Tenant)
			}
		}
		position = result.Next
	}
	return nil
}

// scanViews adds the tenants in the views of the nodes that answer, because a gateway can accept their events after the restore.
// It replaces no incarnation, which would delete events. REQUIRES: the ends for scanPartition are read after the call, so that
// they cover the events of a gateway that has dropped its old view. It returns the result of each call by node name.
func (l lostTenants) scanViews(ctx context.Context, nodes []clusterview.Node, listTenants func(ctx context.Context, url string) ([]tenant.Ref, error)) map[string]error {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	refsByNode, failures := make([][]tenant.Ref, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, n := range nodes {
		if n.Role != clusterview.MemberRole {
			group.Go(func() { refsByNode[index], failures[index] = listTenants(ctx, n.URL) }) // A stopped gateway catches up before it accepts a key.
		}
	}
	group.Wait()
	for _, ref := range slices.Concat(refsByNode...) {
		if _, exists := l.view.GetTenant(ref.ID); !exists {
			l.add(ref)
		}
	}
	resultsByNode := map[string]error{}
	for index, n := range nodes {
		resultsByNode[n.Name] = failures[index]
	}
	return resultsByNode
}

// checkMajoritiesAnswered fails if failed calls of scanViews leave a data partition without a majority of answers. They
// can know a tenant that has a key and is not in the change log: backups were disabled, or an earlier release created the key.
func checkMajoritiesAnswered(partitions []partitionState, resultsByNode map[string]error) error {
	for index := range partitions {
		p, answerCount := &partitions[index], 0
		var failure error
		for _, member := range p.Members {
			err, wasCalled := resultsByNode[member]
			if failure = errors.Join(failure, err); wasCalled && err == nil {
				answerCount++
			}
		}
		if p.hasDataRecords() && failure != nil && answerCount <= len(p.Members)/2 {
			return fmt.Errorf("partition %d: most of the queue nodes %v did not list their tenants; start them and repeat the command: %w", p.ID, p.Members, failure)
		}
	}
	return nil
}

func (l lostTenants) add(ref tenant.Ref) {
	current, exists := l.view.GetTenant(ref.ID)
	isLost := ref.Incarnation > uint64(l.view.Restore.Revision)
	if isLost && (!exists || current.Incarnation != ref.Incarnation) {
		l.incarnations[ref.ID] = max(l.incarnations[ref.ID], ref.Incarnation)
	}
}

func (l lostTenants) recoverAll(ctx context.Context, client metastore.TenantStore) (recovered []tenant.Ref, err error) {
	for _, id := range slices.Sorted(maps.Keys(l.incarnations)) {
		ref := tenant.Ref{ID: id, Incarnation: l.incarnations[id]}
		if err := client.RecoverTenant(ctx, ref); err != nil {
			return recovered, err
		}
		recovered = append(recovered, ref)
	}
	return recovered, nil
}
