package metastore

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

// findRevivedKey returns evidence of a rollback if the configuration stored, which is that of loaded, has an API key that was revoked
// in previous. It is empty otherwise. The store's revision is no evidence once it has passed that of previous again.
func findRevivedKey(previous, loaded *clusterview.View, stored []*mvccpb.KeyValue) (evidence string) {
	if previous.RollbackEvidence != "" || clusterview.GetRestoreGeneration(previous.Revision) != clusterview.GetRestoreGeneration(loaded.Revision) {
		return "" // A restore without the whole change log brings back keys.
	}
	for _, value := range stored {
		var hash tenant.KeyHash
		if !strings.HasPrefix(string(value.Key), schema.APIKeyPrefix) || value.CreateRevision > previous.GetFinalRevision() ||
			hash.UnmarshalText([]byte(path.Base(string(value.Key)))) != nil || previous.HasKey(hash) {
			continue
		}
		return fmt.Sprintf("it has API key %s of revision %d, which a node has seen revoked by revision %d", hash.FormatID(), value.CreateRevision, previous.Revision)
	}
	return ""
}

// verifyStore lets this node accept keys once a node that can detect a rollback has read the metastore: a queue node, which compares it with
// its saved view, or a catalog, which compares it with the bucket. Ingest needs the first anyway, and queries the second.
func (p *Peers) verifyStore(ctx context.Context) {
	pollContext, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	view := p.views.GetView()
	verifiers := append(view.ListNodes(clusterview.QueueRole), view.ListNodes(clusterview.CatalogRole)...)
	results := make(chan bool, len(verifiers))
	var group sync.WaitGroup
	defer group.Wait()
	for _, peer := range verifiers {
		group.Go(func() {
			response, err := getTenantsRevision.Call(pollContext, p.node.RPC, peer.URL, &struct{}{})
			results <- err == nil && (peer.Role == clusterview.QueueRole && response.HasLoaded || response.HasCheckedBucket)
		})
	}
	isVerified := len(verifiers) == 0
	for index := 0; index < len(verifiers) && !isVerified; index++ {
		isVerified = <-results
	}
	if cancel(); !isVerified {
		return
	}
	// The verifier halts a store that was rolled back before it answers, and the view must show that.
	if _, err := p.views.Refresh(ctx); err == nil {
		p.views.isCatchingUp.Store(false)
	}
}
