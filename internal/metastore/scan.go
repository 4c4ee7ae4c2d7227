package metastore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/retry"
)

// scanPrefix passes every key under prefix to visit, in order and in chunks, and returns the revision that it read,
// which is linearizable. After a member fails it resumes behind the last key, so visit sees each key once.
func (c *Client) scanPrefix(ctx context.Context, prefix string, visit func([]*mvccpb.KeyValue) error) (int64, error) {
	revision, err := c.ReadRevision(ctx)
	if err != nil {
		return 0, err
	}
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Revision: revision}
	var delay retry.Backoff
	for failureCount := 1; ; failureCount++ {
		e := c.getPreferredEndpoint()
		var visitError error
		err := e.streamRange(ctx, request, func(results []*mvccpb.KeyValue) error {
			failureCount = 1
			request = &pb.RangeRequest{Key: []byte(string(results[len(results)-1].Key) + "\x00"), RangeEnd: request.RangeEnd, Revision: revision}
			visitError = visit(results)
			return visitError
		})
		if err == nil || visitError != nil {
			return revision, visitError
		}
		if permanent := classifyPermanentError(err); permanent != nil {
			return 0, permanent
		}
		c.reportFailure(e)
		if failureCount > len(c.endpoints) || !delay.Wait(ctx) {
			return 0, newUnavailableError(ctx, e, err)
		}
	}
}

// scanPrefixStale is scanPrefix on the local state of the reachable member with the highest revision. It needs no quorum.
func (c *Client) scanPrefixStale(ctx context.Context, prefix string, visit func([]*mvccpb.KeyValue) error) (int64, error) {
	revisions := make([]int64, len(c.endpoints))
	var group sync.WaitGroup
	for index, e := range c.endpoints {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			if response, err := e.kv.Get(ctx, rootPrefix, clientv3.WithCountOnly(), clientv3.WithSerializable()); err == nil {
				revisions[index] = response.Header.Revision
			}
		})
	}
	group.Wait()
	revision := slices.Max(revisions)
	if revision == 0 {
		return 0, fmt.Errorf("%w: no member answers", ErrUnavailable)
	}
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Revision: revision, Serializable: true}
	return revision, c.endpoints[slices.Index(revisions, revision)].streamRange(ctx, request, visit)
}

// streamRange passes the non-empty chunks of a range to visit. Time spent in visit does not count toward the timeout.
func (e *endpoint) streamRange(ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) error {
	if !request.Serializable {
		ctx = clientv3.WithRequireLeader(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(maxAttemptTimeout, cancel)
	defer timeout.Stop()
	stream, err := pb.NewKVClient(e.connection).RangeStream(ctx, request)
	for err == nil {
		var chunk *pb.RangeStreamResponse
		chunk, err = stream.Recv()
		timeout.Stop()
		if results := chunk.GetRangeResponse().GetKvs(); len(results) > 0 {
			err = visit(results)
		}
		timeout.Reset(maxAttemptTimeout)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// listValues decodes every value under prefix, in key order, and returns the revision of the read.
func listValues[Value any](ctx context.Context, c *Client, prefix string, decode func(*mvccpb.KeyValue) (Value, error)) ([]Value, int64, error) {
	var values []Value
	revision, err := c.scanPrefix(ctx, prefix, func(results []*mvccpb.KeyValue) error {
		for _, stored := range results {
			value, err := decode(stored)
			if err != nil {
				return err
			}
			values = append(values, value)
		}
		return nil
	})
	if err != nil {
		return nil, 0, fmt.Errorf("list %s: %w", prefix, err)
	}
	return values, revision, nil
}
