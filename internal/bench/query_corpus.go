package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/workload"
)

const (
	// corpusBlockEvents is the number of events from one generator. Blocks are generated in parallel.
	corpusBlockEvents = 10_000_000
	// corpusBodyBytes is the size at which a request body is sent.
	corpusBodyBytes = 2 << 20
	corpusSenders   = 32
	// corpusEventInterval is the spacing of event times, which is the default of the workload package.
	corpusEventInterval = 50 * time.Microsecond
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
	return workload.GetMixTable(requestIndex)
}

// appendEventsFunc appends count events of table to dst.
type appendEventsFunc func(dst []byte, table tenant.Table, count int) []byte

func (c queryCorpus) newBlockGenerator(blockIndex int) appendEventsFunc {
	seed, start := c.seed+uint64(blockIndex), corpusStart.Add(time.Duration(blockIndex)*corpusBlockEvents*corpusEventInterval)
	if !c.hasSmallSpans {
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
				now += corpusEventInterval.Microseconds()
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
	for first := 0; first < c.eventCount; first += corpusBlockEvents {
		blocks.Go(func() error {
			appendEvents, bodies := c.newBlockGenerator(first/corpusBlockEvents), map[tenant.Table][]byte{}
			flush := func(table tenant.Table) {
				body := bodies[table]
				delete(bodies, table)
				senders.Go(func() error { return send(ctx, table, body) })
			}
			remainingCount := min(corpusBlockEvents, c.eventCount-first)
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

// lookupKeys holds values that occur in few events of a corpus.
type lookupKeys struct {
	token, traceID string
	// spanCount is the number of spans with traceID.
	spanCount int
}

var (
	rareTokenPattern = regexp.MustCompile(`"message":"[a-z]+ (\d{7}) `)
	traceIDPattern   = regexp.MustCompile(`"trace_id":"([0-9a-f]+)"`)
)

// findLookupKeys takes the keys from the first requests of the middle block.
func (c queryCorpus) findLookupKeys() (keys lookupKeys) {
	appendEvents := c.newBlockGenerator((c.eventCount - 1) / corpusBlockEvents / 2)
	for requestIndex := range 10 {
		table := c.getTable(requestIndex)
		body := appendEvents(nil, table, workload.RequestEventCount)
		if match := rareTokenPattern.FindSubmatch(body); match != nil && keys.token == "" {
			keys.token = string(match[1])
		}
		if table == tenant.Spans && keys.traceID == "" {
			keys.traceID = string(traceIDPattern.FindSubmatch(body)[1])
			keys.spanCount = len(regexp.MustCompile(keys.traceID).FindAllIndex(body, -1))
		}
	}
	return keys
}
