package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	locationsTimeout  = 5 * time.Second
	locationsInterval = 5 * time.Second
)

var getLocations = rpc.Procedure[locationsRequest, locationsResponse]("catalog/GetLocations")

// locationsRequest optionally names one copy of an object.
type locationsRequest struct{ Location, Object string }

type locationsResponse struct {
	Locations []string
	CopyCount int
	HasObject bool
}

// ServeLocations answers the calls of [LocationChecker].
func ServeLocations(n *node.Node, store *objstore.Store) {
	getLocations.Handle(n.Mux, func(ctx context.Context, request *locationsRequest) (*locationsResponse, error) {
		response := &locationsResponse{Locations: store.Locations(), CopyCount: store.CopyCount()}
		if slices.Contains(response.Locations, request.Location) {
			_, err := store.Stat(ctx, request.Location, request.Object)
			if response.HasObject = err == nil; err != nil && !errors.Is(err, objstore.ErrNotFound) {
				return nil, err
			}
		}
		return response, nil
	})
}

// LocationChecker compares a node's object store endpoints with the catalogs', which define the cluster's.
//
// Invariant: a node uploads only where a catalog finds the object under the same location name, and as many copies as that
// catalog expects. An upload to another bucket would be acknowledged and committed, but never read or repaired.
type LocationChecker struct {
	RPC   *rpc.Client
	Views metastore.ViewSource
	// CopyCount is the number of copies that this node uploads.
	CopyCount int
}

// callCatalogs calls all catalogs concurrently, and passes each response to visit until that returns true.
func (c LocationChecker) callCatalogs(ctx context.Context, request locationsRequest, visit func(*locationsResponse) bool) (isDone bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, locationsTimeout)
	defer cancel()
	type result struct {
		isLive   bool
		response *locationsResponse
		err      error
	}
	catalogs := c.Views.GetView().ListNodes(catalogclient.Role)
	results := make(chan result, len(catalogs))
	for _, n := range catalogs {
		go func() {
			response, err := getLocations.Call(ctx, c.RPC, n.URL, &request)
			results <- result{n.IsLive, response, err}
		}()
	}
	for range catalogs {
		if r := <-results; r.err == nil && visit(r.response) {
			return true, nil
		} else if r.isLive {
			err = errors.Join(err, r.err)
		}
	}
	return false, err
}

// ConfirmProbe implements [objstore.ClientFlags.ConfirmProbe]. One catalog suffices, since they are restarted one at a time.
func (c LocationChecker) ConfirmProbe(ctx context.Context, location, name string) error {
	var last *locationsResponse
	isConfirmed, err := c.callCatalogs(ctx, locationsRequest{Location: location, Object: name}, func(response *locationsResponse) bool {
		last = response
		return response.HasObject && c.CopyCount >= response.CopyCount
	})
	switch {
	case isConfirmed:
		return nil
	case err != nil || last == nil:
		return errors.Join(errors.New("no catalog has confirmed the endpoint yet"), err)
	case c.CopyCount < last.CopyCount:
		return fmt.Errorf("%w: they keep %d copies on %q, and this node only %d", objstore.ErrForeignEndpoint, last.CopyCount, last.Locations, c.CopyCount)
	case slices.Contains(last.Locations, location):
		return fmt.Errorf("%w: their endpoint %s is another store or bucket", objstore.ErrForeignEndpoint, location)
	}
	return fmt.Errorf("%w: they have only %q; add an endpoint to the catalogs first", objstore.ErrForeignEndpoint, last.Locations)
}

// FollowLocations stops the uploads to each endpoint that the catalogs no longer have. It runs until ctx ends.
func (c LocationChecker) FollowLocations(ctx context.Context, store *objstore.Store) {
	for retry.Sleep(ctx, locationsInterval) {
		var locations []string
		if _, err := c.callCatalogs(ctx, locationsRequest{}, func(response *locationsResponse) bool {
			locations = append(locations, response.Locations...)
			return false
		}); err == nil && locations != nil {
			store.RestrictUploads(locations)
		}
	}
}
