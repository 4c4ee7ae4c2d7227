package metastore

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
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// attemptTimeout bounds one request to one member. It doubles each time that every member has timed out, so that an
	// overloaded cluster is not sent the same work again and again.
	attemptTimeout    = time.Second
	maxAttemptTimeout = 4 * time.Second
	// callTimeout bounds all attempts of one call.
	callTimeout = 10 * time.Second

	maxBackoff = time.Second

	// FlowControlWindow is the HTTP/2 stream window. It is fixed because gRPC's window estimation adds a ping to every small exchange.
	FlowControlWindow = 4 << 20
)

// endpoint is a connection to one member. It bypasses clientv3.Client, whose balancer keeps sending requests to a
// frozen member and whose calls wait for an unreachable one.
type endpoint struct {
	url        string
	index      int
	connection *grpc.ClientConn
	kv         clientv3.KV
	lease      pb.LeaseClient
}

func newEndpoint(url string, index int, tlsConfig *tls.Config) (*endpoint, error) {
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
			Backoff:           grpcbackoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.15, Jitter: 0.2, MaxDelay: maxBackoff},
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
	return &endpoint{
		url:        url,
		index:      index,
		connection: connection,
		kv:         clientv3.NewKVFromKVClient(pb.NewKVClient(connection), nil),
		lease:      pb.NewLeaseClient(connection),
	}, nil
}

func (c *connection) getPreferredEndpoint() *endpoint {
	return c.endpoints[c.preferredIndex.Load()]
}

// reportFailure moves all calls off e. Concurrent reports about one endpoint advance the preference only once.
func (c *connection) reportFailure(e *endpoint) {
	if c.preferredIndex.CompareAndSwap(int32(e.index), int32((e.index+1)%len(c.endpoints))) {
		c.preferredTerm.Store(0)
	}
}

// preferLeader moves all calls to the leader of term, in the background and once per term or failure. A follower opens
// a new TLS connection for every lease renewal that it forwards, and its failure then affects no call.
func (c *connection) preferLeader(term uint64) {
	if len(c.endpoints) == 1 || c.preferredTerm.Swap(term) == term {
		return
	}
	for _, e := range c.endpoints {
		go func() {
			ctx, cancel := context.WithTimeout(c.lifetime, attemptTimeout)
			defer cancel()
			status, err := pb.NewMaintenanceClient(e.connection).Status(ctx, &pb.StatusRequest{})
			if err == nil && status.Leader == status.Header.MemberId && status.RaftTerm >= term {
				c.preferredIndex.Store(int32(e.index))
			}
		}()
	}
}

// callWithFailover runs attempt on one member after another until it succeeds, fails permanently, or runs out of time.
func callWithFailover[Response any](ctx context.Context, c *connection, attempt func(context.Context, *endpoint) (Response, error)) (Response, error) {
	// A member without a leader rejects such a request at once, so that nothing queues there during an outage.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), callTimeout)
	defer cancel()
	var delay retry.Backoff
	timeoutCount := 0
	for attemptCount := 1; ; attemptCount++ {
		e := c.getPreferredEndpoint()
		timeout := min(attemptTimeout<<(timeoutCount/len(c.endpoints)), maxAttemptTimeout)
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
		if attemptCount%len(c.endpoints) == 0 {
			delay.Wait(ctx)
		}
		if ctx.Err() != nil {
			return response, newUnavailableError(ctx, e, err)
		}
	}
}
