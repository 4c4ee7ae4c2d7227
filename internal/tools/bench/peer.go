package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	peerName = "victoria-logs"
	// peerMetricsAge is longer than the second for which the peer caches its metrics.
	peerMetricsAge = 1100 * time.Millisecond
	peerCPUMetric  = "process_cpu_seconds_total"
)

// peer is a VictoriaLogs server. As an http.RoundTripper it translates the driver's ingest requests, so that both systems get
// the same bodies on the same schedule. A tenant's key is its account ID.
type peer struct {
	url           string
	transport     *http.Transport
	requestEvents int
	shape         workload.Shape
}

// formatInsertURL names the stream fields that cost the peer least on the reference events, and those of a source on other logs.
func (p *peer) formatInsertURL(table string) string {
	endpoint := p.url + "/insert/jsonline?_time_field=timestamp&_msg_field="
	if schema, exists := logSchemas[p.shape]; exists {
		return endpoint + schema.line + "&_stream_fields=" + strings.Join([]string{schema.group, schema.application, schema.source}, ",")
	}
	return endpoint + "message,name&_stream_fields=table,service&extra_fields=table=" + table
}

func computePeerBytesPerEvent(metrics map[string]float64) float64 {
	return metrics["vl_data_size_bytes"] / max(metrics["vl_storage_rows"], 1)
}

// RoundTrip implements http.RoundTripper.
func (p *peer) RoundTrip(request *http.Request) (*http.Response, error) {
	translated := request.Clone(request.Context())
	var err error
	if translated.URL, err = url.Parse(p.formatInsertURL(path.Base(request.URL.Path))); err != nil {
		return nil, err
	}
	translated.Header.Set("AccountID", strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	translated.Header.Del("Authorization")
	response, err := p.transport.RoundTrip(translated)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	err = response.Body.Close() // The reply is empty. The stored rows are counted after the run.
	response.Body = io.NopCloser(bytes.NewReader(fmt.Appendf(nil, `{"accepted":%d}`, p.requestEvents)))
	return response, err
}

// Do sends a request as it is.
func (p *peer) Do(request *http.Request) (*http.Response, error) {
	return p.transport.RoundTrip(request)
}

// readMetrics returns the sum over all labels of each metric, as of a time after the call.
func (p *peer) readMetrics(ctx context.Context) (map[string]float64, error) {
	retry.Sleep(ctx, peerMetricsAge)
	samples, err := scrapeMetrics(ctx, p, p.url)
	if err != nil {
		return nil, fmt.Errorf("read the peer's metrics: %w", err)
	}
	sums := map[string]float64{}
	for series, value := range samples {
		name, _, _ := strings.Cut(series, "{")
		sums[name] += value
	}
	return sums, nil
}

func (p *peer) post(ctx context.Context, endpoint string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+endpoint, nil)
	if err != nil {
		return err
	}
	response, err := p.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("POST %s to the peer: status is %s", endpoint, response.Status)
	}
	_ = response.Body.Close()
	return err
}

// finish makes the ingested rows visible, merges them if isMerged is set, and returns the metrics after that.
func (p *peer) finish(ctx context.Context, isMerged bool) (map[string]float64, error) {
	err := p.post(ctx, "/internal/force_flush")
	if err == nil && isMerged {
		err = p.post(ctx, "/internal/force_merge")
	}
	for err == nil {
		var metrics map[string]float64
		if metrics, err = p.readMetrics(ctx); err == nil && metrics["vl_active_force_merges"]+metrics["vl_active_merges"] == 0 {
			return metrics, nil
		}
	}
	return nil, err
}

// runPeer sends the ingest load of config to the VictoriaLogs server at config.PeerURL, which should be empty, and returns its report.
// The only answer that it checks is the number of stored rows.
func runPeer(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	p := &peer{url: strings.TrimSuffix(config.PeerURL, "/"), requestEvents: config.RequestEvents, shape: config.Shape, transport: &http.Transport{MaxIdleConnsPerHost: config.Concurrency}}
	defer p.transport.CloseIdleConnections()
	config.FreshnessProbes, config.ResendFraction = 0, 0
	d := NewDriver(config, Target{})
	d.gateways = []*client.Client{client.New(client.Config{
		URLs: []string{p.url}, MaxAttempts: 1, IngestTimeout: retryTimeout, HTTPClient: &http.Client{Transport: p},
	})}
	tenants := make([]*Tenant, config.Tenants)
	for index := range tenants {
		tenants[index] = &Tenant{ID: strconv.Itoa(index + 1), Key: strconv.Itoa(index + 1)}
	}
	before, err := p.readMetrics(ctx)
	if err != nil {
		return nil, err
	}

	fmt.Fprintf(progress, "sending to the peer for %v\n", config.Duration)
	start := time.Now()
	d.RunIngest(ctx, d.NewIngestLoad(tenants), start.Add(config.Duration))
	report := d.Summarize(tenants, start, start.Add(config.Duration))
	after, err := p.finish(ctx, config.Compact)
	if err != nil {
		return nil, err
	}
	getIncrease := func(name string) float64 { return after[name] - before[name] }
	report.CPUSeconds = map[string]float64{peerName: getIncrease(peerCPUMetric)}
	report.StoredBytesPerEvent = computePeerBytesPerEvent(after)
	if rowCount := int64(getIncrease("vl_storage_rows")); rowCount != report.AcknowledgedEvents {
		d.addViolation("the peer stores %d new rows: expected %d", rowCount, report.AcknowledgedEvents)
	}
	report.Violations = d.ListViolations()
	return report, nil
}

// computeCPUPerMillion returns the CPU seconds of all roles per million acknowledged events.
func (r *Report) computeCPUPerMillion() (total float64) {
	for _, seconds := range r.CPUSeconds {
		total += seconds * 1e6 / float64(r.AcknowledgedEvents)
	}
	return total
}

// printPeer writes the report of the peer, and its CPU relative to that in r.
func (r *Report) printPeer(output io.Writer) {
	peerCPU := r.Peer.computeCPUPerMillion()
	fmt.Fprintf(output, "peer        %.0f events/s, %.1f bytes/event, ingest %v\n", r.Peer.EventsPerSecond, r.Peer.StoredBytesPerEvent, r.Peer.Ingest)
	fmt.Fprintf(output, "peer CPU    %.3f s per million events, %.2f times the cluster's\n", peerCPU, peerCPU/r.computeCPUPerMillion())
	for _, violation := range r.Peer.Violations {
		fmt.Fprintf(output, "peer fault  %s\n", violation)
	}
}
