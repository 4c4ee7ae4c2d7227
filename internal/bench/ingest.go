package bench

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/workload"
)

const (
	zipfExponent = 1.1
	// preparationTime is how long before its scheduled time a body is generated, so that latency excludes the driver's work.
	preparationTime = 50 * time.Millisecond
	// eventInterval is the spacing of event times within a request.
	eventInterval = 50 * time.Microsecond
	// maxGenerators bounds the driver's memory. Tenants beyond it share a generator.
	maxGenerators = 256
	// retryTimeout is how long a request is retried before its outcome is left as it is.
	retryTimeout = 2 * time.Minute
)

// IngestLoad is a stream of ingest requests with Poisson arrivals.
type IngestLoad struct {
	// Tenants receive traffic by Zipf's law, the first one most.
	Tenants []*Tenant
	// GetRate returns the events per second at a time since the start. 0 sends as fast as Concurrency allows.
	GetRate        func(elapsed time.Duration) float64
	RequestEvents  int
	Shape          workload.Shape
	Concurrency    int
	ResendFraction float64
	ProbeRate      float64
}

// NewIngestLoad returns the load that the driver's flags describe.
func (d *Driver) NewIngestLoad(tenants []*Tenant) IngestLoad {
	c := d.config
	return IngestLoad{
		Tenants: tenants, GetRate: func(time.Duration) float64 { return c.Rate }, RequestEvents: c.RequestEvents,
		Shape: c.Shape, Concurrency: c.Concurrency, ResendFraction: c.ResendFraction, ProbeRate: c.FreshnessProbes,
	}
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

type ingestRun struct {
	*Driver
	IngestLoad
	sources  []*source
	encoders chan *encoder
	probes   *rate.Limiter
}

// RunIngest sends load until end, and waits for the outcome of every request.
func (d *Driver) RunIngest(ctx context.Context, load IngestLoad, end time.Time) {
	random := d.newRandom()
	run := &ingestRun{Driver: d, IngestLoad: load, encoders: make(chan *encoder, runtime.GOMAXPROCS(0)), probes: rate.NewLimiter(rate.Limit(load.ProbeRate), 1)}
	for range min(len(load.Tenants), maxGenerators) {
		s := &source{}
		s.generator = workload.NewGenerator(workload.Config{
			Seed: random.Uint64(), Shape: load.Shape, EventsPerSecond: 1 / eventInterval.Seconds(),
			AppendFields: func(dst []byte) []byte { return append(dst, s.suffix...) },
		})
		run.sources = append(run.sources, s)
	}
	for range cap(run.encoders) {
		run.encoders <- &encoder{compressor: gzip.NewWriter(nil)}
	}
	cumulativeWeights := make([]float64, len(load.Tenants))
	totalWeight := 0.0
	for index := range cumulativeWeights {
		totalWeight += math.Pow(float64(index+1), -zipfExponent)
		cumulativeWeights[index] = totalWeight
	}

	var group sync.WaitGroup
	defer group.Wait()
	slots := make(chan struct{}, load.Concurrency)
	start := time.Now()
	for scheduled := start.Add(preparationTime); scheduled.Before(end) && ctx.Err() == nil; {
		time.Sleep(time.Until(scheduled) - preparationTime)
		slots <- struct{}{}
		tenantIndex, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		request := Request{
			Number: int64(d.config.DriverIndex)*requestNumbersPerDriver + int64(d.requestCount.Add(1)),
			Table:  workload.GetMixTable(random.IntN(10)), scheduled: getOffset(scheduled),
		}
		isResent := random.Float64() < load.ResendFraction
		group.Go(func() {
			t := load.Tenants[tenantIndex]
			run.send(ctx, t, &request, run.prepareBody(run.sources[tenantIndex%maxGenerators], &request), isResent)
			<-slots
			if request.Outcome == Acknowledged && load.ProbeRate > 0 && run.probes.Allow() {
				d.probeFreshness(ctx, t, &request)
			}
		})
		if eventRate := load.GetRate(scheduled.Sub(start)); eventRate > 0 {
			scheduled = scheduled.Add(time.Duration(random.ExpFloat64() * float64(load.RequestEvents) / eventRate * float64(time.Second)))
		} else {
			scheduled = time.Now()
		}
	}
}

// prepareBody generates and compresses the events of request, and records what they contain.
func (r *ingestRun) prepareBody(s *source, request *Request) []byte {
	e := <-r.encoders
	defer func() { r.encoders <- e }()
	start := processStart.Add(request.scheduled).Truncate(time.Microsecond)
	s.mutex.Lock()
	s.suffix = strconv.AppendInt(append(s.suffix[:0], `,"`+RequestField+`":`...), request.Number, 10)
	s.generator.SetTime(start)
	e.body = s.generator.AppendEvents(e.body[:0], request.Table, r.RequestEvents)
	s.mutex.Unlock()
	request.minTime, request.maxTime = start.UnixNano(), start.Add(time.Duration(r.RequestEvents+3)*eventInterval).UnixNano()
	request.measures = measureBody(e.body, r.RequestEvents)

	e.compressed.Reset()
	e.compressor.Reset(&e.compressed)
	_, _ = e.compressor.Write(e.body) // A bytes.Buffer cannot fail.
	_ = e.compressor.Close()
	return bytes.Clone(e.compressed.Bytes())
}

// send records request and retries it over all gateways. The body identifies itself, as a real agent's does, so it has no idempotency key.
func (r *ingestRun) send(ctx context.Context, t *Tenant, request *Request, body []byte, isResent bool) {
	index := t.addRequest(*request)
	time.Sleep(request.scheduled - getOffset(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	sendOnce := func(gatewayIndex int) error {
		response, err := r.gateways[gatewayIndex%len(r.gateways)].WithToken(t.Key).Ingest(ctx,
			client.IngestRequest{Table: request.Table, Body: body, ContentEncoding: "gzip", OmitIdempotencyKey: true})
		if err == nil && int64(response.Accepted) != request.GetEventCount() {
			r.addViolation("tenant %s: request %d of %d events was answered with %d", t.ID, request.Number, request.GetEventCount(), response.Accepted)
		}
		return err
	}
	gatewayIndex := rand.IntN(len(r.gateways))
	var resend sync.WaitGroup
	if isResent {
		resendIndex := gatewayIndex + 1
		resend.Go(func() { _ = sendOnce(resendIndex) })
	}

	isPossiblyStored := isResent
	for backoff := (retry.Backoff{}); ctx.Err() == nil; gatewayIndex++ {
		err := sendOnce(gatewayIndex)
		if err == nil {
			request.Outcome = Acknowledged
			break
		}
		reply, _ := errors.AsType[*client.Error](err)
		status := client.GetStatus(err)
		if status == http.StatusTooManyRequests {
			request.throttleCount++
			retry.Sleep(ctx, reply.RetryAfter)
			continue
		}
		request.failureCount++
		if status != 0 && status != http.StatusServiceUnavailable {
			r.addViolation("tenant %s: valid request %d failed: %v", t.ID, request.Number, err)
			break
		}
		isPossiblyStored = true
		if int(request.failureCount) >= len(r.gateways) {
			backoff.Wait(ctx)
		}
	}
	if request.Outcome != Acknowledged && !isPossiblyStored {
		request.Outcome = Refused
	}
	request.finished = getOffset(time.Now())
	t.updateRequest(index, *request)
	resend.Wait()
}
