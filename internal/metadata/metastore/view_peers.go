package metastore

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// While the metastore is silent, a node polls peerPollCount random nodes for newer tenants every peerPollInterval.
	peerPollInterval = time.Second
	peerPollCount    = 4
	peerPollTimeout  = 2 * time.Second
	// verificationInterval paces the calls of a node that waits for a queue node or a catalog.
	verificationInterval = 100 * time.Millisecond
	// catchUpTimeout is how long a node waits for the metastore before it polls its peers.
	catchUpTimeout = 300 * time.Millisecond
)

var (
	getTenantsRevision = rpc.Procedure[struct{}, revisionResponse]("view/GetTenantsRevision")
	getTenants         = rpc.Procedure[getTenantsRequest, getTenantsResponse]("view/GetTenants")
	confirmTenants     = rpc.Procedure[confirmTenantsRequest, struct{}]("view/ConfirmTenants")
)

type revisionResponse struct {
	// Revision is that of the last change of a tenant, key, partition or node in the view.
	Revision int64
	// HasLoaded is true if the node has read the metastore since its start.
	HasLoaded bool
	// HasCheckedBucket is true for a catalog that has looked in the bucket for evidence of a rollback.
	HasCheckedBucket bool
}

type getTenantsRequest struct {
	// Revision is that of the caller's view.
	Revision int64
}

type getTenantsResponse struct {
	// Contents is a ViewContents as JSON, or empty if no tenant, key, partition or node has changed since the caller's revision.
	Contents []byte
}

type confirmTenantsRequest struct {
	// The node at SourceURL has the tenants and keys of Revision.
	Revision  int64
	SourceURL string
}

// Peers passes views between nodes, so that a revocation or a replaced partition reaches a node that is cut off from the
// metastore as long as it reaches any node that is not. Every view is a committed state, so a newer one is always better.
type Peers struct {
	views *Watcher
	node  *node.Node
	// equalRevision is that of the last copy that would not have changed the view.
	equalRevision atomic.Int64
	// hasCheckedBucket is nil except on a catalog.
	hasCheckedBucket atomic.Pointer[func() bool]
}

// ServePeers offers the tenants and keys of w to other nodes, and lets them confirm revisions on n.
func (w *Watcher) ServePeers(n *node.Node) *Peers {
	p := &Peers{views: w, node: n}
	getTenantsRevision.Handle(n.Mux, func(context.Context, *struct{}) (*revisionResponse, error) {
		hasLoaded, hasCheckedBucket, view := w.hasLoaded.Load(), p.hasCheckedBucket.Load(), w.GetView()
		return &revisionResponse{HasLoaded: hasLoaded, HasCheckedBucket: hasCheckedBucket != nil && (*hasCheckedBucket)(), Revision: view.GetPeerRevision()}, nil
	})
	getTenants.Handle(n.Mux, func(_ context.Context, request *getTenantsRequest) (*getTenantsResponse, error) {
		view := w.GetView()
		if view.GetPeerRevision() <= request.Revision {
			return &getTenantsResponse{}, nil
		}
		encoded, err := json.Marshal(view.GetContents())
		return &getTenantsResponse{Contents: encoded}, err
	})
	confirmTenants.Handle(n.Mux, func(ctx context.Context, request *confirmTenantsRequest) (*struct{}, error) {
		waitContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if _, err := w.WaitUntil(waitContext, func(view *clusterview.View) bool {
			return view.GetComparableRevision(view.Revision) >= request.Revision
		}); err == nil {
			return &struct{}{}, w.waitUntilRevocationsSaved(ctx)
		}
		// Equal contents are adopted too: the watch may still deliver a change that a later one has undone.
		contents, err := fetchTenants(ctx, p.node.RPC, request.SourceURL, p.getViewRevision())
		if err != nil {
			return nil, err
		}
		if contents != nil {
			w.adoptTenants(newCachedView(*contents))
		}
		return &struct{}{}, w.waitUntilRevocationsSaved(ctx)
	})
	return p
}

