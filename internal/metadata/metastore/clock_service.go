package metastore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	clockServiceName  = "zorvane.metastore.Clock"
	clockReadInterval = time.Second
)

// RegisterClockService adds a service that returns the wall time to a member's gRPC server.
func RegisterClockService(server *grpc.Server) {
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: clockServiceName,
		Methods: []grpc.MethodDesc{{
			MethodName: "Read",
			Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				return timestamppb.New(clock.Now()), nil
			},
		}},
	}, nil)
}

// ReadMemberClocks returns, for each member that answers, a lower bound on its wall time when this process started, by the monotonic
// clock of [clock.GetUptime]. It fails unless a majority answers.
func (c DocumentStore) ReadMemberClocks(ctx context.Context) (startTimes []time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.AttemptTimeout)
	defer cancel()
	var mutex sync.Mutex // Guards startTimes.
	var group sync.WaitGroup
	for _, endpoint := range c.etcd.Endpoints {
		group.Go(func() {
			var reading timestamppb.Timestamp
			if endpoint.Connection.Invoke(ctx, "/"+clockServiceName+"/Read", &emptypb.Empty{}, &reading) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				if startTime := reading.AsTime().Add(-clock.GetUptime()); ctx.Err() == nil { // After a pause, the reading is outdated.
					startTimes = append(startTimes, startTime)
				}
			}
		})
	}
	if group.Wait(); 2*len(startTimes) <= len(c.etcd.Endpoints) {
		return nil, fmt.Errorf("%w: %d of %d members report their time", metaapi.ErrUnavailable, len(startTimes), len(c.etcd.Endpoints))
	}
	return startTimes, nil
}

// FollowMemberClocks keeps the members' time in GetWallTime current until ctx ends. Without a majority, that time advances by the monotonic clock.
func (c *Client) FollowMemberClocks(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = clockReadInterval {
		if members, err := c.ReadMemberClocks(ctx); err == nil {
			previous := cmp.Or(c.memberStartTime.Load(), &time.Time{})
			c.memberStartTime.Store(new(clock.SelectMedian(*previous, members)))
		}
	}
}

// GetWallTime returns the later of this process's wall time and the members' median, if FollowMemberClocks has read that. An early
// time would hide expired claims from writers, and bill events to an hour that is final.
func (c *connection) GetWallTime() time.Time {
	now := clock.Now()
	if startTime := c.memberStartTime.Load(); startTime != nil {
		if memberTime := startTime.Add(clock.GetUptime()); memberTime.After(now) {
			return memberTime
		}
	}
	return now
}
