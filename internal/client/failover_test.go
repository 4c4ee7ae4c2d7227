package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startCountingGateway returns a server that counts its ingest requests, and calls wait before each reply.
func startCountingGateway(t *testing.T, wait func(*http.Request)) (url string, ingestCount *atomic.Int64) {
	ingestCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			ingestCount.Add(1)
		}
		wait(r)
		_, _ = io.WriteString(w, `{"accepted":1}`)
	}))
	t.Cleanup(server.Close)
	return server.URL, ingestCount
}

func TestCallsLeaveAFrozenGatewayAndReturnWhenItResumes(t *testing.T) {
	resumed := make(chan struct{})
	frozenURL, frozenCount := startCountingGateway(t, func(*http.Request) { <-resumed })
	healthyURL, healthyCount := startCountingGateway(t, func(*http.Request) {})
	c := New(Config{URLs: []string{frozenURL, healthyURL}, IngestTimeout: time.Hour})
	for range 10 {
		_, err := c.Ingest(t.Context(), IngestRequest{})
		require.NoError(t, err)
	}
	require.LessOrEqual(t, frozenCount.Load(), int64(1))
	require.EqualValues(t, 10, healthyCount.Load())

	close(resumed)
	require.Eventually(t, func() bool {
		_, err := c.Ingest(t.Context(), IngestRequest{})
		return err == nil && frozenCount.Load() > 1
	}, time.Minute, 10*time.Millisecond)
}

func TestCallsStopDialingAGatewayThatIsDown(t *testing.T) {
	downURL, _ := startCountingGateway(t, func(*http.Request) { panic(http.ErrAbortHandler) })
	healthyURL, _ := startCountingGateway(t, func(*http.Request) {})
	m := NewMonitor([]string{downURL, healthyURL}, http.DefaultClient)
	c := New(Config{URLs: []string{downURL}, MaxAttempts: 1, Monitor: m})
	require.Eventually(t, func() bool {
		_, err := c.Ingest(t.Context(), IngestRequest{})
		return errors.Is(err, errUnresponsive)
	}, time.Minute, 10*time.Millisecond)
}

func TestSlowCallStaysOnAGatewayThatAnswersProbes(t *testing.T) {
	var probeCount atomic.Int64
	probed := make(chan struct{})
	slowURL, _ := startCountingGateway(t, func(r *http.Request) {
		if r.URL.Path != "/healthz" {
			<-probed
		} else if probeCount.Add(1) == 2 {
			close(probed)
		}
	})
	// The other gateway is slow to answer a probe, so a stall of the test's machine does not fail the comparison.
	otherURL, otherCount := startCountingGateway(t, func(*http.Request) { time.Sleep(time.Second) })
	_, err := New(Config{URLs: []string{slowURL, otherURL}}).Ingest(t.Context(), IngestRequest{})
	require.NoError(t, err)
	require.Zero(t, otherCount.Load())
}

// handlerTransport serves requests without a network, so that a test can run in simulated time.
type handlerTransport http.HandlerFunc

func (serve handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	serve(recorder, request)
	return recorder.Result(), nil
}

func TestCallsStartAtAnotherGatewayAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCounts := map[string]int{}
		transport := handlerTransport(func(w http.ResponseWriter, r *http.Request) {
			if attemptCounts[r.URL.Host]++; r.URL.Host == "refusing.invalid" {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = io.WriteString(w, `{"accepted":1}`)
		})
		c := New(Config{URLs: []string{"http://refusing.invalid", "http://healthy.invalid"}, HTTPClient: &http.Client{Transport: transport}})
		for round := 1; round <= 2; round++ {
			for range 10 {
				_, err := c.Ingest(t.Context(), IngestRequest{})
				require.NoError(t, err)
			}
			require.Equal(t, map[string]int{"refusing.invalid": round, "healthy.invalid": 10 * round}, attemptCounts)
			time.Sleep(refusalPenalty)
		}
	})
}

func TestRefusedQueriesMoveNoIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ingestCounts := map[string]int{}
		transport := handlerTransport(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/query" {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				ingestCounts[r.URL.Host]++
			}
			_, _ = io.WriteString(w, `{"accepted":1}`)
		})
		urls, httpClient := []string{"http://first.invalid", "http://second.invalid"}, &http.Client{Transport: transport}
		c := New(Config{URLs: urls, HTTPClient: httpClient, MaxAttempts: 1, Monitor: NewMonitor(urls, httpClient)})
		require.Error(t, c.CallJSON(t.Context(), http.MethodPost, "/v1/query", nil, nil))
		for range 10 {
			_, err := c.Ingest(t.Context(), IngestRequest{})
			require.NoError(t, err)
		}
		require.Equal(t, map[string]int{"first.invalid": 5, "second.invalid": 5}, ingestCounts)
	})
}

// contextTransport is a handlerTransport that fails a request whose context has ended.
type contextTransport http.HandlerFunc

func (serve contextTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, _ := handlerTransport(serve).RoundTrip(request)
	if err := context.Cause(request.Context()); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// The gateway's last reply arrives while a probe, which it never answers, is in flight.
func TestCallsLeaveAGatewayThatIsCutOffDuringAProbe(t *testing.T) {
	for _, lastReplyDelay := range []time.Duration{minSilence * 3 / 2, minSilence * 5 / 2, minSilence * 9 / 2} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			transport := contextTransport(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Host == "healthy.invalid":
					time.Sleep(minSilence * 3 / 4)
				case requestCount.Add(1) == 1:
					time.Sleep(lastReplyDelay)
				default:
					<-r.Context().Done()
				}
				_, _ = io.WriteString(w, `{"accepted":1}`)
			})
			urls, httpClient := []string{"http://lost.invalid", "http://healthy.invalid"}, &http.Client{Transport: transport}
			c := New(Config{URLs: urls[:1], MaxAttempts: 1, IngestTimeout: time.Hour, HTTPClient: httpClient, Monitor: NewMonitor(urls, httpClient)})
			_, err := c.Ingest(t.Context(), IngestRequest{})
			require.NoError(t, err)

			start := time.Now()
			_, err = c.Ingest(t.Context(), IngestRequest{})
			elapsed := time.Since(start)
			time.Sleep(2 * probeTimeout) // The last probe must end inside the bubble.
			require.ErrorIs(t, err, errUnresponsive)
			require.Less(t, elapsed, time.Second, "the last reply took %v", lastReplyDelay)
		})
	}
}
