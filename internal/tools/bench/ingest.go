package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	zipfExponent = 1.1
	// preparationTime is how long before its scheduled time a body is generated, so that latency excludes the driver's work.
	preparationTime = 50 * time.Millisecond
	// retryTimeout is how long a request is retried before its outcome is left as it is.
	retryTimeout = 2 * time.Minute
	// The ages of late events are log-uniform between 1 s and maxLateness.
	maxLateness = 6 * time.Hour
)

// IngestLoad is a stream of ingest requests with Poisson arrivals.
type IngestLoad struct {
	// Tenants receive traffic by Zipf's law, the first one most.
	Tenants []*Tenant
	// IsUniform gives all tenants the same traffic instead.
	IsUniform bool
	// GetRate returns the events per second at a time since the start. 0 sends as fast as Concurrency allows.
	GetRate func(elapsed time.Duration) float64
	BodyFormat
	// Pool, if not nil, supplies the bodies of all requests but the freshness probes. It must have BodyFormat.
	Pool           *BodyPool
	Concurrency    int
	ResendFraction float64
	ProbeRate      float64
	// LateFraction of the requests that are not from Pool have events that are up to maxLateness old.
	LateFraction float64
	// MaxRequests, if not 0, ends the load after that many requests.
	MaxRequests int
	// IsOverload abandons, at the end of the load, the requests that are overdue or throttled.
	IsOverload bool
	// Agents, if set, bounds what each tenant keeps of the traffic that the cluster does not take.
	Agents AgentModel
	// IgnoresRetryAfter retries a throttled request at once.
	IgnoresRetryAfter bool
	// Gateways, if not nil, replaces the driver's clients.
	Gateways []*client.Client
	// LargestGateways, if not nil, replaces Gateways for the first largestCount tenants.
	LargestGateways []*client.Client
}

// NewIngestLoad returns the load that the driver's flags describe.
func (d *Driver) NewIngestLoad(tenants []*Tenant) IngestLoad {
	c := d.config
	var agents AgentModel
	if c.DropRetries {
		agents = UnboundedAgents
	}
	return IngestLoad{
		Tenants: tenants, Agents: agents, GetRate: func(time.Duration) float64 { return c.Rate },
		BodyFormat:  BodyFormat{RequestEvents: c.RequestEvents, Shape: c.Shape},
		Concurrency: c.Concurrency, ResendFraction: c.ResendFraction, ProbeRate: c.FreshnessProbes, LateFraction: c.LateFraction,
	}
}

// computeShares returns each tenant's fraction of the traffic.
func (l *IngestLoad) computeShares() []float64 {
	shares, total, exponent := make([]float64, len(l.Tenants)), 0.0, zipfExponent
	if l.IsUniform {
		exponent = 0
	}
	for index := range shares {
		shares[index] = math.Pow(float64(index+1), -exponent)
		total += shares[index]
	}
	for index := range shares {
		shares[index] /= total
	}
	return shares
}

type ingestRun struct {
	*Driver
	IngestLoad
	end time.Time
}

func (d *Driver) newRequestNumber() int64 {
	return int64(d.config.DriverIndex)*requestNumbersPerDriver + int64(d.requestCount.Add(1))
}

// RunIngest sends load until end, and waits for the outcome of every request.
func (d *Driver) RunIngest(ctx context.Context, load IngestLoad, end time.Time) {
	if load.Gateways == nil {
		load.Gateways = d.gateways
	}
	random, run := d.newRandom(), &ingestRun{Driver: d, IngestLoad: load, end: end}
	factory, probes := newBodyFactory(load.BodyFormat, len(load.Tenants), random), rate.NewLimiter(rate.Limit(load.ProbeRate), 1)
	cumulativeWeights := make([]float64, len(load.Tenants))
	totalWeight, shares := 0.0, load.computeShares()
	for index, share := range shares {
		totalWeight += share
		cumulativeWeights[index] = totalWeight
	}

	var group sync.WaitGroup
	defer group.Wait()
	slots := make(chan struct{}, load.Concurrency)
	start := time.Now()
	for count, scheduled := 1, start.Add(preparationTime); scheduled.Before(end) && ctx.Err() == nil; count++ {
		time.Sleep(time.Until(scheduled) - preparationTime)
		slots <- struct{}{}
		if run.isAbandoned() {
			return
		}
		tenantIndex, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		request := Request{Number: d.newRequestNumber(), Table: load.Shape.GetTable(random.IntN(10))}
		attempt := client.IngestRequest{ContentEncoding: "gzip", OmitIdempotencyKey: true}
		isResent, isProbe := random.Float64() < load.ResendFraction, load.ProbeRate > 0 && probes.Allow()
		if load.Pool != nil && !isProbe {
			index := count % len(load.Pool.bodies)
			attempt.IdempotencyKey, attempt.OmitIdempotencyKey = strconv.FormatInt(request.Number, 10), false
			request, attempt.Body = load.Pool.requests[index], load.Pool.bodies[index]
		}
		request.scheduled, attempt.Table = getOffset(scheduled), request.Table
		eventRate := load.GetRate(scheduled.Sub(start))
		tenantRequestRate := eventRate / float64(load.RequestEvents) * shares[tenantIndex]
		firstEventTime := processStart.Add(request.scheduled)
		if load.LateFraction > 0 && random.Float64() < load.LateFraction {
			firstEventTime = firstEventTime.Add(-time.Duration(math.Pow(maxLateness.Seconds(), random.Float64()) * float64(time.Second)))
		}
		group.Go(func() {
			t := load.Tenants[tenantIndex]
			if attempt.Body == nil {
				// It has no idempotency key, like a real agent's. The ledger records whether it identifies itself.
				attempt.Body = factory.prepareBody(tenantIndex, &request, firstEventTime)
			}
			run.send(ctx, t, &request, attempt, isResent, tenantRequestRate)
			<-slots
			if request.Outcome == Acknowledged && isProbe {
				d.probeFreshness(ctx, t, &request)
			}
		})
		if count == load.MaxRequests {
			return
		}
		if eventRate > 0 {
			scheduled = scheduled.Add(time.Duration(random.ExpFloat64() * float64(load.RequestEvents) / eventRate * float64(time.Second)))
		} else {
			scheduled = time.Now()
		}
	}
}

