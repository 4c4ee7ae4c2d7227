package catalog

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	keyLoadInterval    = 2 * time.Second
	keyLoadTimeout     = 10 * time.Second
	keyLoadConcurrency = 64
)

// FindKeyEntry returns the entry of the key that encrypts owner's documents.
func (x *Index) FindKeyEntry(owner tenant.Ref) (packmeta.Entry, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return packmeta.FindKeyEntry(x.entries[packmeta.TierKey], owner)
}

func (r *Replica) readSecret(ctx context.Context, flow objstore.Flow, entry packmeta.Entry) ([]byte, error) {
	if secret, isLoaded := r.documentSecrets.Load(entry.Object); isLoaded {
		return secret.([]byte), nil
	}
	ctx, cancel := context.WithTimeout(ctx, keyLoadTimeout)
	defer cancel()
	secret, err := manifest.ReadVerifiedRange(ctx, r.Manifests.store, flow, entry.Pack, 0, entry.Size, entry.Segments[0].Checksum)
	if err == nil {
		r.documentSecrets.Store(entry.Object, secret)
	}
	return secret, err
}

// KeepDocumentKeys keeps the key of every tenant in memory until ctx ends, so that documents stay readable in an outage of the bucket.
// REQUIRES: Manifests has a store.
func (r *Replica) KeepDocumentKeys(ctx context.Context) {
	for retry.Sleep(ctx, keyLoadInterval) {
		var loads errgroup.Group
		loads.SetLimit(keyLoadConcurrency)
		for entry := range r.Entries(packmeta.TierKey, packmeta.TierKey) {
			if _, isLoaded := r.documentSecrets.Load(entry.Object); !isLoaded {
				loads.Go(func() error {
					_, err := r.readSecret(ctx, objstore.MaintenanceFlow, entry)
					return err
				})
			}
		}
		_ = loads.Wait() // The next round repeats a failed read, and the controller reports lost objects.
		r.documentSecrets.Range(func(object, _ any) bool {
			if _, exists := r.GetEntry(object.(string)); !exists {
				r.documentSecrets.Delete(object)
			}
			return true
		})
	}
}

// countMissingKeys returns the number of the tenants in view whose key is not in memory, because it does not exist or was not read yet.
func (r *Replica) countMissingKeys(view *clusterview.View) (missingCount int) {
	if view.ClusterVersion < release.ClusterVersion3 {
		return 0
	}
	hasKey := map[tenant.Ref]bool{}
	for entry := range r.Entries(packmeta.TierKey, packmeta.TierKey) {
		_, hasKey[entry.Segments[0].Tenant] = r.documentSecrets.Load(entry.Object)
	}
	for owner := range view.Tenants() {
		if !hasKey[owner.Ref()] {
			missingCount++
		}
	}
	return missingCount
}

// serveDocumentKey serves [catalogclient.ReadDocumentKeyProcedure]. Only a linearizable snapshot proves that a tenant has no key.
func (s *server) serveDocumentKey(ctx context.Context, owner *tenant.Ref) (*catalogclient.DocumentKeyResponse, error) {
	isStale, err := s.establishSnapshot(ctx, true)
	entry, exists := s.replica.FindKeyEntry(*owner)
	if !exists && isStale {
		isStale, err = s.establishSnapshot(ctx, false)
		entry, exists = s.replica.FindKeyEntry(*owner)
	}
	if err != nil || !exists {
		return &catalogclient.DocumentKeyResponse{}, err
	}
	secret, err := s.replica.readSecret(ctx, objstore.Flow{Name: owner.ID, Weight: 1}, entry)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, catalogclient.CodeDocumentKeyUnavailable, "%v", err)
	}
	return &catalogclient.DocumentKeyResponse{Key: packmeta.DocumentKey{Object: entry.Object, Secret: secret}, IsStale: isStale}, nil
}
