package queryapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// SavedDocuments serves one kind of documents that users get and put whole. A key sees and changes only those whose tables it may use.
type SavedDocuments[Value any] struct {
	documents
	kind metastore.DocumentKind
	// prepare validates the body of a PUT, and completes it with the ID from the path. It returns the kind with the version that value needs.
	prepare func(r *http.Request, caller auth.Caller, value *Value) (metastore.DocumentKind, error)
	// checkTables fails with 403 unless the caller may use every table that value names.
	checkTables func(caller auth.Caller, value Value) error
	newList     func(values []Value, isStale bool) any
}

// ServeList returns the caller's documents. Without a quorum, they are from a stale read of one metastore member.
func (d *SavedDocuments[Value]) ServeList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, isStale, err := d.listDocuments(r.Context(), d.kind, caller)
	if err != nil {
		return err
	}
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	values, err := decodeDocuments[Value](memory, stored...)
	if err != nil {
		return err
	}
	return writeChargedJSON(w, d.newList(slices.DeleteFunc(values, func(value Value) bool { return d.checkTables(caller, value) != nil }), isStale))
}

// ServeGet returns one document. Without a quorum, it is from a stale read of one metastore member.
func (d *SavedDocuments[Value]) ServeGet(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, _, err := d.getDocument(r.Context(), d.kind, caller, r.PathValue("id"))
	if err != nil {
		return err
	}
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	values, err := decodeDocuments[Value](memory, stored)
	if err != nil {
		return err
	}
	if err := d.checkTables(caller, values[0]); err != nil {
		return err
	}
	w.Header().Set("ETag", stored.GetEntityTag())
	return writeChargedJSON(w, values[0])
}

// ServePut creates or replaces a document. With If-Match, it replaces only the version that the header names.
func (d *SavedDocuments[Value]) ServePut(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	var value Value
	if err := httpapi.ReadJSON(r, &value); err != nil {
		return err
	}
	kind, err := d.prepare(r, caller, &value)
	if err != nil {
		return err
	}
	stored := metastore.Document{ID: r.PathValue("id")}
	if stored.Definition, err = json.Marshal(value); err != nil {
		return err
	}
	if err := d.checkTables(caller, value); err != nil {
		return err
	}
	err = d.store.UpdateDocument(r.Context(), kind, caller.Ref(), stored.ID, func(previous json.RawMessage) (json.RawMessage, error) {
		if bytes.Equal(previous, stored.Definition) { // It may be the result of an earlier attempt.
			return previous, nil
		}
		return stored.Definition, cmp.Or(d.checkStoredTables(caller, previous), kind.CheckEntityTag(stored.ID, previous, r.Header.Get("If-Match")))
	})
	if err != nil {
		return err
	}
	w.Header().Set("ETag", stored.GetEntityTag())
	return httpapi.WriteJSON(w, http.StatusOK, value)
}

// ServeDelete deletes a document.
func (d *SavedDocuments[Value]) ServeDelete(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	checkStored := func(stored json.RawMessage) error { return d.checkStoredTables(caller, stored) }
	if err := d.store.DeleteDocument(r.Context(), d.kind, caller.Ref(), r.PathValue("id"), checkStored); err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}

// checkStoredTables is checkTables for a definition, which is nil if there is no document.
func (d *SavedDocuments[Value]) checkStoredTables(caller auth.Caller, definition json.RawMessage) error {
	if definition == nil || len(caller.AllowedTables) == 0 {
		return nil
	}
	var value Value
	if err := json.Unmarshal(definition, &value); err != nil {
		return fmt.Errorf("decode stored document: %w", err)
	}
	return d.checkTables(caller, value)
}

// adoptPathID sets *id, which is from the body of r, to the ID in its path.
func adoptPathID(r *http.Request, id *string) error {
	if *id != "" && *id != r.PathValue("id") {
		return fmt.Errorf("id is %.100q in the body and %.100q in the path", *id, r.PathValue("id"))
	}
	*id = r.PathValue("id")
	return nil
}
