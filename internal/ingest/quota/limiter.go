// Package quota enforces each tenant's ingest quota over all gateways.
//
// One gateway, chosen by rendezvous hashing, owns a tenant's token bucket. Every gateway leases tokens from it in proportion
// to its own demand, and asks before it refuses, so a quota is never divided by the number of gateways. A gateway with no
// route to the owner asks through a queue node. While the owner answers neither way, the next gateway in the same order takes its role.
// A gateway that reaches none of them admits what the others did not use at its last grant. bucket.go, lease.go and ledger.go hold the
// protocol and do no I/O; this file, account.go, replication.go, relay.go and saved.go connect them to the clock, the network and the disk.
package quota

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/platform/shuffleshard"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	defaultCallTimeout = 100 * time.Millisecond
	// probeInterval is how often one call tests an owner whose last call failed. It runs in the background with probeTimeout.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = time.Second
	// bucketCopyCount counts the owner and its first successor.
	bucketCopyCount = 2
)

var leaseTokens = rpc.Procedure[leaseRequest, leaseGrant]("admission/LeaseTokens")

// Peer is a gateway that can own buckets.
type Peer struct {
	Name, URL string
}

// peer is a Peer and its health.
type peer struct {
	Peer
	// probeAt is 0 while the peer answers, and otherwise the time of the next probe.
	probeAt atomic.Int64
	// relayURL is the node through which the peer answers while direct calls fail, or nil.
	relayURL atomic.Pointer[string]
}

// membership is an immutable list of peers.
type membership struct {
	peers    []*peer
	settings cluster
}

// Limiter is one gateway's part of the protocol. It is safe for concurrent use.
type Limiter struct {
	// CallTimeout bounds the delay that an unresponsive owner adds to a request. It may be changed before the first request.
	CallTimeout time.Duration

	name             string
	ownerID          uint64
	client           *rpc.Client
	reportedByteRate float64
	origin           time.Time
	membership       atomic.Pointer[membership]
	fallbackCount    atomic.Int64
	relayURLs        atomic.Pointer[[]string]
	file             bucketFile

	mutex   sync.Mutex // Guards ledgers and their contents.
	ledgers map[tenant.Ref]*ledger
}

// NewLimiter returns the limiter of the gateway called name, and serves its leases on mux. It owns every bucket until SetPeers
// is called. Owners know the rate of each tenant that sends more than reportedByteRate bytes per second.
func NewLimiter(name string, client *rpc.Client, mux *http.ServeMux, reportedByteRate float64) *Limiter {
	l := &Limiter{
		CallTimeout: defaultCallTimeout, name: name, ownerID: rand.Uint64(), client: client, reportedByteRate: reportedByteRate, origin: time.Now(),
		ledgers: map[tenant.Ref]*ledger{},
	}
	l.membership.Store(&membership{})
	l.SetPeers(nil)
	l.SetRelays(nil)
	leaseTokens.Handle(mux, func(_ context.Context, request *leaseRequest) (*leaseGrant, error) {
		if request.Tenant.IsZero() {
			return &leaseGrant{}, nil // A probe.
		}
		return new(l.grantLease(request)), nil
	})
	return l
}

// SetPeers replaces the list of gateways. Calls must not overlap.
func (l *Limiter) SetPeers(peers []Peer) {
	if len(peers) == 0 {
		peers = []Peer{{Name: l.name}}
	}
	known := map[Peer]*peer{}
	for _, existing := range l.membership.Load().peers {
		known[existing.Peer] = existing
	}
	next := &membership{settings: cluster{gatewayCount: len(peers), reportedByteRate: l.reportedByteRate}}
	for _, address := range peers {
		if known[address] == nil {
			known[address] = &peer{Peer: address}
		}
		next.peers = append(next.peers, known[address])
	}
	l.membership.Store(next)
}

