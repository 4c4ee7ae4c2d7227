package ingestapi

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/overload"
)

const (
	// handshakeTenant is no valid tenant ID.
	handshakeTenant = "TLS handshakes"
	// handshakeCostBytes take as long to decode as a new connection and its handshake.
	handshakeCostBytes = 128 << 10
	// With less than handshakeWeight, the clients of an overload lack connections, and wait in queues that know no tenants (journal/refusals.md).
	handshakeWeight = 4
)

// AdmitHandshake returns when a TLS handshake may compute. Its tenant is not known yet, so all handshakes wait as one tenant in the fair
// queue: they get all spare CPU, and take none from a tenant under its share. One that is not admitted in time goes on all the same.
func (a *API) AdmitHandshake() (release func()) {
	permit := &overload.Request{Tenant: handshakeTenant, Weight: handshakeWeight, Cost: handshakeCostBytes}
	if a.Overload.Acquire(context.Background(), permit) != nil {
		return func() {}
	}
	return func() { a.Overload.Release(permit, handshakeCostBytes) }
}
