// Package workload generates deterministic NDJSON telemetry for tests,
// benchmarks and the demo: the reference corpus, and variations that remove
// one of its regularities each.
package workload

import (
	"math/rand/v2"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RequestEventCount is the size of a reference request. That many consecutive
// events come from one host, as an agent batches them.
const RequestEventCount = 250

// ResourceNames lists the fields that all events of one pod share.
var ResourceNames = []string{"service", "version", "env", "region", "host", "k8s.namespace", "k8s.pod"}

const defaultEventsPerSecond = 20_000

// GetMixTable returns the table of request number requestIndex in the reference
// mix: 60% logs, 30% spans and 10% events.
func GetMixTable(requestIndex int) tenant.Table {
	const logs, spans, events = tenant.Logs, tenant.Spans, tenant.Events
	return [10]tenant.Table{logs, spans, logs, logs, spans, logs, events, logs, spans, logs}[requestIndex%10]
}

// Config configures a [Generator]. The zero value is valid.
type Config struct {
	Seed  uint64
	Shape Shape
	// Start is the time of the first event. The default is 2027-01-01T00:00:00Z.
	Start time.Time
	// EventsPerSecond sets the spacing of event times. The default is 20,000.
	EventsPerSecond float64
	// AppendFields, if not nil, appends further members to each event, each
	// preceded by a comma: for example `,"sequence":17`.
	AppendFields func(dst []byte) []byte
}

// Generator produces events. Equal configurations and calls give equal bytes.
// It holds about 150 KB, and is not safe for concurrent use.
type Generator struct {
	config Config
	corpus *corpus
	// shapeRandom is separate from the corpus's source, so that every shape
	// contains the reference events of the same seed.
	shapeRandom *rand.Rand
	eventIndex  int
	// startIndex is the eventIndex that config.Start refers to.
	startIndex int
	scratch    []byte
	members    [][]byte
}

// NewGenerator returns a Generator positioned at the first event.
func NewGenerator(config Config) *Generator {
	if config.Start.IsZero() {
		config.Start = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	}
	if config.EventsPerSecond == 0 {
		config.EventsPerSecond = defaultEventsPerSecond
	}
	return &Generator{config: config, corpus: newCorpus(config.Seed), shapeRandom: rand.New(rand.NewPCG(config.Seed, 1))}
}

// SetTime sets the time of the next event. Each event's timestamp is up to
// three intervals later than its nominal time, so neighbours are out of order.
func (g *Generator) SetTime(start time.Time) { g.config.Start, g.startIndex = start, g.eventIndex }

// AppendEvents appends eventCount events of a table to dst, one per line.
func (g *Generator) AppendEvents(dst []byte, table tenant.Table, eventCount int) []byte {
	interval := float64(time.Second) / g.config.EventsPerSecond
	for range eventCount {
		if g.eventIndex%RequestEventCount == 0 {
			g.corpus.selectHost()
		}
		pod := g.corpus.selectPod()
		position := float64(g.eventIndex-g.startIndex) + 3*g.corpus.random.Float64()
		out := output(append(dst, '{'))
		membersStart := len(out)
		out = out.add(`"timestamp":"`).addTime(g.config.Start.Add(time.Duration(interval*position))).add(`",`, pod.resource, ",")
		switch table {
		case tenant.Logs:
			out = g.corpus.appendLog(out, pod)
		case tenant.Spans:
			out = g.corpus.appendSpan(out)
		case tenant.Events:
			out = g.corpus.appendEvent(out)
		}
		dst = g.applyShape(out, membersStart)
		if g.config.AppendFields != nil {
			dst = g.config.AppendFields(dst)
		}
		dst = append(dst, "}\n"...)
		g.eventIndex++
	}
	return dst
}
