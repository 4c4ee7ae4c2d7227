package bench

import (
	"math/rand/v2"
	"net/http"
)

// newHTTPClient returns a client with connections of its own. Over HTTP/1.1 it opens up to maxConnections to each gateway, and keeps
// every idle one, as separate agents do: a closed one holds its port for a minute, and a driver without free ports stalls in connect.
func newHTTPClient(maxConnections, http2ConnectionCount int) *http.Client {
	protocols := new(http.Protocols)
	if http2ConnectionCount == 0 {
		protocols.SetHTTP1(true)
		return &http.Client{Transport: &http.Transport{
			Protocols: protocols, MaxIdleConnsPerHost: maxConnections, MaxConnsPerHost: maxConnections, WriteBufferSize: 32 << 10,
		}}
	}
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transports := make(transportPool, http2ConnectionCount)
	for index := range transports {
		// As in gRPC, a request waits for a free stream.
		transports[index] = &http.Transport{Protocols: protocols, MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true}}
	}
	return &http.Client{Transport: transports}
}

// transportPool sends each request through a random transport.
type transportPool []*http.Transport

func (p transportPool) RoundTrip(request *http.Request) (*http.Response, error) {
	return p[rand.IntN(len(p))].RoundTrip(request)
}

func (p transportPool) CloseIdleConnections() {
	for _, transport := range p {
		transport.CloseIdleConnections()
	}
}
