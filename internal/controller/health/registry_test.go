package health

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

func TestTaskIsAProblemFromTheThresholdUntilItSucceeds(t *testing.T) {
	registry := NewRegistry(slog.New(slog.DiscardHandler), prometheus.NewCounterVec(prometheus.CounterOpts{Name: "errors"}, []string{"task"}))
	failure := errors.New("timeout")
	for range failureThreshold {
		require.Empty(t, registry.ListProblems())
		registry.ReportResult(t.Context(), "scrub", failure)
		require.True(t, registry.IsFailing("scrub"))
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	registry.ReportResult(canceled, "scrub", canceled.Err()) // The end of a term is no failure.
	require.Equal(t, []api.Problem{NewTaskProblem("scrub", failureThreshold, failure)}, registry.ListProblems())

	registry.ReportResult(t.Context(), "scrub", nil)
	require.False(t, registry.IsFailing("scrub"))
	require.Empty(t, registry.ListProblems())
}
