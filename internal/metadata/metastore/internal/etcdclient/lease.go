package etcdclient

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

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// renewalsPerTTL leaves time to fail over twice before a lease expires.
const renewalsPerTTL = 4

// GrantLease creates an etcd lease. The ID is chosen here, so that a retry does not create a second one.
func (c *Client) GrantLease(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	request := &pb.LeaseGrantRequest{ID: 1 + rand.Int64N(math.MaxInt64), TTL: int64(ttl.Seconds())}
	return CallWithFailover(ctx, c, func(ctx context.Context, e *Endpoint) (clientv3.LeaseID, error) {
		_, err := e.lease.LeaseGrant(ctx, request)
		if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist) {
			err = nil
		}
		return clientv3.LeaseID(request.ID), err
	})
}

// MaintainLease renews a lease until it has expired or ctx ends, and then revokes it. While the metastore is
// unavailable it keeps trying, because etcd extends every lease when it elects a leader.
func (c *Client) MaintainLease(ctx context.Context, id clientv3.LeaseID, ttl time.Duration) {
	// Renewals are aligned to the wall clock, so that the leader wakes once for those of all nodes. No wait exceeds interval.
	interval := ttl / renewalsPerTTL
	for retry.Sleep(ctx, interval-time.Duration(uint64(clock.Now().UnixNano())%uint64(interval))) {
		if err := c.renewLease(ctx, id); errors.Is(err, metaapi.ErrLeaseExpired) {
			return
		}
	}
	c.RevokeLease(ctx, id)
}

func (c *Client) renewLease(ctx context.Context, id clientv3.LeaseID) error {
	response, err := CallWithFailover(ctx, c, func(ctx context.Context, e *Endpoint) (*pb.LeaseKeepAliveResponse, error) {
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

// RevokeLease deletes a lease and its keys, even if ctx has ended. It tries only briefly: the lease expires anyway.
func (c *Client) RevokeLease(ctx context.Context, id clientv3.LeaseID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), AttemptTimeout/2)
	defer cancel()
	_, _ = CallWithFailover(ctx, c, func(ctx context.Context, e *Endpoint) (*pb.LeaseRevokeResponse, error) {
		return e.lease.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(id)})
	})
}

// CreateLeasedKey stores value under key, attached to lease, unless key exists or one of conditions fails. It returns
// the key as it then is, which belongs to the caller if it has the caller's lease.
func (c *Client) CreateLeasedKey(ctx context.Context, key, value string, lease clientv3.LeaseID, conditions ...clientv3.Cmp) (*mvccpb.KeyValue, error) {
	read := clientv3.OpGet(key)
	response, err := c.RunTransaction(ctx,
		append([]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", 0)}, conditions...),
		[]clientv3.Op{clientv3.OpPut(key, value, clientv3.WithLease(lease)), read},
		[]clientv3.Op{read})
	if err != nil {
		return nil, err
	}
	return GetFirstResult(response, len(response.Responses)-1), nil
}
