// Package client is the Go client of the public HTTP API. It spreads requests over several gateways, and retries throttles,
// temporary failures and lost replies on the next one.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

const (
	defaultMaxAttempts   = 30
	defaultIngestTimeout = 30 * time.Second
	minBackoff           = 50 * time.Millisecond
	maxBackoff           = 2 * time.Second
	maxIdleConnections   = 1024
	maxErrorBodyBytes    = 64 << 10
	// maxTimeoutFactor bounds the doubling of a call's timeout.
	maxTimeoutFactor = 4
)

// Config configures a Client. Only URLs is required.
type Config struct {
	// URLs are the base URLs of the gateways.
	URLs []string
	// Token is an API key or the admin token.
	Token string
	// HTTPClient defaults to a client with a large connection pool.
	HTTPClient *http.Client
	// MaxAttempts limits the attempts of one call. 1 disables retries, and 0 means 30.
	MaxAttempts int
	// IngestTimeout limits the first attempt of Ingest, after which the next gateway is tried. 0 means 30 s. The timeout of a call doubles
	// once it has expired as often as there are gateways, because the link may be slow.
	IngestTimeout time.Duration
	// TailTimeout is the same for Tail. 0 means no limit.
	TailTimeout time.Duration
	// Monitor, if set, must know all of URLs. By default, a client that can retry on another gateway has its own.
	Monitor *Monitor
	// OnRetry, if set, is called with each error that is about to be retried. It must be safe for concurrent use.
	OnRetry func(err error)
}

// Client calls the public API. It is safe for concurrent use.
type Client struct {
	config    Config
	nextIndex *atomic.Uint64
	hasReply  *atomic.Bool
}

// New returns a client of the gateways in config.URLs.
func New(config Config) *Client {
	config.MaxAttempts = cmp.Or(config.MaxAttempts, defaultMaxAttempts)
	config.IngestTimeout = cmp.Or(config.IngestTimeout, defaultIngestTimeout)
	if config.HTTPClient == nil {
		config.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     time.Minute,
			WriteBufferSize:     32 << 10,
		}}
	}
	if config.Monitor == nil && min(len(config.URLs), config.MaxAttempts) > 1 {
		config.Monitor = NewMonitor(config.URLs, config.HTTPClient)
	}
	return &Client{config: config, nextIndex: new(atomic.Uint64), hasReply: new(atomic.Bool)}
}

// HasReceivedReply reports whether any attempt has had a reply, with any status.
func (c *Client) HasReceivedReply() bool { return c.hasReply.Load() }

// WithToken returns a client that authenticates with token and shares c's connections.
func (c *Client) WithToken(token string) *Client {
	clone := *c
	clone.config.Token = token
	return &clone
}

// CloseIdleConnections closes the pooled connections of c and of the clients that share them.
func (c *Client) CloseIdleConnections() {
	c.config.HTTPClient.CloseIdleConnections()
}

// Error is a reply with a status other than 2xx.
type Error struct {
	api.ErrorDetail
	Status int
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration
}

// Error implements error.
func (e *Error) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("HTTP %d: %s", e.Status, e.Message)
	}
	return fmt.Sprintf("%s (HTTP %d, %s)", e.Message, e.Status, e.Code)
}

// GetStatus returns the HTTP status of the reply that caused err, or 0 if there was none.
func GetStatus(err error) int {
	if replyErr, ok := errors.AsType[*Error](err); ok {
		return replyErr.Status
	}
	return 0
}

