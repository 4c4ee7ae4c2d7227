package httpapi

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

const metricPrefix = "zorvane_gateway_"

// DescribeMetric returns the options of a gateway metric. Its labels must have bounded cardinality.
func DescribeMetric(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
}

// RouteMetrics counts the requests of one route.
type RouteMetrics struct {
	failures *prometheus.CounterVec
	duration prometheus.Observer
}

// NewRouteMetrics returns the metrics with the route label pattern.
func (m *Mux) NewRouteMetrics(pattern string) RouteMetrics {
	return RouteMetrics{failures: m.failures.MustCurryWith(prometheus.Labels{"route": pattern}), duration: m.durations.WithLabelValues(pattern)}
}

// Observe records a request that began at uptime startedAt. failure is nil if it succeeded.
func (m RouteMetrics) Observe(startedAt time.Duration, failure *apierror.Error) {
	if failure != nil {
		m.failures.WithLabelValues(strconv.Itoa(failure.Class.HTTPStatus())).Inc()
	} else {
		m.duration.Observe((clock.GetUptime() - startedAt).Seconds())
	}
}
