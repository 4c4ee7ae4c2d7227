package quota

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

var relayLease = rpc.Procedure[relayRequest, leaseGrant]("admission/RelayLease")

type relayRequest struct {
	OwnerURL string
	Request  leaseRequest
}

// ServeRelay forwards lease requests between gateways that have no route to each other, so that they keep one bucket per tenant.
// Queue nodes serve it, because a gateway that reaches none of them stores nothing.
func ServeRelay(client *rpc.Client, mux *http.ServeMux) {
	relayLease.Handle(mux, func(ctx context.Context, request *relayRequest) (*leaseGrant, error) {
		return leaseTokens.Call(ctx, client, request.OwnerURL, &request.Request)
	})
}

// SetRelays replaces the URLs of the nodes that run ServeRelay. The caller must not modify urls afterwards.
func (l *Limiter) SetRelays(urls []string) {
	l.relayURLs.Store(&urls)
}

// probeRelay tests one random relay unless owner has one, and selects it if owner answers through it within CallTimeout.
func (l *Limiter) probeRelay(owner *peer) {
	urls := *l.relayURLs.Load()
	if len(urls) == 0 || owner.relayURL.Load() != nil {
		return
	}
	relayURL, startedAt := &urls[rand.IntN(len(urls))], l.getNow()
	if _, err := l.callRelay(relayURL, owner, &leaseRequest{}, probeTimeout); err == nil && l.getNow()-startedAt < l.CallTimeout {
		owner.relayURL.Store(relayURL)
	}
}

// callRelay sends request to owner through the node at relayURL, and deselects that relay after a failure.
func (l *Limiter) callRelay(relayURL *string, owner *peer, request *leaseRequest, timeout time.Duration) (leaseGrant, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	grant, err := relayLease.Call(ctx, l.client, *relayURL, &relayRequest{OwnerURL: owner.URL, Request: *request})
	if err != nil {
		owner.relayURL.CompareAndSwap(relayURL, nil)
		return leaseGrant{}, err
	}
	return *grant, nil
}
