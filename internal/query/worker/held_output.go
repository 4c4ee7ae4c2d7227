package worker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// OutputLease is how long a worker holds the outputs of an exchange after the last one was added or their lease was renewed.
const OutputLease = 6 * time.Second

// CodeOutputLost means that a worker no longer has an output, because it restarted or the lease expired.
const CodeOutputLost = "query_output_lost"

// HoldPolicy tells a task to leave groups of at least MinBytes on its worker, as outputs of an exchange. The zero value holds none.
type HoldPolicy struct {
	ExchangeID string
	MinBytes   int64
}

func (p HoldPolicy) appliesTo(result *Result) bool {
	return p.ExchangeID != "" && result.ComputeSize() >= p.MinBytes
}

// Output describes the groups that one attempt of a task has left on a worker. They are immutable, and count only if a merge task
// names their ID. So the outputs of attempts that the coordinator did not accept are never merged.
type Output struct {
	ID uint64
	// IsSets distinguishes the sets of DISTINCT aggregates from states.
	IsSets bool
	// Sizes has the bytes of each partition.
	Sizes []int64
}

// ExchangeKey identifies the outputs that one execution of one plan has on a worker.
type ExchangeKey struct {
	Tenant tenant.Ref
	ID     string
}

// heldOutputs holds the outputs of all exchanges. The memory limits of their queries bound it.
type heldOutputs struct {
	mutex     sync.Mutex // guards exchanges and their outputs
	exchanges map[ExchangeKey]*heldExchange
}

type heldExchange struct {
	// query is open until the exchange ends, and is charged for outputs.
	query   *Query
	outputs map[uint64]heldOutput
	expiry  *time.Timer
}

type heldOutput struct {
	groups    *aggregate.PartitionedGroups
	byteCount int64
}

// holdPartials moves the groups of result to outputs, if policy asks for that.
func (q *Query) holdPartials(ctx context.Context, thread *Thread, p *plan.Plan, policy HoldPolicy, result *Result) error {
	if !policy.appliesTo(result) {
		return nil
	}
	return thread.Run(ctx, func() error {
		executor := exec.NewPartitionExecutor(p, thread.getOptions())
		defer executor.Close()
		for _, partial := range result.Partials {
			if err := executor.Merge(partial); err != nil {
				return err
			}
		}
		return q.holdExecutor(executor, policy.ExchangeID, result)
	})
}

// holdExecutor replaces the partial results of result by the state of executor, whose groups become outputs.
func (q *Query) holdExecutor(executor *exec.Executor, exchangeID string, result *Result) (err error) {
	if result.Outputs, err = q.HoldGroups(executor, exchangeID); err != nil {
		return err
	}
	remainder, err := executor.EncodePartial()
	result.Partials = []queryresult.Partial{remainder}
	return err
}

// HoldGroups moves the groups of executor to outputs of an exchange. REQUIRES: called inside Run of the executor's thread.
func (q *Query) HoldGroups(executor *exec.Executor, exchangeID string) (outputs []Output, err error) {
	states, sets, err := executor.TakePartitions()
	if err != nil {
		return nil, err
	}
	for _, groups := range []*aggregate.PartitionedGroups{states, sets} {
		output, byteCount := Output{ID: rand.Uint64(), IsSets: groups == sets, Sizes: groups.ListSizes()}, groups.ComputeMemorySize()
		if output.Sizes == nil {
			continue
		}
		if err := q.Budget().Reserve(byteCount); err != nil {
			q.worker.RenewOutputs(&RenewRequest{Exchange: ExchangeKey{q.tenant.Ref(), exchangeID}, ReleasedIDs: listOutputIDs(outputs)})
			return nil, err
		}
		q.addOutput(ExchangeKey{q.tenant.Ref(), exchangeID}, output.ID, heldOutput{groups, byteCount})
		outputs = append(outputs, output)
	}
	return outputs, nil
}

