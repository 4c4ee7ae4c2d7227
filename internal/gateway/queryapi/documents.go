package queryapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

const (
	// linearizableReadTimeout is how long a read waits for a metastore quorum before it accepts an older answer.
	linearizableReadTimeout = time.Second
	// staleReadTimeout is how long it then waits for any member.
	staleReadTimeout = 2 * time.Second
	// listTimeout bounds the read of all of a tenant's documents of one kind.
	listTimeout = 5 * time.Second
)

// documents reads a tenant's documents for the endpoints of each kind.
type documents struct {
	store       metastore.DocumentStore
	replyBudget *replyBudget
	meters      *metering.Table[metering.Meter]
}

func (q *API) newDocuments(store metastore.DocumentStore) documents {
	return documents{store: store, replyBudget: q.replyBudget, meters: q.meters}
}

// listDocuments returns the caller's documents of one kind. Without a quorum, they are from a stale read of one metastore member.
func (d documents) listDocuments(ctx context.Context, kind metastore.DocumentKind, caller auth.Caller) (stored []metastore.Document, isStale bool, err error) {
	// A small read detects the quorum, so that a list that is merely slow is not abandoned and read again.
	probeCtx, cancel := context.WithTimeout(ctx, linearizableReadTimeout)
	defer cancel()
	_, err = d.store.ReadRevision(probeCtx)
	readDocuments := d.store.ListDocuments
	if isStale = errors.Is(err, metaapi.ErrUnavailable); isStale {
		readDocuments = d.store.ListDocumentsStale
	}
	err = d.meters.GetOrCreate(caller.Tenant).RunListing(ctx, func() (_ int, err error) {
		// A member finishes an abandoned read, so a client that disconnects is charged too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listTimeout)
		defer cancel()
		stored, err = readDocuments(ctx, kind, caller.Ref())
		return sumDefinitionBytes(stored), err
	})
	return stored, isStale, err
}

// getDocument returns one of the caller's documents. Without a quorum, it is from a stale read of one metastore member.
func (d documents) getDocument(ctx context.Context, kind metastore.DocumentKind, caller auth.Caller, id string) (stored metastore.Document, isStale bool, err error) {
	readCtx, cancel := context.WithTimeout(ctx, linearizableReadTimeout)
	defer cancel()
	stored, err = d.store.GetDocument(readCtx, kind, caller.Ref(), id)
	if isStale = errors.Is(err, metaapi.ErrUnavailable); isStale {
		readCtx, cancel := context.WithTimeout(ctx, staleReadTimeout)
		defer cancel()
		stored, err = d.store.GetDocumentStale(readCtx, kind, caller.Ref(), id)
	}
	return stored, isStale, err
}

func sumDefinitionBytes(stored []metastore.Document) (byteCount int) {
	for _, document := range stored {
		byteCount += len(document.Definition)
	}
	return byteCount
}

// decodeDocuments charges the definitions to memory and decodes them.
func decodeDocuments[Value any](memory *replyMemory, stored ...metastore.Document) ([]Value, error) {
	if err := memory.reserve(sumDefinitionBytes(stored)); err != nil {
		return nil, err
	}
	values := make([]Value, len(stored))
	for index, document := range stored {
		if err := json.Unmarshal(document.Definition, &values[index]); err != nil {
			return nil, fmt.Errorf("decode document %q: %w", document.ID, err)
		}
	}
	return values, nil
}
