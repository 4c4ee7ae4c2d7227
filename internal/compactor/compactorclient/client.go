package compactorclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// Role is the role name of compactor nodes.
const Role = "compactor"

const (
	// A job takes from milliseconds to minutes, so a frozen or unreachable compactor is detected by pings.
	pingInterval = time.Second
	// A compactor that is short of CPU answers late, and abandoning its jobs would only repeat them. So the timeout of its
	// pings is twice its slowest ping within slowPingMemory, between these bounds.
	minPingTimeout = 4 * time.Second
	maxPingTimeout = 2 * time.Minute
	slowPingMemory = 10 * time.Minute
	// jobTimeout bounds a job on a compactor that answers pings, including its wait for memory.
	jobTimeout = 15 * time.Minute
)

// The procedures of a compactor.
var (
	JobProcedure         = rpc.Procedure[Job, Result]("compactor/RunJob")
	ReplayProcedure      = rpc.Procedure[Replay, ReplayResult]("compactor/ReplayRecord")
	ReplayBatchProcedure = rpc.Procedure[ReplayBatch, ReplayResult]("compactor/ReplayBatch")
	PingProcedure        = rpc.Procedure[struct{}, struct{}]("compactor/Ping")
)

// ErrLostDuringJob marks the failure of a compactor that answered just before the job, which may therefore have crashed it.
var ErrLostDuringJob = errors.New("the compactor became unreachable during the job")

// CodeStoreFull is the error code of a job whose outputs the object store had no space for.
const CodeStoreFull = "object_store_full"

// Client sends jobs to compactors.
type Client struct {
	RPC *rpc.Client

	mutex     sync.Mutex
	slowPings map[string]slowPing // by URL
}

type slowPing struct {
	duration time.Duration
	expiry   time.Time
}

func (c *Client) getPingTimeout(url string) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.slowPings, func(_ string, slowest slowPing) bool { return time.Now().After(slowest.expiry) })
	return min(max(2*c.slowPings[url].duration, minPingTimeout), maxPingTimeout)
}

func (c *Client) recordPing(url string, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration > max(c.slowPings[url].duration, minPingTimeout/2) {
		if c.slowPings == nil {
			c.slowPings = map[string]slowPing{}
		}
		c.slowPings[url] = slowPing{duration: duration, expiry: time.Now().Add(slowPingMemory)}
	}
}

// RunJob runs job on the compactor at url. It fails if the compactor stops answering: within a few seconds, unless it was slow before.
func (c *Client) RunJob(ctx context.Context, url string, job *Job) (*Result, error) {
	if err := c.pingCompactor(ctx, url); err != nil {
		return nil, err
	}
	result, err := callWhileAlive(ctx, c, JobProcedure, url, job)
	if ctx.Err() == nil && apierror.HasCode(err, rpc.CodeUnreachable) {
		err = fmt.Errorf("%w: %w", ErrLostDuringJob, err)
	}
	return result, err
}

// ReplayRecord makes the compactor at url upload a pack with the rows of a quarantined record.
func (c *Client) ReplayRecord(ctx context.Context, url string, replay *Replay) (*ReplayResult, error) {
	return callWhileAlive(ctx, c, ReplayProcedure, url, replay)
}

// ReplayBatch makes the compactor at url upload a pack with the rows of several quarantined records. It requires cluster version 3.
func (c *Client) ReplayBatch(ctx context.Context, url string, replay *ReplayBatch) (*ReplayResult, error) {
	return callWhileAlive(ctx, c, ReplayBatchProcedure, url, replay)
}

func callWhileAlive[Request, Response any](ctx context.Context, c *Client, procedure rpc.Procedure[Request, Response], url string, request *Request) (*Response, error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, jobTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(c.pingUntilFailure(ctx, url)) }()
	result, err := procedure.Call(ctx, c.RPC, url, request)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return result, err
}

func (c *Client) pingUntilFailure(ctx context.Context, url string) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pingInterval):
		}
		if err := c.pingCompactor(ctx, url); err != nil {
			return err
		}
	}
}

func (c *Client) pingCompactor(ctx context.Context, url string) error {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.getPingTimeout(url))
	defer cancel()
	_, err := PingProcedure.Call(ctx, c.RPC, url, &struct{}{})
	c.recordPing(url, time.Since(start))
	if err != nil {
		return fmt.Errorf("compactor does not answer pings: %w", err)
	}
	return nil
}
