package client

import (
	"crypto/tls"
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
// failover of a NAT or load balancer.
//
// It uses HTTP/1.1, where a timeout closes the connection. HTTP/2 would send each retry over the dead one, and its pings cannot
// distinguish that from a slow uplink, on which they wait behind a request's body.
func NewTransport() *http.Transport {
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: pingInterval, Interval: time.Second, Count: int(pingTimeout / time.Second)}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = (&net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive}).DialContext
	transport.Protocols, transport.TLSClientConfig = new(http.Protocols), new(tls.Config) // The cloned TLSClientConfig offers HTTP/2.
	transport.Protocols.SetHTTP1(true)
	transport.MaxIdleConnsPerHost = 16
	return transport
}
