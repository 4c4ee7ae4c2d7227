package metastore

import (
	"context"
	"encoding/json"
	"path"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// EncodedDocuments has the stored values of some of one tenant's documents, by ID. That of a deleted document is nil. The reads that
// span tenants return this form, so that one tenant's unavailable key delays only its own [DocumentStore.DecodeDocuments].
type EncodedDocuments map[string]*mvccpb.KeyValue

// documentCollector groups the documents of one kind by their owners, and omits those whose owners do not satisfy isSelected.
type documentCollector struct {
	DocumentStore
	kind       DocumentKind
	isSelected func(tenant.Ref) bool
	documents  map[tenant.Ref]EncodedDocuments
}

func (c DocumentStore) newDocumentCollector(kind DocumentKind, isSelected func(tenant.Ref) bool) documentCollector {
	return documentCollector{DocumentStore: c, kind: kind, isSelected: isSelected, documents: map[tenant.Ref]EncodedDocuments{}}
}

func (c documentCollector) addDocument(stored *mvccpb.KeyValue, isDeleted bool) {
	owner, err := parseTenantPath(c.kind.prefix, path.Dir(string(stored.Key)))
	if err != nil {
		c.logger.Error("skipped a document", "error", schema.NewDecodeError(stored, err))
		return
	} else if !c.isSelected(owner) {
		return
	}
	if c.documents[owner] == nil {
		c.documents[owner] = EncodedDocuments{}
	}
	id := path.Base(string(stored.Key))
	if isDeleted {
		stored = nil
	}
	c.documents[owner][id] = stored
}

// ScanDocuments reads the documents of one kind whose owners satisfy isSelected, all at one revision.
func (c DocumentStore) ScanDocuments(ctx context.Context, kind DocumentKind, isSelected func(tenant.Ref) bool) (_ map[tenant.Ref]EncodedDocuments, revision int64, err error) {
	collector := c.newDocumentCollector(kind, isSelected)
	revision, err = c.etcd.ScanPrefix(ctx, kind.prefix, func(page []*mvccpb.KeyValue) error {
		for _, stored := range page {
			collector.addDocument(stored, false)
		}
		return nil
	})
	return collector.documents, revision, err
}

// FollowDocuments calls apply with the documents of one kind whose owners satisfy isSelected, and then with each change of them, until ctx
// ends. If isSnapshot is true, changes has all such documents, and replaces everything that apply has received. That is so in the
// first call, which needs a quorum, and after the history was lost. The calls are sequential.
func (c DocumentStore) FollowDocuments(ctx context.Context, kind DocumentKind, isSelected func(tenant.Ref) bool, apply func(changes map[tenant.Ref]EncodedDocuments, isSnapshot bool)) {
	var delay retry.Backoff
	for {
		err := c.followDocuments(ctx, kind, isSelected, func(changes map[tenant.Ref]EncodedDocuments, isSnapshot bool) {
			delay = retry.Backoff{}
			apply(changes, isSnapshot)
		})
		if !delay.Wait(ctx) {
			return
		}
		c.logger.Debug("reloading documents", "kind", kind.name, "error", err)
	}
}

func (c DocumentStore) followDocuments(ctx context.Context, kind DocumentKind, isSelected func(tenant.Ref) bool, apply func(map[tenant.Ref]EncodedDocuments, bool)) error {
	snapshot, revision, err := c.ScanDocuments(ctx, kind, isSelected)
	if err != nil {
		return err
	}
	isProvisional, err := c.etcd.IsRevisionProvisional(ctx, revision)
	if err != nil {
		return err
	}
	apply(snapshot, true)
	return c.etcd.WatchPrefix(ctx, kind.prefix, revision, isProvisional, nil, func(events []*mvccpb.Event, _ int64) error {
		collector := c.newDocumentCollector(kind, isSelected)
		for _, event := range events {
			collector.addDocument(event.Kv, event.Type == mvccpb.DELETE)
		}
		if len(collector.documents) > 0 {
			apply(collector.documents, false)
		}
		return nil
	})
}

// DecodeDocuments returns the definitions of owner's documents by ID. That of a deleted or erased one is nil, and a corrupt one is omitted.
// It fails if the key is unavailable, because an omitted document would count as deleted.
func (c DocumentStore) DecodeDocuments(ctx context.Context, owner tenant.Ref, encoded EncodedDocuments) (map[string]json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	codec, definitions := c.newDocumentCipher(owner), make(map[string]json.RawMessage, len(encoded))
	for id, stored := range encoded {
		switch document, err := codec.decode(ctx, stored); {
		case err == nil:
			definitions[id] = document.Definition
		case apierror.From(err).Class == apierror.Corrupt:
			c.logger.Error("skipped a document", "error", err)
		default:
			return nil, err
		}
	}
	return definitions, nil
}