func (r *ingestRun) isAbandoned() bool { return r.IsOverload && time.Now().After(r.end) }

// send records request and retries it over all gateways.
func (r *ingestRun) send(ctx context.Context, t *Tenant, request *Request, attempt client.IngestRequest, isResent bool, tenantRequestRate float64) {
	index := t.addRequest(*request)
	time.Sleep(request.scheduled - getOffset(time.Now()))
	request.lateness = getOffset(time.Now()) - request.scheduled
	if r.Agents == BlockingAgents {
		sender, err := t.agents.acquireSender(ctx, tenantRequestRate)
		if err != nil {
			request.Outcome, request.finished = Refused, getOffset(time.Now())
			t.updateRequest(index, *request)
			return
		}
		defer sender.Release()
	}
	t.agents.pendingCount.Add(1)
	defer t.agents.pendingCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	gateways := r.Gateways
	if r.LargestGateways != nil && slices.Contains(r.Tenants[:min(largestCount, len(r.Tenants))], t) {
		gateways = r.LargestGateways
	}
	sendOnce := func(gatewayIndex int) error {
		if r.config.LeastRequests {
			inFlightCount := &r.inFlightCounts[gatewayIndex%len(r.inFlightCounts)]
			inFlightCount.Add(1)
			defer inFlightCount.Add(-1)
		}
		return r.sendAttempt(ctx, gateways[gatewayIndex%len(gateways)], t, index, attempt)
	}
	gatewayIndex := rand.IntN(len(r.Gateways))
	if other := rand.IntN(len(r.Gateways)); r.config.LeastRequests && r.inFlightCounts[other].Load() < r.inFlightCounts[gatewayIndex].Load() {
		gatewayIndex = other
	}
	var resend sync.WaitGroup
	if isResent {
		resendIndex := gatewayIndex + 1
		resend.Go(func() { _ = sendOnce(resendIndex) })
	}

	gatewayIndex = r.monitor.ChooseFirstIndex(r.gatewayURLs, gatewayIndex, client.IngestRoute)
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
			t.throttleCount.Add(1)
			if reply.RetryAfter < time.Second || reply.RetryAfter > 5*time.Second {
				r.addViolation("tenant %s: a 429 has Retry-After %v: expected 1s to 5s", t.ID, reply.RetryAfter)
			}
			if request.throttleCount == 1 && !t.agents.addRetry(r.Agents, tenantRequestRate) {
				break
			}
			if !r.IgnoresRetryAfter {
				retry.Sleep(ctx, reply.RetryAfter)
			}
			if r.isAbandoned() {
				break
			}
			continue
		}
		request.failureCount++
		if status != 0 && status != http.StatusServiceUnavailable {
			r.addViolation("tenant %s: valid request %d failed: %v", t.ID, request.Number, err)
			break
		}
		if isPossiblyStored = true; status == 0 && t.agents.isBufferFull(r.Agents, tenantRequestRate) {
			break
		}
		if int(request.failureCount) >= len(r.Gateways) {
			backoff.Wait(ctx)
		}
	}
	if request.throttleCount > 0 {
		t.agents.retryingCount.Add(-1)
	}
	if request.Outcome != Acknowledged && !isPossiblyStored {
		request.Outcome = Refused
	}
	request.finished = getOffset(time.Now())
	t.updateRequest(index, *request)
	resend.Wait()
}