// ReportBucketCheck makes this node vouch for the metastore whenever hasPassed returns true.
func (p *Peers) ReportBucketCheck(hasPassed func() bool) { p.hasCheckedBucket.Store(&hasPassed) }

// Follow copies newer views from other nodes whenever the metastore is silent, until ctx ends. [Watcher.CheckCaughtUp] fails until
// another node has vouched for the first view: the cache file may be old, and the metastore may have been rolled back.
func (p *Peers) Follow(ctx context.Context) {
	p.views.isCatchingUp.Store(true)
	waitContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if _, err := p.views.WaitForRevision(waitContext, 1); err != nil {
		p.pollPeers(ctx, catchUpTimeout)
	} else {
		p.verifyStore(waitContext)
	}
	p.views.client.etcd.StartBackground(ctx, func(ctx context.Context) {
		for retry.Sleep(ctx, peerPollInterval) {
			if p.views.IsSilent() {
				p.pollPeers(ctx, peerPollTimeout)
			}
		}
	})
	p.views.client.etcd.StartBackground(ctx, func(ctx context.Context) {
		for retry.Sleep(ctx, verificationInterval) {
			if p.views.isCatchingUp.Load() && !p.views.IsSilent() {
				p.verifyStore(ctx)
			}
		}
	})
}

// OfferToEmptyQueueNodes gives the view to the queue nodes that have none whenever the metastore is silent, until ctx ends. A node with an empty
// disk knows no peer to ask, and the other members of its partitions cannot rejoin without its answer.
func (p *Peers) OfferToEmptyQueueNodes(ctx context.Context) {
	p.views.client.etcd.StartBackground(ctx, func(ctx context.Context) {
		for retry.Sleep(ctx, peerPollInterval) {
			if !p.views.IsSilent() {
				continue
			}
			view := p.views.GetView()
			var group sync.WaitGroup
			for _, peer := range view.ListNodes(clusterview.QueueRole) {
				group.Go(func() { p.offerView(ctx, view, peer.URL) })
			}
			group.Wait()
		}
	})
}

func (p *Peers) offerView(ctx context.Context, view *clusterview.View, url string) {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	if response, err := getTenantsRevision.Call(ctx, p.node.RPC, url, &struct{}{}); err == nil && response.Revision == 0 && !response.HasLoaded {
		_, _ = confirmTenants.Call(ctx, p.node.RPC, url, &confirmTenantsRequest{Revision: view.GetPeerRevision(), SourceURL: p.node.URL}) // The next poll retries.
	}
}

var errCatchingUp = apierror.New(apierror.Unavailable, "metastore_unavailable",
	"this node has not reached a queue node or a catalog that confirms its API keys, so some may be revoked")

// CheckCaughtUp returns an error while no other node has vouched for the keys of a node that calls [Peers.Follow]. A halted view
// passes, since [clusterview.View.CheckNotHalted] has the better error.
func (w *Watcher) CheckCaughtUp() error {
	if w.isCatchingUp.Load() && w.GetView().RollbackEvidence == "" {
		return errCatchingUp
	}
	return nil
}

// pollPeers queries a sample of the nodes. It queries all of them while this node is catching up, or if the sample has no authoritative peer.
func (p *Peers) pollPeers(ctx context.Context, timeout time.Duration) {
	// The metastore's members have no view.
	peers := slices.DeleteFunc(slices.Clone(p.views.GetView().Nodes), func(n clusterview.Node) bool { return n.Role == clusterview.MemberRole || n.Name == p.node.Name })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if !p.views.isCatchingUp.Load() && p.copyFromNewest(ctx, peers[:min(len(peers), peerPollCount)], timeout) {
		return
	}
	hasAuthoritativePeer := p.copyFromNewest(ctx, peers, timeout)
	p.views.mutex.Lock()
	defer p.views.mutex.Unlock()
	if hasAuthoritativePeer && p.views.IsSilent() { // A view that was loaded meanwhile needs verifyStore.
		p.views.isCatchingUp.Store(false)
	}
}

