package bench

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// A trickling body arrives at trickleBytes per trickleInterval.
const (
	trickleBytes    = 256
	trickleInterval = 100 * time.Millisecond
	decade          = 10 * 365 * 24 * time.Hour
)

// awkwardKind is one kind of awkward request, which is sent as fast as its concurrency allows.
type awkwardKind struct {
	format                BodyFormat
	poolSize, concurrency int
	// period is the age of the oldest event.
	period               time.Duration
	isResent, isTrickled bool
}

var awkwardKinds = map[string]awkwardKind{
	"tiny":         {format: BodyFormat{RequestEvents: 1}, poolSize: 4096, concurrency: 128},
	"huge":         {format: BodyFormat{RequestEvents: 62_000}, poolSize: 2, concurrency: 8},
	"unique-names": {format: BodyFormat{RequestEvents: 250, Shape: workload.UniqueKeys}, poolSize: 2048, concurrency: 32},
	"years":        {format: BodyFormat{RequestEvents: 250, EventInterval: decade / 256}, poolSize: 256, concurrency: 32, period: decade},
	"huge-values":  {format: BodyFormat{RequestEvents: 4, PaddingBytes: 1 << 20}, poolSize: 16, concurrency: 8},
	"trickle":      {format: BodyFormat{RequestEvents: 250}, poolSize: 16, concurrency: 512, isTrickled: true},
	"twice":        {format: BodyFormat{RequestEvents: 250}, poolSize: 256, concurrency: 32, isResent: true},
}

// awkwardSender is a tenant inside its quota that sends every selected kind at once.
type awkwardSender struct {
	*scenarioRun
	loads []IngestLoad
}

func (a *awkwardSender) prepare(ctx context.Context) error {
	t, err := a.createNoisyTenant(ctx, map[string]any{"ingest_events_per_second": int64(4 * a.PeakRate)})
	for _, name := range a.Awkward {
		kind := awkwardKinds[name]
		load := a.newNoisyLoad(t, kind.concurrency)
		load.BodyFormat, load.Pool = kind.format, a.NewBodyPool(kind.format, kind.poolSize, kind.period)
		load.ProbeRate = 0
		if kind.isResent {
			load.ResendFraction = 1
		}
		if kind.isTrickled {
			slowClient := &http.Client{Transport: trickleTransport{&http.Transport{MaxIdleConnsPerHost: kind.concurrency, WriteBufferSize: trickleBytes}}}
			for index, url := range a.gatewayURLs {
				load.Gateways[index] = client.New(client.Config{URLs: []string{url}, MaxAttempts: 1, HTTPClient: slowClient})
			}
		}
		a.loads = append(a.loads, load)
	}
	return err
}

func (a *awkwardSender) runBlock(ctx context.Context, block period) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, load := range a.loads {
		group.Go(func() { a.RunIngest(ctx, load, block.end) })
	}
}

func (*awkwardSender) check(context.Context) []Check { return nil }

type trickleTransport struct{ http.RoundTripper }

// RoundTrip sends the request's body slowly.
func (t trickleTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Body = trickleReader{request.Body}
	return t.RoundTripper.RoundTrip(request)
}

type trickleReader struct{ io.ReadCloser }

// Read returns at most trickleBytes, after trickleInterval.
func (r trickleReader) Read(buffer []byte) (int, error) {
	time.Sleep(trickleInterval)
	return r.ReadCloser.Read(buffer[:min(len(buffer), trickleBytes)])
}
