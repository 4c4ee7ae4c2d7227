package metastore

import (
	"context"
	"path"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// keyLoadConcurrency bounds the tenants whose keys are loaded at once.
const keyLoadConcurrency = 16

// DocumentChange is a document of any tenant. Its definition is nil if it was deleted.
type DocumentChange struct {
	Owner tenant.Ref
	Document
}

// FollowDocuments calls apply with the documents of one kind whose owners satisfy isSelected, and then with each change of them, until ctx
// ends. If isSnapshot is true, changes has all such documents, and replaces everything that apply has received. That is so in the
// first call, which needs a quorum, and after the history was lost. The calls are sequential.
func (c DocumentStore) FollowDocuments(ctx context.Context, kind DocumentKind, isSelected func(tenant.Ref) bool, apply func(changes []DocumentChange, isSnapshot bool)) {
	var delay retry.Backoff
	for {
		err := c.followDocuments(ctx, kind, isSelected, func(changes []DocumentChange, isSnapshot bool) {
			delay = retry.Backoff{}
			apply(changes, isSnapshot)
		})
		if !delay.Wait(ctx) {
			return
		}
		c.logger.Debug("reloading documents", "kind", kind.name, "error", err)
	}
}

func (c DocumentStore) followDocuments(ctx context.Context, kind DocumentKind, isSelected func(tenant.Ref) bool, apply func([]DocumentChange, bool)) error {
	var pending []pendingChange
	addChange := func(stored *mvccpb.KeyValue, isDeleted bool) {
		owner, err := parseTenantPath(kind.prefix, path.Dir(string(stored.Key)))
		if err != nil {
			c.logger.Error("skipped a document", "error", schema.NewDecodeError(stored, err))
		} else if isSelected(owner) {
			pending = append(pending, pendingChange{owner, stored, isDeleted})
		}
	}
	revision, err := c.etcd.ScanPrefix(ctx, kind.prefix, func(page []*mvccpb.KeyValue) error {
		for _, stored := range page {
			addChange(stored, false)
		}
		return nil
	})
	if err != nil {
		return err
	}
	isProvisional, err := c.etcd.IsRevisionProvisional(ctx, revision)
	if err != nil {
		return err
	}
	changes, err := c.decodeChanges(ctx, pending)
	if err != nil {
		return err
	}
	apply(slices.DeleteFunc(changes, func(change DocumentChange) bool { return change.Definition == nil }), true)
	return c.etcd.WatchPrefix(ctx, kind.prefix, revision, isProvisional, nil, func(events []*mvccpb.Event, _ int64) error {
		pending = nil
		for _, event := range events {
			addChange(event.Kv, event.Type == mvccpb.DELETE)
		}
		changes, err := c.decodeChanges(ctx, pending)
		if len(changes) > 0 {
			apply(changes, false)
		}
		return err
	})
}

// pendingChange is a DocumentChange before it is decoded.
type pendingChange struct {
	owner     tenant.Ref
	stored    *mvccpb.KeyValue
	isDeleted bool
}

// decodeChanges keeps the order of each tenant's changes. It fails if a key is unavailable, because an omitted document would count as deleted.
func (c DocumentStore) decodeChanges(ctx context.Context, pending []pendingChange) ([]DocumentChange, error) {
	indexesByOwner := map[tenant.Ref][]int{}
	for index, change := range pending {
		indexesByOwner[change.owner] = append(indexesByOwner[change.owner], index)
	}
	changes := make([]DocumentChange, len(pending))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyLoadConcurrency)
	for owner, indexes := range indexesByOwner {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
			defer cancel()
			codec := c.newDocumentCipher(owner)
			for _, index := range indexes {
				var err error
				document := Document{ID: path.Base(string(pending[index].stored.Key))}
				if !pending[index].isDeleted {
					document, err = codec.decode(ctx, pending[index].stored)
				}
				switch {
				case err == nil:
					changes[index] = DocumentChange{Owner: owner, Document: document}
				case apierror.From(err).Class == apierror.Corrupt: // One tenant's corrupt document must not stop those of the others.
					c.logger.Error("skipped a document", "error", err)
				default:
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(changes, func(change DocumentChange) bool { return change.Owner.IsZero() }), nil
}
