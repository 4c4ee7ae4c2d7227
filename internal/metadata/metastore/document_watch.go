package metastore

import (
	"context"
	"path"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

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
	var changes []DocumentChange
	addChange := func(stored *mvccpb.KeyValue, isDeleted bool) {
		key := string(stored.Key)
		owner, err := parseTenantPath(kind.prefix, path.Dir(key))
		if err == nil && !isSelected(owner) {
			return
		}
		document := Document{ID: path.Base(key)}
		if err == nil && !isDeleted {
			document, err = decodeDocument(stored)
		}
		if err != nil { // One tenant's corrupt document must not stop those of the others.
			c.logger.Error("skipped a document", "error", schema.NewDecodeError(stored, err))
			return
		}
		changes = append(changes, DocumentChange{Owner: owner, Document: document})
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
	apply(changes, true)
	return c.etcd.WatchPrefix(ctx, kind.prefix, revision, isProvisional, nil, func(events []*mvccpb.Event, _ int64) error {
		changes = nil
		for _, event := range events {
			addChange(event.Kv, event.Type == mvccpb.DELETE)
		}
		if len(changes) > 0 {
			apply(changes, false)
		}
		return nil
	})
}
