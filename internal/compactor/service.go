package compactor

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/rpc"
)

// Role is the role name of compactor nodes.
const Role = "compactor"

const (
	// A job takes from milliseconds to minutes, so a frozen or unreachable compactor is detected by pings.
	pingInterval = time.Second
	pingTimeout  = 4 * time.Second
	// jobTimeout bounds a job on a compactor that answers pings, including its wait for memory.
	jobTimeout = 15 * time.Minute
)

var (
	runJob       = rpc.Procedure[Job, Result]("compactor/RunJob")
	replayRecord = rpc.Procedure[Replay, ReplayResult]("compactor/ReplayRecord")
	ping         = rpc.Procedure[struct{}, struct{}]("compactor/Ping")
)

// Serve registers the executor's procedures on mux.
func (e *Executor) Serve(mux *http.ServeMux) {
	runJob.Handle(mux, e.RunJob)
	replayRecord.Handle(mux, e.ReplayRecord)
	ping.Handle(mux, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
}

// Client sends jobs to compactors.
type Client struct {
	RPC *rpc.Client
}

// RunJob runs job on the compactor at url. It fails within a few seconds if the compactor stops answering.
func (c Client) RunJob(ctx context.Context, url string, job *Job) (*Result, error) {
	return callWhileAlive(ctx, c, runJob, url, job)
}

// ReplayRecord is [Executor.ReplayRecord] on the compactor at url.
func (c Client) ReplayRecord(ctx context.Context, url string, replay *Replay) (*ReplayResult, error) {
	return callWhileAlive(ctx, c, replayRecord, url, replay)
}

func callWhileAlive[Request, Response any](ctx context.Context, c Client, procedure rpc.Procedure[Request, Response], url string, request *Request) (*Response, error) {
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

func (c Client) pingUntilFailure(ctx context.Context, url string) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pingInterval):
		}
		pingContext, cancel := context.WithTimeout(ctx, pingTimeout)
		_, err := ping.Call(pingContext, c.RPC, url, &struct{}{})
		cancel()
		if err != nil {
			return fmt.Errorf("compactor does not answer pings: %w", err)
		}
	}
}
