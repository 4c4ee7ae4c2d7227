package metastore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

var documentIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// Document is a JSON value of one tenant, such as a dashboard. The metastore does not interpret its definition.
type Document struct {
	ID         string
	Definition json.RawMessage
}

// GetEntityTag returns the HTTP entity tag of the definition.
func (d Document) GetEntityTag() string { return fmt.Sprintf(`"%.16x"`, sha256.Sum256(d.Definition)) }

func (k DocumentKind) validateDocument(id string, definition json.RawMessage) error {
	code := "invalid_" + k.name
	switch {
	case !documentIDPattern.MatchString(id):
		return apierror.New(apierror.Invalid, code, "%s ID %.100q does not match %s", k.formatName(), id, documentIDPattern)
	case len(definition) > k.MaxBytes:
		return k.CheckSize(definition)
	case !json.Valid(definition):
		return apierror.New(apierror.Invalid, code, "%s %q is not valid JSON", k.formatName(), id)
	}
	return nil
}

// CheckSize returns an error if definition exceeds MaxBytes.
func (k DocumentKind) CheckSize(definition []byte) error {
	if len(definition) > k.MaxBytes {
		return apierror.New(apierror.Invalid, "invalid_"+k.name, "%s has %d bytes: the limit is %d", k.formatName(), len(definition), k.MaxBytes)
	}
	return nil
}

// CheckEntityTag returns an error unless stored satisfies ifMatch, the value of an If-Match header, or ifMatch is empty.
// stored is nil if the document does not exist.
func (k DocumentKind) CheckEntityTag(id string, stored json.RawMessage, ifMatch string) error {
	// The header can be a list, and a proxy that compresses replies marks the tag as weak.
	if ifMatch == "" || stored != nil && (ifMatch == "*" || strings.Contains(ifMatch, Document{Definition: stored}.GetEntityTag())) {
		return nil
	}
	return apierror.New(apierror.Changed, k.name+"_changed", "%s %q was changed or deleted since the version %.100s in If-Match: read it again", k.formatName(), id, ifMatch)
}

// PutDocument creates or replaces one of owner's documents, under the value of an If-Match header unless ifMatch is empty.
// Storing the current definition again succeeds with any ifMatch, so that a call can be repeated.
func (c DocumentStore) PutDocument(ctx context.Context, kind DocumentKind, owner tenant.Ref, document Document, ifMatch string) error {
	if err := kind.validateDocument(document.ID, document.Definition); err != nil {
		return err
	}
	return c.UpdateDocument(ctx, kind, owner, document.ID, func(stored json.RawMessage) (json.RawMessage, error) {
		if bytes.Equal(stored, document.Definition) {
			return stored, nil
		}
		return document.Definition, kind.CheckEntityTag(document.ID, stored, ifMatch)
	})
}

// UpdateDocument atomically replaces a definition with the result of update. In both directions, nil stands for a document that
// does not exist. update can be called several times, and must then recognize its own earlier result.
func (c DocumentStore) UpdateDocument(ctx context.Context, kind DocumentKind, owner tenant.Ref, id string, update func(stored json.RawMessage) (json.RawMessage, error)) error {
	return c.updateDocuments(ctx, kind, owner, []string{id}, nil, func(_ string, stored *mvccpb.KeyValue) (json.RawMessage, error) {
		return update(stored.GetValue())
	})
}

// DeleteDocument deletes one of owner's documents. It needs no share, and works in a full store. checkStored, unless it is nil, can refuse the deletion.
func (c DocumentStore) DeleteDocument(ctx context.Context, kind DocumentKind, owner tenant.Ref, id string, checkStored func(json.RawMessage) error) error {
	var createRevision int64
	err := c.updateDocuments(ctx, kind, owner, []string{id}, nil, func(_ string, stored *mvccpb.KeyValue) (json.RawMessage, error) {
		if stored == nil || createRevision != 0 && stored.CreateRevision != createRevision {
			return stored.GetValue(), nil // An earlier attempt was applied, and the key may have been created again since.
		}
		if createRevision = stored.CreateRevision; checkStored != nil {
			return nil, checkStored(stored.Value)
		}
		return nil, nil
	})
	if err == nil && createRevision == 0 {
		return metaapi.NewNotFoundError(kind.name, id)
	}
	return err
}

// GetDocument reads one of owner's documents.
func (c DocumentStore) GetDocument(ctx context.Context, kind DocumentKind, owner tenant.Ref, id string) (Document, error) {
	response, err := c.etcd.ReadKeys(ctx, kind.formatPrefix(owner)+id)
	if err != nil {
		return Document{}, err
	}
	return c.decodeFirstDocument(ctx, kind, owner, id, response)
}

// GetDocumentStale is GetDocument from the local state of the member that answers first. It needs no quorum.
func (c DocumentStore) GetDocumentStale(ctx context.Context, kind DocumentKind, owner tenant.Ref, id string) (Document, error) {
	response, err := c.etcd.ReadKeysFromAnyMember(ctx, kind.formatPrefix(owner)+id)
	if err != nil {
		return Document{}, err
	}
	return c.decodeFirstDocument(ctx, kind, owner, id, response)
}

func (c DocumentStore) decodeFirstDocument(ctx context.Context, kind DocumentKind, owner tenant.Ref, id string, response *clientv3.GetResponse) (Document, error) {
	documents, err := c.newDocumentCipher(owner).decodeAll(ctx, response.Kvs)
	if err != nil || len(documents) == 0 {
		return Document{}, cmp.Or[error](err, metaapi.NewNotFoundError(kind.name, id))
	}
	return documents[0], nil
}

// ListDocuments reads owner's documents of one kind, ordered by ID.
func (c DocumentStore) ListDocuments(ctx context.Context, kind DocumentKind, owner tenant.Ref) ([]Document, error) {
	results, _, err := etcdclient.ListValues(ctx, c.etcd, kind.formatPrefix(owner), func(stored *mvccpb.KeyValue) (*mvccpb.KeyValue, error) { return stored, nil })
	if err != nil {
		return nil, err
	}
	return c.newDocumentCipher(owner).decodeAll(ctx, results)
}

// ListDocumentsStale is ListDocuments from the local state of the member that answers first. It needs no quorum.
func (c DocumentStore) ListDocumentsStale(ctx context.Context, kind DocumentKind, owner tenant.Ref) ([]Document, error) {
	response, err := c.etcd.ReadKeysFromAnyMember(ctx, kind.formatPrefix(owner), clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	return c.newDocumentCipher(owner).decodeAll(ctx, response.Kvs)
}
