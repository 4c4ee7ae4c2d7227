package metastore

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// SessionTTL is how long a node counts as live, and a controller as elected, after its last renewal.
	SessionTTL = 5 * time.Second
	// renewalsPerTTL leaves time to fail over twice before a lease expires.
	renewalsPerTTL = 4
)

// grantLease creates an etcd lease. The ID is chosen here, so that a retry does not create a second one.
func (c *connection) grantLease(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	request := &pb.LeaseGrantRequest{ID: 1 + rand.Int64N(math.MaxInt64), TTL: int64(ttl.Seconds())}
	return callWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (clientv3.LeaseID, error) {
		_, err := e.lease.LeaseGrant(ctx, request)
		if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist) {
			err = nil
		}
		return clientv3.LeaseID(request.ID), err
	})
}

// maintainLease renews a lease until it has expired or ctx ends, and then revokes it. While the metastore is
// unavailable it keeps trying, because etcd extends every lease when it elects a leader.
func (c *connection) maintainLease(ctx context.Context, id clientv3.LeaseID, ttl time.Duration) {
	// Renewals are aligned to the wall clock, so that the leader wakes once for those of all nodes. No wait exceeds interval.
	interval := ttl / renewalsPerTTL
	for retry.Sleep(ctx, interval-time.Duration(uint64(clock.Now().UnixNano())%uint64(interval))) {
		if err := c.renewLease(ctx, id); errors.Is(err, ErrLeaseExpired) {
			return
		}
	}
	c.revokeLease(ctx, id)
}

func (c *connection) renewLease(ctx context.Context, id clientv3.LeaseID) error {
	response, err := callWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*pb.LeaseKeepAliveResponse, error) {
		stream, err := e.lease.LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv reports the stream's error.
		_ = stream.CloseSend()
		response, err := stream.Recv()
		if err == nil && response.TTL <= 0 {
			return nil, rpctypes.ErrLeaseNotFound
		}
		return response, err
	})
	if err == nil {
		c.preferLeader(response.Header.RaftTerm)
	}
	return err
}

// revokeLease deletes a lease and its keys, even if ctx has ended. It tries only briefly: the lease expires anyway.
func (c *connection) revokeLease(ctx context.Context, id clientv3.LeaseID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptTimeout/2)
	defer cancel()
	_, _ = callWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*pb.LeaseRevokeResponse, error) {
		return e.lease.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(id)})
	})
}

// createLeasedKey stores value under key, attached to lease, unless key exists or one of conditions fails. It returns
// the key as it then is, which belongs to the caller if it has the caller's lease.
func (c *connection) createLeasedKey(ctx context.Context, key, value string, lease clientv3.LeaseID, conditions ...clientv3.Cmp) (*mvccpb.KeyValue, error) {
	read := clientv3.OpGet(key)
	response, err := c.runTransaction(ctx,
		append([]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", 0)}, conditions...),
		[]clientv3.Op{clientv3.OpPut(key, value, clientv3.WithLease(lease)), read},
		[]clientv3.Op{read})
	if err != nil {
		return nil, err
	}
	return getFirstResult(response, len(response.Responses)-1), nil
}