// copyFromNewest copies the newest view of the peers that answer within timeout. It reports whether that succeeded and they
// include an authoritative peer: a node that has read the metastore since its start, or a queue node, without which nothing is ingested.
func (p *Peers) copyFromNewest(ctx context.Context, peers []clusterview.Node, timeout time.Duration) bool {
	pollContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses := make([]*revisionResponse, len(peers))
	var group sync.WaitGroup
	for index, peer := range peers {
		group.Go(func() { responses[index], _ = getTenantsRevision.Call(pollContext, p.node.RPC, peer.URL, &struct{}{}) }) // The next poll retries.
	}
	group.Wait()
	newestURL, newestRevision, hasAuthoritativePeer := "", max(p.getViewRevision(), p.equalRevision.Load()), false
	for index, response := range responses {
		if response == nil {
			continue
		}
		hasAuthoritativePeer = hasAuthoritativePeer || response.HasLoaded || peers[index].Role == clusterview.QueueRole
		if response.Revision > newestRevision {
			newestURL, newestRevision = peers[index].URL, response.Revision
		}
	}
	ctx, cancel = context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	return (newestURL == "" || p.copyFrom(ctx, newestURL) == nil) && hasAuthoritativePeer
}

// getViewRevision returns a revision up to which the view has every change of tenants and keys.
func (p *Peers) getViewRevision() int64 {
	view := p.views.GetView()
	return view.GetComparableRevision(view.Revision)
}

// fetchTenants returns the view of the node at url, or nil if it has not changed since revision.
func fetchTenants(ctx context.Context, client *rpc.Client, url string, revision int64) (*clusterview.ViewContents, error) {
	response, err := getTenants.Call(ctx, client, url, &getTenantsRequest{Revision: revision})
	if err != nil || len(response.Contents) == 0 {
		return nil, err
	}
	var contents clusterview.ViewContents
	if err := json.Unmarshal(response.Contents, &contents); err != nil {
		return nil, err
	}
	return &contents, nil
}

// ListPeerTenants returns the tenants and unrestored tenants in the view of the node at url.
func ListPeerTenants(ctx context.Context, client *rpc.Client, url string) (refs []tenant.Ref, err error) {
	// The view of a halted store can have any revision, also 0, and keeps tenants of later revisions.
	contents, err := fetchTenants(ctx, client, url, -1)
	if contents != nil {
		refs = contents.UnrestoredTenants
		for _, stored := range contents.Tenants {
			refs = append(refs, stored.Ref())
		}
	}
	return refs, err
}

func (p *Peers) copyFrom(ctx context.Context, url string) error {
	contents, err := fetchTenants(ctx, p.node.RPC, url, max(p.getViewRevision(), p.equalRevision.Load()))
	if contents == nil {
		return err
	}
	source := newCachedView(*contents)
	// A reload raises a view's TenantsRevision, and an adoption causes a reload. Adopting equal contents would repeat both indefinitely.
	if own := p.views.GetView(); clusterview.HasEqualContents(own, clusterview.MergePeerView(own, source)) {
		p.equalRevision.Store(source.GetComparableRevision(source.Revision))
	} else {
		p.views.adoptTenants(source)
	}
	return nil
}

// ConfirmTenants brings the tenants and keys of this node's view to the nodes of the given roles, whether they have a lease or not.
// It returns those that have not saved them when ctx ends, sorted by name. That can include this node.
func (p *Peers) ConfirmTenants(ctx context.Context, roles ...string) (unconfirmed []clusterview.Node) {
	view := p.views.GetView()
	request := &confirmTenantsRequest{Revision: view.TenantsRevision, SourceURL: p.node.URL}
	failures := make([]error, len(view.Nodes))
	var group sync.WaitGroup
	for index, peer := range view.Nodes {
		if peer.Name == p.node.Name {
			group.Go(func() { failures[index] = p.views.waitUntilRevocationsSaved(ctx) })
		} else if slices.Contains(roles, peer.Role) {
			group.Go(func() { _, failures[index] = confirmTenants.Call(ctx, p.node.RPC, peer.URL, request) })
		}
	}
	group.Wait()
	for index, err := range failures {
		if err != nil {
			unconfirmed = append(unconfirmed, view.Nodes[index])
		}
	}
	return unconfirmed
}
