package rpc

import (
	"context"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
)

// acknowledgementTimeout closes a connection whose peer's kernel acknowledges nothing. Otherwise the calls that share it would
// wait for TCP's backoff after a partition has healed.
const acknowledgementTimeout = 3 * time.Second

var callDialer = net.Dialer{Timeout: dialTimeout, Control: setAcknowledgementTimeout}

// target is a path on a node.
type target struct{ url, path string }

type connection struct {
	*grpc.ClientConn
	lastUseTime time.Time
	// hasDialFailed is set by a call that failed to connect. gRPC fails that call before it reports TransientFailure.
	hasDialFailed atomic.Bool
	// hasConnected is set by a call that has opened a stream. gRPC allows that before it reports Ready.
	hasConnected atomic.Bool
}

func (c *connection) isEstablished() bool {
	state := c.GetState()
	return state == connectivity.Ready || state == connectivity.Connecting && c.hasConnected.Load()
}

// connectionTable holds one gRPC connection per target, so a large reply never delays another procedure's calls.
type connectionTable struct {
	mutex    sync.Mutex // guards byTarget and its values
	byTarget map[target]*connection
}

// getConnection returns the connection to key. It replaces one whose dial failed, which would refuse calls until its backoff ends.
func (c *Client) getConnection(key target) (*connection, error) {
	table := &c.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	current := table.byTarget[key]
	if current == nil {
		table.closeLocked(func(other *connection) bool {
			return time.Since(other.lastUseTime) > idleConnectionTimeout && other.GetState() == connectivity.Idle
		})
	} else if current.hasDialFailed.Load() || current.GetState() == connectivity.TransientFailure {
		// Its stopping peer may still be answering earlier calls.
		failed := current
		time.AfterFunc(ShutdownTimeout, func() { _ = failed.Close() })
		current = nil
	}
	if current == nil {
		created, err := c.newConnection(key)
		if err != nil {
			return nil, err
		}
		current = &connection{ClientConn: created}
		table.byTarget[key] = current
	}
	current.lastUseTime = time.Now()
	return current, nil
}

func (c *Client) newConnection(key target) (*grpc.ClientConn, error) {
	windowSize, _ := c.receiveBufferSizes.LoadOrStore(key.path, streamWindowSize)
	return grpc.NewClient("passthrough:///"+ServerName,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return c.dialUpgrade(ctx, &callDialer, key) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // The dialer has set up TLS and sent the credential.
		grpc.WithStaticStreamWindowSize(int32(windowSize.(int))),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithIdleTimeout(idleConnectionTimeout),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{}), grpc.MaxCallSendMsgSize(maxMessageSize)))
}

func (t *connectionTable) closeLocked(isSelected func(*connection) bool) {
	maps.DeleteFunc(t.byTarget, func(_ target, c *connection) bool {
		if !isSelected(c) {
			return false
		}
		go c.Close() // It waits for seconds if the peer has stopped reading.
		return true
	})
}
