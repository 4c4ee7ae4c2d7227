package bench

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"iter"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	// defaultEventInterval is the spacing of event times within a request.
	defaultEventInterval = 50 * time.Microsecond
	// maxGenerators bounds the driver's memory. Tenants beyond it share a generator.
	maxGenerators = 256
	zeroFraction  = "000000"
)

// BodyFormat describes the events of a request.
type BodyFormat struct {
	RequestEvents int
	Shape         workload.Shape
	// EventInterval is the spacing of event times. 0 means defaultEventInterval.
	EventInterval time.Duration
	// PaddingBytes, if not 0, is the length of a random string that is added to every event.
	PaddingBytes int
	// HasWholeSecondTimes drops the fraction of every event time, so only a span identifies a request.
	HasWholeSecondTimes bool
}

// source is a generator that stamps its events with a request number.
type source struct {
	mutex     sync.Mutex
	generator *workload.Generator
	suffix    []byte
}

// encoder holds the buffers for preparing one body.
type encoder struct {
	body       []byte
	compressed bytes.Buffer
	compressor *gzip.Writer
}

// bodyFactory generates gzip bodies. It is safe for concurrent use.
type bodyFactory struct {
	format   BodyFormat
	sources  []*source
	encoders chan *encoder
}

func newBodyFactory(format BodyFormat, sourceCount int, random *rand.Rand) *bodyFactory {
	format.EventInterval = cmp.Or(format.EventInterval, defaultEventInterval)
	f := &bodyFactory{format: format, encoders: make(chan *encoder, runtime.GOMAXPROCS(0))}
	for range min(sourceCount, maxGenerators) {
		s, paddingRandom := &source{}, rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())})
		padding := make([]byte, format.PaddingBytes/2)
		s.generator = workload.NewGenerator(workload.Config{
			Seed: random.Uint64(), Shape: format.Shape, EventsPerSecond: 1 / format.EventInterval.Seconds(),
			AppendFields: func(dst []byte) []byte {
				if len(padding) > 0 {
					_, _ = paddingRandom.Read(padding) // It cannot fail.
					dst = append(hex.AppendEncode(append(dst, `,"padding":"`...), padding), '"')
				}
				return append(dst, s.suffix...)
			},
		})
		f.sources = append(f.sources, s)
	}
	for range cap(f.encoders) {
		f.encoders <- &encoder{compressor: gzip.NewWriter(nil)}
	}
	return f
}

// prepareBody generates and compresses the events of request, the first at start, and records what they contain.
func (f *bodyFactory) prepareBody(sourceIndex int, request *Request, start time.Time) []byte {
	e, s, eventCount := <-f.encoders, f.sources[sourceIndex%len(f.sources)], f.format.RequestEvents
	defer func() { f.encoders <- e }()
	start = start.Truncate(time.Microsecond)
	s.mutex.Lock()
	s.suffix = strconv.AppendInt(append(s.suffix[:0], `,"`+RequestField+`":`...), request.Number, 10)
	s.generator.SetTime(start)
	e.body = s.generator.AppendEvents(e.body[:0], request.Table, eventCount)
	s.mutex.Unlock()
	request.minTime, request.maxTime = start.UnixNano(), start.Add(time.Duration(eventCount+3)*f.format.EventInterval).UnixNano()
	if f.format.HasWholeSecondTimes {
		for _, fraction := range iterateTimes(e.body) {
			copy(fraction, zeroFraction)
		}
		request.minTime = start.Truncate(time.Second).UnixNano()
	}
	request.measures, request.lacksIdentity = measureBody(e.body, eventCount), !isSelfIdentifying(request.Table, e.body)

	e.compressed.Reset()
	e.compressor.Reset(&e.compressed)
	_, _ = e.compressor.Write(e.body) // A bytes.Buffer cannot fail.
	_ = e.compressor.Close()
	return bytes.Clone(e.compressed.Bytes())
}

// iterateTimes yields the parts of each event's timestamp before and after the decimal point.
func iterateTimes(body []byte) iter.Seq2[[]byte, []byte] {
	const fractionOffset = len("2006-01-02T15:04:05.")
	return func(yield func(second, fraction []byte) bool) {
		for line := range bytes.Lines(body) {
			_, timestamp, isFound := bytes.Cut(line, []byte(`"timestamp":"`))
			if isFound && !yield(timestamp[:fractionOffset], timestamp[fractionOffset:][:len(zeroFraction)]) {
				return
			}
		}
	}
}

// isSelfIdentifying applies the documented rule for keyless requests to the text of body, without the product's decoder.
func isSelfIdentifying(table tenant.Table, body []byte) bool {
	seconds := map[string]bool{}
	for second, fraction := range iterateTimes(body) {
		if seconds[string(second)] = true; string(fraction) != zeroFraction || len(seconds) == 3 {
			return true
		}
	}
	return table == tenant.Spans && bytes.Contains(body, []byte(`"span_id":`))
}

// BodyPool holds bodies that are sent many times, each time with a new idempotency key. Generating a body costs the
// driver about as much CPU as storing it costs the cluster, so only a pool lets a small driver saturate a cluster.
type BodyPool struct {
	requests []Request
	bodies   [][]byte
}

// NewBodyPool generates count bodies, whose first events are spread evenly over the period that ends now.
func (d *Driver) NewBodyPool(format BodyFormat, count int, period time.Duration) *BodyPool {
	pool := &BodyPool{requests: make([]Request, count), bodies: make([][]byte, count)}
	factory, start := newBodyFactory(format, min(count, 16), d.newRandom()), time.Now().Add(-period)
	var group sync.WaitGroup
	for index := range count {
		pool.requests[index] = Request{Number: d.newRequestNumber(), Table: workload.GetMixTable(index)}
		group.Go(func() {
			pool.bodies[index] = factory.prepareBody(index/10, &pool.requests[index], start.Add(period/time.Duration(count)*time.Duration(index)))
			pool.requests[index].lacksIdentity = false // It is sent with a key.
		})
	}
	group.Wait()
	return pool
}