// IsRetryable reports whether a call that failed with err may succeed if it is repeated unchanged.
func IsRetryable(err error) bool {
	switch GetStatus(err) {
	case 0:
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch)
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// call is one API call, which may take several attempts.
type call struct {
	method string
	path   string
	route  Route
	header http.Header
	body   []byte
	// retryHeader is added to header from the second attempt on.
	retryHeader http.Header
	// timeout limits each attempt. 0 means no limit.
	timeout time.Duration
	// readBody, if set, replaces io.ReadAll for the body of a 2xx reply.
	readBody func(io.Reader) ([]byte, error)
	// hasOutput, unless nil, is set once readBody has begun to pass on the reply.
	hasOutput *atomic.Bool
	// readHeader, if set, receives the header of each 2xx reply.
	readHeader func(http.Header)
}

// isRepeatable reports whether a second attempt beside an abandoned one has the same result as one attempt.
func (c call) isRepeatable() bool {
	return c.method == http.MethodGet || c.method == http.MethodPost && !strings.HasPrefix(c.path, "/admin/")
}

// CallJSON sends request as JSON, unless it is nil, and decodes the reply into response, unless that is nil.
// Numbers that are decoded into an interface value become json.Number, so that 64-bit integers stay exact.
func (c *Client) CallJSON(ctx context.Context, method, path string, request, response any) error {
	if err := checkPath(path); err != nil {
		return err
	}
	return c.sendJSON(ctx, call{method: method, path: path}, request, response)
}

func (c *Client) sendJSON(ctx context.Context, apiCall call, request, response any) error {
	if request != nil {
		body, err := json.Marshal(request)
		if err != nil {
			return fmt.Errorf("encode request to %s: %w", apiCall.path, err)
		}
		apiCall.body, apiCall.header = body, http.Header{"Content-Type": {"application/json"}}
	}
	return c.sendWithRetries(ctx, apiCall, response)
}

func callForResponse[Response any](ctx context.Context, c *Client, method, path string, request any) (Response, error) {
	var response Response
	err := c.CallJSON(ctx, method, path, request, &response)
	return response, err
}

func (c *Client) sendWithRetries(ctx context.Context, apiCall call, response any) error {
	gatewayCount := len(c.config.URLs)
	if gatewayCount == 0 {
		return errors.New("no gateway URL is configured")
	}
	firstIndex := c.config.Monitor.ChooseFirstIndex(c.config.URLs, int((c.nextIndex.Add(1)-1)%uint64(gatewayCount)), apiCall.route)
	timeoutCount, maxTimeout := 0, maxTimeoutFactor*apiCall.timeout
	for attempt := 1; ; attempt++ {
		baseURL := c.config.URLs[(firstIndex+attempt-1)%gatewayCount]
		body, err := c.config.Monitor.runAttempt(ctx, baseURL, apiCall, func(ctx context.Context) ([]byte, error) {
			return c.sendOnce(ctx, baseURL, apiCall)
		})
		if err == nil {
			return decodeResponse(body, response)
		}
		delay, isRetryable := getRetryDelay(err, attempt, gatewayCount)
		if !isRetryable || attempt >= c.config.MaxAttempts || ctx.Err() != nil {
			return err
		}
		if errors.Is(err, context.DeadlineExceeded) {
			if timeoutCount++; timeoutCount%gatewayCount == 0 {
				apiCall.timeout = min(2*apiCall.timeout, maxTimeout)
			}
		}
		maps.Copy(apiCall.header, apiCall.retryHeader)
		if c.config.OnRetry != nil {
			c.config.OnRetry(err)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		}
		if apiCall.timeout == 0 && delay > 0 {
			// A connection may have failed during delay, and TCP sends no keep-alive probe while a request is unacknowledged.
			c.CloseIdleConnections()
		}
	}
}

// getRetryDelay returns the delay after failed attempt number attempt, counted from 1. A failure other than a throttle may
// be one gateway's alone, so each gateway is tried once before any delay.
func getRetryDelay(err error, attempt, gatewayCount int) (delay time.Duration, isRetryable bool) {
	if !IsRetryable(err) {
		return 0, false
	}
	if GetStatus(err) != http.StatusTooManyRequests && attempt%gatewayCount != 0 {
		return 0, true
	}
	delay = min(minBackoff<<min(attempt/gatewayCount, 10), maxBackoff)
	if replyErr, ok := errors.AsType[*Error](err); ok && replyErr.RetryAfter > 0 {
		delay = replyErr.RetryAfter
	}
	return delay + rand.N(delay/4), true
}

func (c *Client) sendOnce(ctx context.Context, baseURL string, apiCall call) ([]byte, error) {
	if apiCall.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, apiCall.timeout)
		defer cancel()
	}
	request, err := http.NewRequestWithContext(ctx, apiCall.method, strings.TrimSuffix(baseURL, "/")+apiCall.path, bytes.NewReader(apiCall.body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, apiCall.header)
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	reply, err := c.config.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	c.hasReply.Store(true)
	if reply.StatusCode/100 != 2 {
		return nil, readError(reply)
	}
	if apiCall.readHeader != nil {
		apiCall.readHeader(reply.Header)
	}
	if apiCall.hasOutput != nil {
		apiCall.hasOutput.Store(true)
	}
	if apiCall.readBody != nil {
		return apiCall.readBody(reply.Body)
	}
	return io.ReadAll(reply.Body)
}

func readError(reply *http.Response) *Error {
	replyErr := &Error{Status: reply.StatusCode}
	if seconds, err := strconv.Atoi(reply.Header.Get("Retry-After")); err == nil {
		replyErr.RetryAfter = time.Duration(seconds) * time.Second
	}
	body, _ := io.ReadAll(io.LimitReader(reply.Body, maxErrorBodyBytes)) // The status is an answer even if the body is cut.
	var response api.ErrorResponse
	if json.Unmarshal(body, &response) == nil && response.Error.Code != "" {
		replyErr.ErrorDetail = response.Error
	} else {
		replyErr.Message = strings.TrimSpace(string(body))
	}
	return replyErr
}

func decodeResponse(body []byte, response any) error {
	if response == nil {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if err := decoder.Decode(response); err != nil {
		return fmt.Errorf("decode reply: %w", err)
	}
	return nil
}
