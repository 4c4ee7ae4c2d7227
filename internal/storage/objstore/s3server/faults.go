package s3server

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/time/rate"
)

// Latency is a log-normal distribution. The zero value adds no delay.
type Latency struct{ Median, P99 time.Duration }

// Profile describes the injected faults. Rates are probabilities per request. The zero value injects none.
type Profile struct {
	ReadLatency  Latency // GET, HEAD, LIST and DELETE
	WriteLatency Latency // PUT
	// BytesPerSecond is the throughput of one request; zero is unlimited.
	BytesPerSecond float64
	// StallRate is the rate of an extra delay between MinStall and MaxStall.
	StallRate          float64
	MinStall, MaxStall time.Duration
	// ErrorRate is the rate of 503 replies to requests that have no effect.
	ErrorRate float64
	// BurstRate is the rate at which a burst starts: for BurstDuration, half of all requests get a 503.
	BurstRate     float64
	BurstDuration time.Duration
	// TruncatedReadRate is the rate of GETs whose connection closes inside the body.
	TruncatedReadRate float64
	// LostReplyRate is the rate of PUTs and DELETEs that take effect and then report failure.
	LostReplyRate float64
	// ReadsPerSecond (GET, HEAD and LIST) and WritesPerSecond (PUT and DELETE) limit the requests for each top-level prefix, such
	// as packs/. Further ones get a 503. Zero is unlimited.
	ReadsPerSecond, WritesPerSecond float64
}

func newS3Profile(readsPerSecond, writesPerSecond float64) Profile {
	return Profile{
		ReadLatency:    Latency{25 * time.Millisecond, 100 * time.Millisecond},
		WriteLatency:   Latency{60 * time.Millisecond, 200 * time.Millisecond},
		BytesPerSecond: 85e6,
		StallRate:      0.001, MinStall: time.Second, MaxStall: 5 * time.Second,
		ErrorRate: 0.001, TruncatedReadRate: 0.0005, LostReplyRate: 0.0005,
		ReadsPerSecond: readsPerSecond, WritesPerSecond: writesPerSecond,
	}
}

// Profiles are the values of the --faults flag.
var Profiles = map[string]Profile{
	"none": {},
	"s3":   newS3Profile(5500, 3500),
	// One machine can exceed these rates.
	"throttled": newS3Profile(550, 350),
	"hostile": {
		ReadLatency:    Latency{40 * time.Millisecond, 500 * time.Millisecond},
		WriteLatency:   Latency{100 * time.Millisecond, time.Second},
		BytesPerSecond: 40e6,
		StallRate:      0.01, MinStall: time.Second, MaxStall: 10 * time.Second,
		ErrorRate: 0.05, BurstRate: 0.001, BurstDuration: 300 * time.Millisecond,
		TruncatedReadRate: 0.03, LostReplyRate: 0.05,
	},
}

// fault is the outcome drawn for one request.
type fault struct {
	delay                               time.Duration
	isRefused, isTruncated, isReplyLost bool
	truncatedFraction                   float64
}

// faultInjector wraps the storage backend, below authentication, so it needs no proxy hop.
type faultInjector struct {
	backend.Backend
	profile Profile
	// shutdown is closed to end all delays.
	shutdown <-chan struct{}

	mutex    sync.Mutex // guards the fields below
	random   *rand.Rand
	burstEnd time.Time
	limiters map[requestClass]*rate.Limiter
}

// requestClass is the requests that share a limit.
type requestClass struct {
	prefix  string
	isWrite bool
}

// rateBurstDuration is the time for which a prefix that was idle saves up its request rate.
const rateBurstDuration = 250 * time.Millisecond

func (f *faultInjector) exceedsRateLocked(name *string, isWrite bool) bool {
	limit := f.profile.ReadsPerSecond
	if isWrite {
		limit = f.profile.WritesPerSecond
	}
	if limit == 0 {
		return false
	}
	prefix, _, _ := strings.Cut(aws.ToString(name), "/")
	class := requestClass{prefix, isWrite}
	if f.limiters[class] == nil {
		class.prefix = strings.Clone(prefix) // The server reuses the request's buffer.
		f.limiters[class] = rate.NewLimiter(rate.Limit(limit), int(limit*rateBurstDuration.Seconds()))
	}
	return !f.limiters[class].Allow()
}

// minBurstGap keeps bursts from merging into a permanent outage at a high request rate.
const minBurstGap = 5 * time.Second

// normalP99 is the 99th percentile of the standard normal distribution.
const normalP99 = 2.326

