// Package httpapi holds what all endpoints of the gateway share: routing, metrics by route, JSON bodies and error replies.
package httpapi

import (
	"log/slog"
	"net/http"
	"path"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

// Handler serves a request, or returns an error for WriteError before it has written anything.
type Handler func(w http.ResponseWriter, r *http.Request) error

// Mux routes requests, converts the errors of handlers to replies, and keeps metrics by route.
type Mux struct {
	*http.ServeMux
	logger    *slog.Logger
	failures  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

// NewMux returns a Mux that answers every request with unknown_route.
func NewMux(logger *slog.Logger, registry prometheus.Registerer) *Mux {
	factory := promauto.With(registry)
	m := &Mux{
		ServeMux: http.NewServeMux(),
		logger:   logger,
		failures: factory.NewCounterVec(DescribeMetric("request_failures_total", "Requests that got an error."), []string{"route", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    metricPrefix + "request_duration_seconds",
			Help:    "Duration of successful requests.",
			Buckets: []float64{0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.3, 1, 3, 10, 60},
		}, []string{"route"}),
	}
	m.AddRoute(unknownRoutePattern, m.serveUnknownRoute)
	return m
}

// ServeHTTP refuses a change whose path is not clean. http.ServeMux would redirect it, with its method, to another
// resource: from tenants/ID/keys/.. to the tenant.
func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.Method {
	case http.MethodPut, http.MethodPatch, http.MethodDelete:
		if path.Clean(r.URL.Path) != "/"+strings.TrimLeft(r.URL.Path, "/") {
			DiscardBody(w, r)
			WriteError(w, newUnknownPathError(r))
			return
		}
	}
	m.ServeMux.ServeHTTP(w, r)
}

func newUnknownPathError(r *http.Request) *apierror.Error {
	return apierror.New(apierror.NotFound, "unknown_route", "path %.200q does not exist", r.URL.Path)
}

// AddRoute adds a route. It checks no credential.
func (m *Mux) AddRoute(pattern string, serve Handler) {
	route := m.NewRouteMetrics(pattern)
	m.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		startedAt := clock.GetUptime()
		var failure *apierror.Error
		if err := serve(w, r); err != nil {
			failure = m.ClassifyError(r, err)
			DiscardBody(w, r)
			WriteError(w, failure)
		}
		route.Observe(startedAt, failure)
	})
}

// ClassifyError returns err as an API error. It logs the errors that need an operator.
func (m *Mux) ClassifyError(r *http.Request, err error) *apierror.Error {
	failure, isUnwrapped := err.(*apierror.Error) //nolint:errorlint // Only avoids the copy that From makes.
	if !isUnwrapped {
		failure = apierror.From(err)
	}
	if failure.Class == apierror.Internal || failure.Class == apierror.Corrupt {
		m.logger.Error("request failed", "route", r.Pattern, "error", err)
	}
	return failure
}

const unknownRoutePattern = "/"

// serveUnknownRoute replaces the plain-text 404 and 405 replies of http.ServeMux.
func (m *Mux) serveUnknownRoute(w http.ResponseWriter, r *http.Request) error {
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if _, pattern := m.Handler(&http.Request{Method: method, URL: r.URL, Host: r.Host}); pattern != unknownRoutePattern {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		return newUnknownPathError(r)
	}
	allowed := strings.Join(allowedMethods, ", ")
	w.Header().Set("Allow", allowed)
	return apierror.New(apierror.NotFound, "unknown_route", "path %.200q takes %s, not %.20s", r.URL.Path, allowed, r.Method)
}
