package bench

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	// corpusBodyBytes is the size at which a request body is sent.
	corpusBodyBytes = 2 << 20
	corpusSenders   = 32
	// sampledRequestCount is the number of requests from which literals are taken.
	sampledRequestCount = 256
)

var corpusStart = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// queryCorpus describes the events of a query benchmark. Equal values generate equal events.
type queryCorpus struct {
	seed       uint64
	shape      workload.Shape
	eventCount int
	// hasSmallSpans selects spans of three fields in place of the reference mix, so that a billion fit on a small disk.
	hasSmallSpans bool
}

func (c queryCorpus) getName() string {
	shape := c.shape.String()
	if c.hasSmallSpans {
		shape = "small-spans"
	}
	return fmt.Sprintf("query-%s-%d-%d", shape, c.eventCount, c.seed)
}

func (c queryCorpus) getTable(requestIndex int) tenant.Table {
	if c.hasSmallSpans {
		return tenant.Spans
	}
	return c.shape.GetTable(requestIndex)
}

func (c queryCorpus) listQueriedTables() []tenant.Table {
	if c.shape.HasOnlyLogs() {
		return []tenant.Table{tenant.Logs}
	}
	return []tenant.Table{tenant.Logs, tenant.Spans}
}

// getBlockEventCount returns the number of events from one generator. Blocks are generated in parallel.
func (c queryCorpus) getBlockEventCount() int {
	if c.shape.HasOnlyLogs() || c.hasSmallSpans {
		return workload.LogBlockEventCount
	}
	return 10_000_000 // Each block has other pods.
}

// appendEventsFunc appends count events of table to dst.
type appendEventsFunc func(dst []byte, table tenant.Table, count int) []byte

func (c queryCorpus) newBlockGenerator(blockIndex int) appendEventsFunc {
	const interval = 50 * time.Microsecond // The default of the workload package.
	seed, start := c.seed+uint64(blockIndex), corpusStart.Add(time.Duration(blockIndex*c.getBlockEventCount())*interval)
	if c.shape.HasOnlyLogs() {
		return workload.NewLogBlockGenerator(c.shape, c.seed, blockIndex).AppendEvents
	} else if !c.hasSmallSpans {
		return workload.NewGenerator(workload.Config{Seed: seed, Shape: c.shape, Start: start}).AppendEvents
	}
	random, now := rand.New(rand.NewPCG(seed, 0)), start.UnixMicro()
	return func(dst []byte, _ tenant.Table, count int) []byte {
		for count > 0 {
			// As in the reference corpus, a trace has 1 to 8 spans.
			prefix := fmt.Appendf(make([]byte, 0, 80), `{"trace_id":"%016x%016x","span_index":`, random.Uint64(), random.Uint64())
			for index := range min(count, 1+random.IntN(8)) {
				dst = append(append(append(dst, prefix...), byte('0'+index)), `,"timestamp":`...)
				dst = append(strconv.AppendInt(dst, now, 10), "}\n"...)
				now += interval.Microseconds()
				count--
			}
		}
		return dst
	}
}

// generate passes all events to send, in concurrent calls.
func (c queryCorpus) generate(ctx context.Context, send func(context.Context, tenant.Table, []byte) error) error {
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(corpusSenders)
	var blocks errgroup.Group
	blocks.SetLimit(max(1, runtime.GOMAXPROCS(0)/4))
	for first := 0; first < c.eventCount; first += c.getBlockEventCount() {
		blocks.Go(func() error {
			appendEvents, bodies := c.newBlockGenerator(first/c.getBlockEventCount()), map[tenant.Table][]byte{}
			flush := func(table tenant.Table) {
				body := bodies[table]
				delete(bodies, table)
				senders.Go(func() error { return send(ctx, table, body) })
			}
			remainingCount := min(c.getBlockEventCount(), c.eventCount-first)
			for requestIndex := 0; remainingCount > 0 && ctx.Err() == nil; requestIndex++ {
				table, count := c.getTable(requestIndex), min(remainingCount, workload.RequestEventCount)
				if bodies[table] == nil {
					bodies[table] = make([]byte, 0, corpusBodyBytes+corpusBodyBytes/8)
				}
				if bodies[table] = appendEvents(bodies[table], table, count); len(bodies[table]) >= corpusBodyBytes {
					flush(table)
				}
				remainingCount -= count
			}
			for table := range bodies {
				flush(table)
			}
			return nil
		})
	}
	_ = blocks.Wait() // Blocks report no errors.
	return senders.Wait()
}

// sampleRequests yields requests at even distances. A body is valid until the next one.
func (c queryCorpus) sampleRequests() iter.Seq2[tenant.Table, []byte] {
	return func(yield func(tenant.Table, []byte) bool) {
		requestCount, requestsPerBlock := c.eventCount/workload.RequestEventCount, c.getBlockEventCount()/workload.RequestEventCount
		var appendEvents appendEventsFunc
		var body []byte
		// The stride is not in phase with the mix of tables.
		for sampled, next := 0, 0; sampled < requestCount; sampled += requestCount/sampledRequestCount/10*10 + 1 {
			for next = max(next, sampled-sampled%requestsPerBlock); next <= sampled; next++ {
				if next%requestsPerBlock == 0 {
					appendEvents = c.newBlockGenerator(next / requestsPerBlock)
				}
				body = appendEvents(body[:0], c.getTable(next), workload.RequestEventCount)
			}
			if !yield(c.getTable(sampled), body) {
				return
			}
		}
	}
}
