package etcdclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// AttemptTimeout bounds one request to one member. It doubles each time that every member has timed out, so that an
	// overloaded cluster is not sent the same work again and again.
	AttemptTimeout    = time.Second
	maxAttemptTimeout = 4 * time.Second
	// CallTimeout bounds all attempts of one call.
	CallTimeout = 10 * time.Second

	// MaxBackoff is the longest delay between attempts to connect to a member.
	MaxBackoff = time.Second

	// FlowControlWindow is the HTTP/2 stream window. It is fixed because gRPC's window estimation adds a ping to every small exchange.
	FlowControlWindow = 4 << 20
)

// Endpoint is a connection to one member. It bypasses clientv3.Client, whose balancer keeps sending requests to a
// frozen member and whose calls wait for an unreachable one.
type Endpoint struct {
	URL        string
	index      int
	Connection *grpc.ClientConn
	KV         clientv3.KV
	lease      pb.LeaseClient
}

func newEndpoint(url string, index int, tlsConfig *tls.Config) (*Endpoint, error) {
	transportCredentials := credentials.NewTLS(tlsConfig)
	address, isPlaintext := strings.CutPrefix(strings.TrimSuffix(url, "/"), "http://")
	if isPlaintext {
		transportCredentials = insecure.NewCredentials()
	} else {
		address = strings.TrimPrefix(address, "https://")
		url = "https://" + address
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("invalid metastore endpoint %q: expected https://HOST:PORT", url)
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           grpcbackoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.15, Jitter: 0.2, MaxDelay: MaxBackoff},
			MinConnectTimeout: maxAttemptTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithStaticStreamWindowSize(FlowControlWindow),
		grpc.WithStaticConnWindowSize(4*FlowControlWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	if err != nil {
		return nil, fmt.Errorf("invalid metastore endpoint %q: %w", url, err)
	}
	return &Endpoint{
		URL:        url,
		index:      index,
		Connection: connection,
		KV:         clientv3.NewKVFromKVClient(pb.NewKVClient(connection), nil),
		lease:      pb.NewLeaseClient(connection),
	}, nil
}

func (c *Client) getPreferredEndpoint() *Endpoint {
	return c.Endpoints[c.PreferredIndex.Load()]
}

// reportFailure moves all calls off e. Concurrent reports about one endpoint advance the preference only once.
func (c *Client) reportFailure(e *Endpoint) {
	if c.PreferredIndex.CompareAndSwap(int32(e.index), int32((e.index+1)%len(c.Endpoints))) {
		c.preferredTerm.Store(0)
	}
}

// preferLeader moves all calls to the leader of term, in the background and once per term or failure. A follower opens
// a new TLS connection for every lease renewal that it forwards, and its failure then affects no call.
func (c *Client) preferLeader(term uint64) {
	if len(c.Endpoints) == 1 || c.preferredTerm.Swap(term) == term {
		return
	}
	for _, e := range c.Endpoints {
		go func() {
			ctx, cancel := context.WithTimeout(c.lifetime, AttemptTimeout)
			defer cancel()
			status, err := pb.NewMaintenanceClient(e.Connection).Status(ctx, &pb.StatusRequest{})
			if err == nil && status.Leader == status.Header.MemberId && status.RaftTerm >= term {
				c.PreferredIndex.Store(int32(e.index))
			}
		}()
	}
}

// CallWithFailover runs attempt on one member after another until it succeeds, fails permanently, or runs out of time.
func CallWithFailover[Response any](ctx context.Context, c *Client, attempt func(context.Context, *Endpoint) (Response, error)) (Response, error) {
	// A member without a leader rejects such a request at once, so that nothing queues there during an outage.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), CallTimeout)
	defer cancel()
	var delay retry.Backoff
	timeoutCount := 0
	for attemptCount := 1; ; attemptCount++ {
		e := c.getPreferredEndpoint()
		timeout := min(AttemptTimeout<<(timeoutCount/len(c.Endpoints)), maxAttemptTimeout)
		attemptContext, cancelAttempt := context.WithTimeout(ctx, timeout)
		response, err := attempt(attemptContext, e)
		if attemptContext.Err() != nil {
			timeoutCount++
		}
		cancelAttempt()
		if err == nil {
			return response, nil
		}
		if permanent := classifyPermanentError(err); permanent != nil {
			return response, permanent
		}
		// A caller's deadline counts against the member too: with short deadlines, nothing else would detect a frozen one.
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.reportFailure(e)
		}
		if attemptCount%len(c.Endpoints) == 0 {
			delay.Wait(ctx)
		}
		if ctx.Err() != nil {
			return response, NewUnavailableError(ctx, e, err)
		}
	}
}

// classifyPermanentError returns the error to report for an etcd error that no retry can fix, and nil for any other.
func classifyPermanentError(err error) error {
	err = rpctypes.Error(err)
	code := status.Code(err)
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdError.Code()
	}
	switch {
	case errors.Is(err, rpctypes.ErrNoSpace):
		return metaapi.ErrFull
	case errors.Is(err, rpctypes.ErrCompacted):
		return metaapi.ErrCompacted
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return metaapi.ErrLeaseExpired
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return nil
	case code == codes.InvalidArgument, code == codes.ResourceExhausted, code == codes.PermissionDenied, code == codes.Unauthenticated:
		return apierror.New(apierror.Invalid, "metastore_rejected", "the metadata store rejected the request: %v", err)
	}
	return nil
}

// NewUnavailableError wraps ErrUnavailable and, if ctx has ended, its error.
func NewUnavailableError(ctx context.Context, e *Endpoint, lastError error) error {
	if ctx.Err() == nil || errors.Is(lastError, ctx.Err()) {
		return fmt.Errorf("%w: %s: %w", metaapi.ErrUnavailable, e.URL, lastError)
	}
	return fmt.Errorf("%w: %w: %s: %w", metaapi.ErrUnavailable, ctx.Err(), e.URL, lastError)
}
