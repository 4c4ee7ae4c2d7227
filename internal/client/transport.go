package client

import (
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout = 30 * time.Second
	// A connection that has been silent for pingInterval is probed, and closed if it stays silent for pingTimeout more.
	pingInterval = 5 * time.Second
	pingTimeout  = 10 * time.Second
)

// NewTransport returns a transport for a few concurrent calls. It closes a connection whose packets are dropped, as after the
// failover of a NAT or load balancer. HTTP/2 would otherwise send every retry over that connection.
func NewTransport() *http.Transport {
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: pingInterval, Interval: time.Second, Count: int(pingTimeout / time.Second)}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = (&net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive}).DialContext
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout}
	transport.MaxIdleConnsPerHost = 16
	return transport
}
