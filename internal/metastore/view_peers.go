package metastore

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/rpc"
)

const (
	// While the metastore is silent, a node asks peerPollCount random nodes for newer tenants every peerPollInterval.
	peerPollInterval = time.Second
	peerPollCount    = 4
	peerPollTimeout  = 2 * time.Second
	// catchUpTimeout is how long a node waits for the metastore before it asks its peers.
	catchUpTimeout = 300 * time.Millisecond
)

var (
	getTenants     = rpc.Procedure[getTenantsRequest, getTenantsResponse]("view/GetTenants")
	confirmTenants = rpc.Procedure[confirmTenantsRequest, struct{}]("view/ConfirmTenants")
)

type getTenantsRequest struct {
	// Revision is that of the caller's view.
	Revision int64
}

type getTenantsResponse struct {
	// Contents is a ViewContents as JSON, or empty if the tenants and keys have not changed since the caller's revision.
	Contents []byte
}

type confirmTenantsRequest struct {
	// The node at SourceURL has the tenants and keys of Revision.
	Revision  int64
	SourceURL string
}

// Peers passes tenants and keys between the views of nodes, so that a revocation reaches a node that is cut off from the
// metastore as long as it reaches any node that is not. Every view is a committed state, so a newer one is always better.
type Peers struct {
	views *Watcher
	node  *node.Node
	// equalRevision is that of the last copy that had the same tenants and keys as the view.
	equalRevision atomic.Int64
}

// ServePeers offers the tenants and keys of w to other nodes, and lets them confirm revisions on n.
func (w *Watcher) ServePeers(n *node.Node) *Peers {
	p := &Peers{views: w, node: n}
	getTenants.Handle(n.Mux, func(_ context.Context, request *getTenantsRequest) (*getTenantsResponse, error) {
		view := w.GetView()
		if view.TenantsRevision <= request.Revision {
			return &getTenantsResponse{}, nil
		}
		contents := view.GetContents()
		contents.Nodes, contents.Partitions = nil, nil
		encoded, err := json.Marshal(contents)
		return &getTenantsResponse{Contents: encoded}, err
	})
	confirmTenants.Handle(n.Mux, func(ctx context.Context, request *confirmTenantsRequest) (*struct{}, error) {
		waitContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if _, err := w.WaitUntil(waitContext, func(view *View) bool { return view.Revision >= request.Revision }); err == nil {
			return &struct{}{}, nil
		}
		return &struct{}{}, p.copyFrom(ctx, request.SourceURL)
	})
	return p
}

// Follow copies newer tenants and keys from other nodes whenever the metastore is silent, until ctx ends. If the view came
// from the cache file, Follow first makes one attempt to update it, because a key may have been revoked since.
func (p *Peers) Follow(ctx context.Context) {
	if p.views.GetView().Revision > 0 {
		waitContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if _, err := p.views.WaitForRevision(waitContext, 1); err != nil {
			p.pollPeers(ctx, catchUpTimeout)
		}
	}
	p.views.client.startBackground(ctx, func(ctx context.Context) {
		for retry.Sleep(ctx, peerPollInterval) {
			if p.views.isSilent() {
				p.pollPeers(ctx, peerPollTimeout)
			}
		}
	})
}

func (p *Peers) pollPeers(ctx context.Context, timeout time.Duration) {
	// The metastore's members have no view.
	peers := slices.DeleteFunc(slices.Clone(p.views.GetView().Nodes), func(n Node) bool { return n.Role == MemberRole || n.Name == p.node.Name })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group sync.WaitGroup
	for _, peer := range peers[:min(len(peers), peerPollCount)] {
		group.Go(func() { _ = p.copyFrom(ctx, peer.URL) }) // The next poll asks other nodes.
	}
	group.Wait()
}

func (p *Peers) copyFrom(ctx context.Context, url string) error {
	request := &getTenantsRequest{Revision: max(p.views.GetView().Revision, p.equalRevision.Load())}
	response, err := getTenants.Call(ctx, p.node.RPC, url, request)
	if err != nil || len(response.Contents) == 0 {
		return err
	}
	var contents ViewContents
	if err := json.Unmarshal(response.Contents, &contents); err != nil {
		return err
	}
	// A reload raises a view's TenantsRevision, and an adoption causes a reload. Adopting equal contents would repeat both indefinitely.
	if own := p.views.GetView().GetContents(); reflect.DeepEqual(own.Tenants, contents.Tenants) && reflect.DeepEqual(own.Keys, contents.Keys) {
		p.equalRevision.Store(contents.Revision)
	} else {
		p.views.adoptTenants(NewView(contents))
	}
	return nil
}

// ConfirmTenants brings the tenants and keys of this node's view to the nodes of the given roles, whether they have a
// lease or not. It returns the sorted names of those that have not confirmed them when ctx ends.
func (p *Peers) ConfirmTenants(ctx context.Context, roles ...string) (unconfirmed []string) {
	view := p.views.GetView()
	request := &confirmTenantsRequest{Revision: view.TenantsRevision, SourceURL: p.node.URL}
	failures := make([]error, len(view.Nodes))
	var group sync.WaitGroup
	for index, peer := range view.Nodes {
		if peer.Name != p.node.Name && slices.Contains(roles, peer.Role) {
			group.Go(func() { _, failures[index] = confirmTenants.Call(ctx, p.node.RPC, peer.URL, request) })
		}
	}
	group.Wait()
	for index, err := range failures {
		if err != nil {
			unconfirmed = append(unconfirmed, view.Nodes[index].Name)
		}
	}
	return unconfirmed
}
