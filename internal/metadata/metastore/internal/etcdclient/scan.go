package etcdclient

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
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// ScanPrefix passes every key under prefix to visit, in order and in chunks, and returns the revision that it read,
// which is linearizable. After a member fails it resumes behind the last key, so visit receives each key once.
func (c *Client) ScanPrefix(ctx context.Context, prefix string, visit func([]*mvccpb.KeyValue) error) (int64, error) {
	revision, err := c.ReadRevision(ctx)
	if err != nil {
		return 0, err
	}
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Revision: revision}
	_, err = c.scanRange(ctx, c.getPreferredEndpoint(), request, visit)
	return revision, err
}

// scanRange starts on e, and continues on the preferred member after a failure. It returns the last one that it used.
func (c *Client) scanRange(ctx context.Context, e *Endpoint, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*Endpoint, error) {
	var delay retry.Backoff
	for failureCount := 1; ; failureCount, e = failureCount+1, c.getPreferredEndpoint() {
		var visitError error
		err := e.streamRange(ctx, request, func(results []*mvccpb.KeyValue) error {
			failureCount = 1
			request = &pb.RangeRequest{Key: []byte(string(results[len(results)-1].Key) + "\x00"), RangeEnd: request.RangeEnd, Revision: request.Revision}
			visitError = visit(results)
			return visitError
		})
		if err == nil || visitError != nil {
			return e, visitError
		}
		if permanent := classifyPermanentError(err); permanent != nil {
			return e, permanent
		}
		c.reportFailure(e)
		if failureCount > len(c.Endpoints) || !delay.Wait(ctx) {
			return e, NewUnavailableError(ctx, e, err)
		}
	}
}

// ScanRanges reads the ranges between consecutive bounds at revision, from all members at once. A member takes ranges only
// once it has answered, so a frozen one delays nothing. Calls of visit with different indexes are concurrent.
func (c *Client) ScanRanges(ctx context.Context, bounds []string, revision int64, visit func(index int, results []*mvccpb.KeyValue) error) error {
	group, ctx := errgroup.WithContext(ctx)
	idle, preferred := make(chan *Endpoint, len(c.Endpoints)), c.getPreferredEndpoint()
	for _, e := range c.Endpoints {
		go func() {
			if e != preferred {
				if _, err := e.KV.Get(ctx, bounds[0], clientv3.WithCountOnly()); err != nil {
					return
				}
			}
			idle <- e
		}()
	}
	for index := range len(bounds) - 1 {
		e := <-idle
		group.Go(func() error {
			defer func() { idle <- e }()
			request := &pb.RangeRequest{Key: []byte(bounds[index]), RangeEnd: []byte(bounds[index+1]), Revision: revision}
			var err error
			e, err = c.scanRange(ctx, e, request, func(results []*mvccpb.KeyValue) error { return visit(index, results) })
			return err
		})
	}
	return group.Wait()
}

// ScanPrefixStale is ScanPrefix on the local state of the reachable member with the highest revision. It needs no quorum.
func (c *Client) ScanPrefixStale(ctx context.Context, prefix string, visit func([]*mvccpb.KeyValue) error) (int64, error) {
	revisions := make([]int64, len(c.Endpoints))
	var group sync.WaitGroup
	for index, e := range c.Endpoints {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
			defer cancel()
			if response, err := e.KV.Get(ctx, schema.RootPrefix, clientv3.WithCountOnly(), clientv3.WithSerializable()); err == nil {
				revisions[index] = response.Header.Revision
			}
		})
	}
	group.Wait()
	revision := slices.Max(revisions)
	if revision == 0 {
		return 0, fmt.Errorf("%w: no member answers", metaapi.ErrUnavailable)
	}
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Revision: revision, Serializable: true}
	return revision, c.Endpoints[slices.Index(revisions, revision)].streamRange(ctx, request, visit)
}

// streamRange passes the non-empty chunks of a range to visit. Time spent in visit does not count toward the timeout.
func (e *Endpoint) streamRange(ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) error {
	if !request.Serializable {
		ctx = clientv3.WithRequireLeader(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(maxAttemptTimeout, cancel)
	defer timeout.Stop()
	stream, err := pb.NewKVClient(e.Connection).RangeStream(ctx, request)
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

// ListValues decodes every value under prefix, in key order, and returns the revision of the read.
func ListValues[Value any](ctx context.Context, c *Client, prefix string, decode func(*mvccpb.KeyValue) (Value, error)) ([]Value, int64, error) {
	var values []Value
	revision, err := c.ScanPrefix(ctx, prefix, func(results []*mvccpb.KeyValue) error {
		page, err := schema.DecodeAll(results, decode)
		values = append(values, page...)
		return err
	})
	if err != nil {
		return nil, 0, fmt.Errorf("list %s: %w", prefix, err)
	}
	return values, revision, nil
}