func listOutputIDs(outputs []Output) (ids []uint64) {
	for _, output := range outputs {
		ids = append(ids, output.ID)
	}
	return ids
}

func (q *Query) addOutput(key ExchangeKey, id uint64, output heldOutput) {
	w := q.worker
	w.held.mutex.Lock()
	defer w.held.mutex.Unlock()
	exchange := w.held.exchanges[key]
	if exchange == nil {
		exchange = &heldExchange{query: w.OpenQuery(q.tenant, q.id), outputs: map[uint64]heldOutput{}}
		exchange.expiry = time.AfterFunc(OutputLease, func() { w.RenewOutputs(&RenewRequest{Exchange: key, IsEnded: true}) })
		w.held.exchanges[key] = exchange
	}
	exchange.outputs[id] = output
	exchange.expiry.Reset(OutputLease)
}

// RenewRequest drops the outputs with ReleasedIDs and renews the lease of the others, or drops all if IsEnded is set.
type RenewRequest struct {
	Exchange    ExchangeKey
	ReleasedIDs []uint64
	IsEnded     bool
}

// RenewResponse reports whether the worker had the exchange.
type RenewResponse struct{ Exists bool }

// RenewOutputs applies request.
func (w *Worker) RenewOutputs(request *RenewRequest) *RenewResponse {
	w.held.mutex.Lock()
	defer w.held.mutex.Unlock()
	exchange := w.held.exchanges[request.Exchange]
	if exchange == nil {
		return &RenewResponse{}
	}
	for _, id := range request.ReleasedIDs {
		exchange.query.Budget().Release(exchange.outputs[id].byteCount)
		delete(exchange.outputs, id)
	}
	if exchange.expiry.Reset(OutputLease); request.IsEnded {
		for _, output := range exchange.outputs {
			exchange.query.Budget().Release(output.byteCount)
		}
		exchange.expiry.Stop()
		exchange.query.Close()
		delete(w.held.exchanges, request.Exchange)
	}
	return &RenewResponse{Exists: true}
}

// FetchRequest selects some partitions of outputs that one worker holds.
type FetchRequest struct {
	Exchange   ExchangeKey
	OutputIDs  []uint64
	Partitions aggregate.PartitionRange
	// ByteCount is the sum of their Sizes.
	ByteCount int64
}

// FetchOutputs returns the selected groups as one partial result. That counts toward the tenant's memory until ctx ends.
func (w *Worker) FetchOutputs(ctx context.Context, request *FetchRequest) (*Result, error) {
	query, selected := w.findOutputs(request)
	if query == nil {
		return nil, apierror.New(apierror.Internal, CodeOutputLost, "a query worker no longer holds the groups of exchange %s", request.Exchange.ID)
	}
	defer query.Close()
	if err := query.reserveResultMemory(ctx, request.ByteCount); err != nil {
		return nil, err
	}
	var partial queryresult.Partial
	thread := query.NewThread()
	err := thread.Run(ctx, func() error {
		for _, groups := range selected {
			partial = groups.AppendRange(partial, request.Partitions)
			if err := thread.Yield(); err != nil {
				return err
			}
		}
		return nil
	})
	return &Result{Partials: []queryresult.Partial{partial}}, err
}

// findOutputs returns the outputs of request and their query, which the caller must close, or nil if one is missing.
func (w *Worker) findOutputs(request *FetchRequest) (query *Query, selected []*aggregate.PartitionedGroups) {
	w.held.mutex.Lock()
	defer w.held.mutex.Unlock()
	exchange := w.held.exchanges[request.Exchange]
	if exchange == nil {
		return nil, nil
	}
	for _, id := range request.OutputIDs {
		output, exists := exchange.outputs[id]
		if !exists {
			return nil, nil
		}
		selected = append(selected, output.groups)
	}
	return w.OpenQuery(exchange.query.tenant, exchange.query.id), selected
}
