package verify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const queueTimeout = 10 * time.Second

// CheckPayloads returns a problem for each pointer in the queue whose record lacks intact copies. It reads the queue only if the
// cluster has used the bulk path.
func CheckPayloads(ctx context.Context, view *clusterview.View, client queue.Client, objects *objstore.Store) (problems []Problem, err error) {
	if view.PayloadEpochs.Current == 0 && !hasPayloads(ctx, objects) {
		return nil, nil
	}
	var mutex sync.Mutex // guards problems
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, partition := range view.Partitions {
		if partition.Kind == clusterview.PartitionClaims || partition.State == clusterview.PartitionCreating {
			continue
		}
		group.Go(func() error {
			found, err := checkPartition(ctx, client, objects, partition.ID)
			if err != nil && !errors.Is(err, queue.ErrDeleted) {
				found = append(found, Problem{Kind: KindUnreadable, Detail: fmt.Sprintf("the pointers of partition %d: %v", partition.ID, err)})
			}
			mutex.Lock()
			defer mutex.Unlock()
			problems = append(problems, found...)
			return ctx.Err()
		})
	}
	err = group.Wait()
	return problems, err
}

func hasPayloads(ctx context.Context, objects *objstore.Store) bool {
	for _, location := range objects.Locations() {
		if names, _ := objects.ListNames(ctx, location, objstore.PayloadPrefix); len(names) > 0 { // Run reports a location that fails.
			return true
		}
	}
	return false
}

// checkPartition checks the records that the partition has at the start, unless they are trimmed in the meantime.
func checkPartition(ctx context.Context, client queue.Client, objects *objstore.Store, partition uint32) (problems []Problem, err error) {
	readStatus := func() (queue.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, queueTimeout)
		defer cancel()
		return client.Status(ctx, partition)
	}
	status, err := readStatus()
	for position, endOffset := status.Trimmed, status.End.Offset; err == nil && position.Offset < endOffset; {
		readCtx, cancel := context.WithTimeout(ctx, queueTimeout)
		result, readErr := client.Read(readCtx, queue.ReadRequest{Partition: partition, From: position})
		cancel()
		if readErr != nil && !errors.Is(readErr, queue.ErrTrimmed) {
			return problems, readErr
		}
		found := make([]*Problem, len(result.Records))
		var group errgroup.Group
		group.SetLimit(concurrency)
		for index, record := range result.Records {
			group.Go(func() error {
				found[index] = checkPointer(ctx, objects, payload.DecodePointer(record.Payload))
				return nil
			})
		}
		_ = group.Wait() // No call returns an error.
		status, err = readStatus()
		for index, problem := range found {
			if problem != nil && result.Records[index].Offset >= status.Trimmed.Offset && !errors.Is(err, queue.ErrDeleted) {
				problems = append(problems, *problem)
			}
		}
		if position = result.Next; status.Trimmed.Offset > position.Offset {
			position = status.Trimmed
		}
	}
	return problems, err
}

// checkPointer returns nil for a nil pointer.
func checkPointer(ctx context.Context, objects *objstore.Store, pointer *payload.Pointer) *Problem {
	if pointer == nil {
		return nil
	}
	var intact []string
	kind := KindMissing
	for _, location := range objects.Locations() {
		switch _, err := pointer.ReadCopy(ctx, objects, location); {
		case err == nil:
			if intact = append(intact, location); len(intact) >= objects.CopyCount() && objects.CheckZones(ctx, intact) == nil {
				return nil
			}
		case !errors.Is(err, payload.ErrUnreadable):
			kind = KindUnreadable
		case !errors.Is(err, objstore.ErrNotFound):
			kind = KindCorrupt
		}
	}
	detail := fmt.Sprintf("a queued request of tenant %q has %d intact copies: expected %d", pointer.Tenant.ID, len(intact), objects.CopyCount())
	if len(intact) >= objects.CopyCount() {
		kind, detail = KindUnderReplicated, fmt.Sprintf("the intact copies of a queued request of tenant %q: %v", pointer.Tenant.ID, objects.CheckZones(ctx, intact))
	}
	return &Problem{Kind: kind, Object: pointer.Object.FormatName(), Detail: detail}
}