// IsOwner reports whether this gateway owns the tenant's bucket.
func (l *Limiter) IsOwner(ref tenant.Ref) bool {
	return l.membership.Load().findOwners(ref)[0].Name == l.name
}

// ListClusterRates returns the cluster-wide admitted rate of the tenants that lease from this gateway, and drops idle buckets.
func (l *Limiter) ListClusterRates() map[tenant.Ref]Amount {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.getNow()
	maps.DeleteFunc(l.ledgers, func(_ tenant.Ref, state *ledger) bool { return state.isIdle(now) })
	rates := make(map[tenant.Ref]Amount, len(l.ledgers))
	for ref, state := range l.ledgers {
		rates[ref] = state.sumRates(now)
	}
	return rates
}

// CountFallbacks returns the number of requests that were decided without an owner.
func (l *Limiter) CountFallbacks() int64 {
	return l.fallbackCount.Load()
}

func (l *Limiter) getNow() time.Duration {
	return time.Since(l.origin)
}

// findOwners returns the owner, followed by its successors. Every peer is one, because without a metastore quorum crashed peers stay listed.
func (m *membership) findOwners(ref tenant.Ref) []*peer {
	return shuffleshard.Select(ref.ID, m.peers, func(p *peer) string { return p.Name }, len(m.peers))
}

func (l *Limiter) grantLease(request *leaseRequest) leaseGrant {
	l.mutex.Lock()
	now, state := l.getNow(), l.ledgers[request.Tenant]
	if state == nil {
		state = newLedger(now, request)
		state.ownerID = l.ownerID
		l.ledgers[request.Tenant] = state
	}
	grant := state.grantLease(now, request)
	var report *leaseRequest
	if !grant.Refusal.IsRefused() && state.isSignificant(request.Cost) {
		if report = state.newReport(now, request.Tenant); report != nil {
			l.file.setBucket(request.Tenant, state)
		}
	}
	l.mutex.Unlock()
	if report != nil {
		l.copyBucket(report)
	}
	return grant
}

// hasRemoteLeases reports whether another gateway has recently asked this one for the tenant's tokens.
func (l *Limiter) hasRemoteLeases(ref tenant.Ref) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.ledgers[ref]; state != nil {
		for gateway := range state.rates {
			if gateway != l.name {
				return true
			}
		}
	}
	return false
}

// checkReachable reports whether the last direct or relayed call to owner succeeded. While direct calls fail, it starts the probes that are due.
func (l *Limiter) checkReachable(owner *peer) bool {
	probeAt := owner.probeAt.Load()
	if now := l.getNow(); probeAt != 0 && int64(now) >= probeAt && owner.probeAt.CompareAndSwap(probeAt, int64(now+probeInterval)) {
		go func() { _, _ = l.callOwner(owner, &leaseRequest{}, probeTimeout) }()
		go l.probeRelay(owner)
	}
	return probeAt == 0 || owner.relayURL.Load() != nil
}

// requestLease sends request to owner. It ignores the end of the client's request, because the owner may already have charged
// the tokens.
func (l *Limiter) requestLease(owner *peer, request *leaseRequest) (leaseGrant, error) {
	if owner.Name == l.name {
		return l.grantLease(request), nil
	}
	if relayURL := owner.relayURL.Load(); relayURL != nil && owner.probeAt.Load() != 0 {
		return l.callRelay(relayURL, owner, request, l.CallTimeout)
	}
	return l.callOwner(owner, request, l.CallTimeout)
}

func (l *Limiter) callOwner(owner *peer, request *leaseRequest, timeout time.Duration) (leaseGrant, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	startedAt := l.getNow()
	grant, err := leaseTokens.Call(ctx, l.client, owner.URL, request)
	if err != nil {
		owner.probeAt.CompareAndSwap(0, int64(l.getNow()))
		return leaseGrant{}, err
	}
	if l.getNow()-startedAt < l.CallTimeout {
		owner.probeAt.Store(0)
		owner.relayURL.Store(nil)
	}
	return *grant, nil
}