func (f *faultInjector) drawFault(latency Latency, name *string, isWrite bool) fault {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	profile, random, now := &f.profile, f.random, time.Now()
	if random.Float64() < profile.BurstRate && now.Sub(f.burstEnd) > minBurstGap {
		f.burstEnd = now.Add(profile.BurstDuration)
	}
	errorRate := profile.ErrorRate
	if now.Before(f.burstEnd) {
		errorRate = 0.5
	}
	drawn := fault{
		isRefused:         random.Float64() < errorRate || f.exceedsRateLocked(name, isWrite),
		isTruncated:       random.Float64() < profile.TruncatedReadRate,
		isReplyLost:       random.Float64() < profile.LostReplyRate,
		truncatedFraction: random.Float64(),
	}
	if latency.Median > 0 {
		sigma := math.Log(float64(latency.P99)/float64(latency.Median)) / normalP99
		drawn.delay = time.Duration(float64(latency.Median) * math.Exp(sigma*random.NormFloat64()))
	}
	if random.Float64() < profile.StallRate {
		drawn.delay += profile.MinStall + time.Duration(random.Float64()*float64(profile.MaxStall-profile.MinStall))
	}
	return drawn
}

// waitUntil sleeps until the request that began at start has taken delay plus the transfer time of size bytes.
func (f *faultInjector) waitUntil(start time.Time, delay time.Duration, size int64) {
	if f.profile.BytesPerSecond > 0 {
		delay += time.Duration(float64(size) / f.profile.BytesPerSecond * float64(time.Second))
	}
	if delay -= time.Since(start); delay <= 0 {
		return
	}
	select {
	case <-time.After(delay):
	case <-f.shutdown:
	}
}

var errSlowDown = s3err.APIError{Code: "SlowDown", Description: "Injected fault: reduce your request rate.", HTTPStatusCode: 503}

var errReplyLost = s3err.APIError{Code: "InternalError", Description: "Injected fault: the outcome is unknown.", HTTPStatusCode: 500}

// delayRequest delays a request that has no body, and returns an error if it is to be refused.
func (f *faultInjector) delayRequest(name *string, isWrite bool) (fault, error) {
	drawn := f.drawFault(f.profile.ReadLatency, name, isWrite)
	f.waitUntil(time.Now(), drawn.delay, 0)
	if drawn.isRefused {
		return drawn, errSlowDown
	}
	return drawn, nil
}

func (f *faultInjector) PutObject(ctx context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	start, drawn := time.Now(), f.drawFault(f.profile.WriteLatency, input.Key, true)
	if drawn.isRefused {
		return s3response.PutObjectOutput{}, errSlowDown
	}
	// Half of the delay comes first, so that an object can appear after its client has timed out.
	f.waitUntil(start, drawn.delay/2, 0)
	output, err := f.Backend.PutObject(ctx, input)
	f.waitUntil(start, drawn.delay, aws.ToInt64(input.ContentLength))
	if err == nil && drawn.isReplyLost {
		return s3response.PutObjectOutput{}, errReplyLost
	}
	return output, err
}

func (f *faultInjector) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	drawn, err := f.delayRequest(input.Key, false)
	if err != nil {
		return nil, err
	}
	output, err := f.Backend.GetObject(ctx, input)
	if err != nil || output.Body == nil {
		return output, err
	}
	size := aws.ToInt64(output.ContentLength)
	f.waitUntil(time.Now(), 0, size)
	if drawn.isTruncated {
		output.Body = &truncatedBody{ReadCloser: output.Body, remaining: int64(drawn.truncatedFraction * float64(size))}
	}
	return output, nil
}

func (f *faultInjector) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	if _, err := f.delayRequest(input.Key, false); err != nil {
		return nil, err
	}
	return f.Backend.HeadObject(ctx, input)
}

func (f *faultInjector) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	if _, err := f.delayRequest(input.Prefix, false); err != nil {
		return s3response.ListObjectsV2Result{}, err
	}
	return f.Backend.ListObjectsV2(ctx, input)
}

func (f *faultInjector) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	drawn, err := f.delayRequest(input.Key, true)
	if err != nil {
		return nil, err
	}
	output, err := f.Backend.DeleteObject(ctx, input)
	if err == nil && drawn.isReplyLost {
		return nil, errReplyLost
	}
	return output, err
}

var errTruncated = errors.New("injected fault: truncated body")

// truncatedBody fails after remaining bytes, which makes the server close the connection.
type truncatedBody struct {
	io.ReadCloser
	remaining int64
}

func (b *truncatedBody) Read(buffer []byte) (int, error) {
	if b.remaining == 0 {
		return 0, errTruncated
	}
	n, err := b.ReadCloser.Read(buffer[:min(int64(len(buffer)), b.remaining)])
	b.remaining -= int64(n)
	return n, err
}
