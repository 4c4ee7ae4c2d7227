// Package workload generates deterministic NDJSON telemetry for tests,
// benchmarks and the demo: the reference corpus, variations that remove
// one of its regularities each, and corpora of logs.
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
	logs, spans, events := tenant.Logs, tenant.Spans, tenant.Events
	return [10]tenant.Table{logs, spans, logs, logs, spans, logs, events, logs, spans, logs}[requestIndex%10]
}

// Config configures a [Generator]. The zero value is valid.
type Config struct {
	Seed  uint64
	Shape Shape
	// Stream selects other events of the same sources and templates, if Shape.HasOnlyLogs.
	Stream uint64
	// Start is the time of the first event. The default is 2027-01-01T00:00:00Z.
	Start time.Time
	// EventsPerSecond sets the spacing of event times. The default is 20,000.
	EventsPerSecond float64
	// AppendFields, if not nil, appends further members to each event, each
	// preceded by a comma: for example `,"sequence":17`.
	AppendFields func(dst []byte) []byte
}

// logCorpus produces the events of a shape that has only logs.
type logCorpus interface {
	// selectHost starts a request.
	selectHost()
	// appendMembers appends the members that follow the timestamp.
	appendMembers(out output, eventTime time.Time) output
}

// Generator produces events. Equal configurations and calls give equal bytes.
// It holds under 1 MB, and is not safe for concurrent use.
type Generator struct {
	config Config
	// Exactly one of corpus and logs is set.
	corpus *corpus
	logs   logCorpus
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
	if !config.Shape.HasOnlyLogs() {
		return &Generator{config: config, corpus: newCorpus(config.Seed), shapeRandom: rand.New(rand.NewPCG(config.Seed, 1))}
	}
	g := &Generator{config: config, shapeRandom: rand.New(rand.NewPCG(config.Seed, ^config.Stream))}
	switch config.Shape {
	case Kubernetes:
		g.logs = newKubernetesCorpus(config.Seed, config.Stream)
	case Loki:
		g.logs = newLokiCorpus(config.Seed, config.Stream)
	default:
		g.logs = newJournaldCorpus(config.Seed, config.Stream)
	}
	return g
}

// LogBlockEventCount is the number of events in a block of [NewLogBlockGenerator].
const LogBlockEventCount = 20_000

// NewLogBlockGenerator returns the generator of one block of an endless corpus with 2,000 events per second. Any block can be
// generated without the others. REQUIRES: shape.HasOnlyLogs().
func NewLogBlockGenerator(shape Shape, seed uint64, blockIndex int) *Generator {
	g := NewGenerator(Config{Seed: seed, Stream: uint64(blockIndex), Shape: shape, EventsPerSecond: 2000})
	g.eventIndex = blockIndex * LogBlockEventCount
	return g
}

// SetTime sets the time of the next event. Each event's timestamp is up to
// three intervals later than its nominal time, so neighbours are out of order.
func (g *Generator) SetTime(start time.Time) { g.config.Start, g.startIndex = start, g.eventIndex }

// AppendEvents appends eventCount events of a table to dst, one per line.
func (g *Generator) AppendEvents(dst []byte, table tenant.Table, eventCount int) []byte {
	for range eventCount {
		if dst = append(dst, '{'); g.logs != nil {
			dst = g.appendLogMembers(dst)
		} else {
			dst = g.appendReferenceMembers(dst, table)
		}
		if g.config.AppendFields != nil {
			dst = g.config.AppendFields(dst)
		}
		dst = append(dst, "}\n"...)
		g.eventIndex++
	}
	return dst
}

// computeTime returns the nominal time of the next event, plus delay intervals.
func (g *Generator) computeTime(delay float64) time.Time {
	interval := float64(time.Second) / g.config.EventsPerSecond
	return g.config.Start.Add(time.Duration(interval * (float64(g.eventIndex-g.startIndex) + delay))).UTC()
}

func (g *Generator) appendLogMembers(out output) output {
	if g.eventIndex%RequestEventCount == 0 {
		g.logs.selectHost()
	}
	eventTime := g.computeTime(0.9 * g.shapeRandom.Float64()) // Times are distinct, so the newest n events are well defined.
	return g.logs.appendMembers(out.add(`"timestamp":"`).addTime(eventTime).add(`",`), eventTime)
}

func (g *Generator) appendReferenceMembers(out output, table tenant.Table) output {
	if g.eventIndex%RequestEventCount == 0 {
		g.corpus.selectHost()
	}
	pod, membersStart := g.corpus.selectPod(), len(out)
	out = out.add(`"timestamp":"`).addTime(g.computeTime(3*g.corpus.random.Float64())).add(`",`, pod.resource, ",")
	switch table {
	case tenant.Logs:
		out = g.corpus.appendLog(out, pod)
	case tenant.Spans:
		out = g.corpus.appendSpan(out)
	case tenant.Events:
		out = g.corpus.appendEvent(out)
	}
	return g.applyShape(out, membersStart)
}
