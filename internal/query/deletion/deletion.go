// Package deletion encodes the predicate of a request to delete events, and compiles it for the query workers that hide those events,
// the compactors that remove them and the writers that recognize their retries. docs/formats/deletion.md specifies the object.
package deletion

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// storedPredicate holds the fields of a plan.Request that a count of events sets.
type storedPredicate struct {
	// Version is that of the format and of the searches in SQL. So a node that would read a search otherwise refuses the object.
	Version search.Version `json:"version"`
	SQL     string         `json:"sql"`
	Start   *int64         `json:"start,omitempty"`
	End     *int64         `json:"end,omitempty"`
	Now     int64          `json:"now"`
}

// EncodePredicate returns the object of the deletion whose events request counts.
func EncodePredicate(request plan.Request) ([]byte, error) {
	return json.Marshal(storedPredicate{Version: max(request.SearchVersion, search.Version1), SQL: request.SQL, Start: request.Start, End: request.End, Now: request.Now})
}

// ReadPredicate returns the contents of the object of deletion, from any intact copy.
func ReadPredicate(ctx context.Context, store manifest.Store, flow objstore.Flow, deletion catalogclient.Deletion) ([]byte, error) {
	pack := &packmeta.Pack{Object: deletion.Object, Locations: deletion.Locations, Tier: packmeta.TierDeletion}
	return manifest.ReadVerifiedRange(ctx, store, flow, pack, 0, deletion.Size, deletion.Checksum)
}

// CompilePredicate returns the plan whose TimeRange and Filter select the deleted events. Its errors are logged, so they do not quote data.
func CompilePredicate(data []byte) (*plan.Plan, error) {
	var stored storedPredicate
	if err := json.Unmarshal(data, &stored); err != nil || stored.Version < search.Version1 || stored.Version > search.Version2 {
		return nil, fmt.Errorf("the predicate of a deletion is malformed, or has version %d: expected %d or %d", stored.Version, search.Version1, search.Version2)
	}
	compiled, err := plan.Compile(plan.Request{SQL: stored.SQL, Start: stored.Start, End: stored.End, Now: stored.Now, SearchVersion: stored.Version})
	if err != nil {
		return nil, fmt.Errorf("the predicate of a deletion, of %d bytes, does not compile", len(stored.SQL))
	}
	return compiled, nil
}
