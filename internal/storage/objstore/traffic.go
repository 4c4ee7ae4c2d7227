package objstore

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// traffic is the state that the requests to all endpoints of a store share.
type traffic struct {
	// S3 has separate limits for reads and for writes.
	reads, deletions flowLimiter
	requestCounts    *prometheus.CounterVec
	hedgeCount       prometheus.Counter
}

func newTraffic() *traffic {
	return &traffic{
		requestCounts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_object_store_requests_total", Help: "Requests to the object store, by operation and by result: ok, throttled, failed or cancelled.",
		}, []string{"operation", "result"}),
		hedgeCount: prometheus.NewCounter(prometheus.CounterOpts{Name: "zorvane_object_store_hedges_total", Help: "Requests that were sent beside a slow one."}),
	}
}

// RegisterMetrics exports the request counts of a store from [Flags.Open].
func (s *Store) RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(s.traffic.requestCounts, s.traffic.hedgeCount, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zorvane_object_store_limited_flows", Help: "Tenants and background tasks whose reads wait, because the store has throttled.",
	}, s.traffic.reads.countLimitedFlows))
}

// countingTransport counts requests as a bill does.
type countingTransport struct {
	transport     http.RoundTripper
	requestCounts *prometheus.CounterVec
}

func (t countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.transport.RoundTrip(request)
	operation, result := strings.ToLower(request.Method), "failed"
	if strings.Contains(request.URL.RawQuery, "prefix=") {
		operation = "list"
	}
	switch {
	case err != nil && request.Context().Err() != nil:
		result = "cancelled"
	case err != nil:
	case response.StatusCode == http.StatusServiceUnavailable, response.StatusCode == http.StatusTooManyRequests:
		result = "throttled"
	case response.StatusCode < http.StatusMultipleChoices, response.StatusCode == http.StatusNotFound:
		result = "ok"
	}
	t.requestCounts.WithLabelValues(operation, result).Inc()
	return response, err
}
