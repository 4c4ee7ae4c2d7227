package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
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

type locationsRequest struct {
	// Location and Object optionally name one copy of an object.
	Location, Object string
	// NodeName and NodeLocations describe the caller. The previous release sends neither.
	NodeName      string
	NodeLocations []string
}

type locationsResponse struct {
	Locations []string
	CopyCount int
	HasObject bool
	// Zones is nil in a reply of the previous release.
	Zones objstore.ClusterZones
}

// getZones has every location of a catalog that keeps several copies.
func (r *locationsResponse) getZones() objstore.ClusterZones {
	zones := objstore.ClusterZones{}
	for _, location := range r.Locations {
		if r.CopyCount > 1 {
			zones[location] = r.Zones[location]
		}
	}
	return zones
}

// ServeLocations answers the calls of [LocationChecker], and returns what the callers report.
func ServeLocations(n *node.Node, store *objstore.Store) *UploadPlacements {
	placements := &UploadPlacements{store: store, byNode: map[string]uploadPlacement{}}
	getLocations.Handle(n.Mux, func(ctx context.Context, request *locationsRequest) (*locationsResponse, error) {
		placements.recordLocations(request.NodeName, request.NodeLocations)
		response := &locationsResponse{Locations: store.Locations(), CopyCount: store.CopyCount(), Zones: store.ListZones()}
		if slices.Contains(response.Locations, request.Location) {
			_, err := store.Stat(ctx, request.Location, request.Object)
			if response.HasObject = err == nil; err != nil && !errors.Is(err, objstore.ErrNotFound) {
				return nil, err
			}
		}
		return response, nil
	})
	return placements
}

// LocationChecker compares a node's object store endpoints with the catalogs', which define the cluster's.
//
// Invariant: a node uploads only where a catalog finds the object under the same location name, and as many copies as that
// catalog expects. An upload to another bucket would be acknowledged and committed, but never read or repaired. If the
// catalogs' stores span zones, so do the copies of each upload.
type LocationChecker struct {
	Node  *node.Node
	Views clusterview.ViewSource
	// Store must be set before the first call of a method.
	Store *objstore.Store

	mutex sync.Mutex // guards zones
	zones objstore.ClusterZones
}

// updateZones gives the store zones. Unless isComplete, it keeps the locations that zones lacks.
func (c *LocationChecker) updateZones(zones objstore.ClusterZones, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	merged := objstore.ClusterZones{}
	for location, zone := range c.zones {
		if _, isListed := zones[location]; isListed || !isComplete {
			merged[location] = zone
		}
	}
	merged.Merge(zones)
	c.zones = merged
	c.Store.SetClusterZones(merged)
}

// callCatalogs calls all catalogs concurrently, and passes each response to visit until that returns true.
func (c *LocationChecker) callCatalogs(ctx context.Context, request locationsRequest, visit func(*locationsResponse) bool) (isDone bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, locationsTimeout)
	defer cancel()
	type result struct {
		isLive   bool
		response *locationsResponse
		err      error
	}
	request.NodeName, request.NodeLocations = c.Node.Name, c.Store.Locations()
	catalogs := c.Views.GetView().ListNodes(catalogclient.Role)
	results := make(chan result, len(catalogs))
	for _, n := range catalogs {
		go func() {
			response, err := getLocations.Call(ctx, c.Node.RPC, n.URL, &request)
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
func (c *LocationChecker) ConfirmProbe(ctx context.Context, location, name string) error {
	var last *locationsResponse
	isConfirmed, err := c.callCatalogs(ctx, locationsRequest{Location: location, Object: name}, func(response *locationsResponse) bool {
		last = response
		c.updateZones(response.getZones(), false)
		return response.HasObject && c.Store.CopyCount() >= response.CopyCount
	})
	switch {
	case isConfirmed:
		return nil
	case err != nil || last == nil:
		return errors.Join(errors.New("no catalog has confirmed the endpoint yet"), err)
	case c.Store.CopyCount() < last.CopyCount:
		return fmt.Errorf("%w: they keep %d copies on %q, and this node only %d", objstore.ErrForeignEndpoint, last.CopyCount, last.Locations, c.Store.CopyCount())
	case slices.Contains(last.Locations, location):
		return fmt.Errorf("%w: their endpoint %s is another store or bucket", objstore.ErrForeignEndpoint, location)
	}
	return fmt.Errorf("%w: they have only %q; add an endpoint to the catalogs first", objstore.ErrForeignEndpoint, last.Locations)
}

// FollowLocations tells the store of the catalogs' zones, and stops its uploads to each endpoint that they no longer have. A catalog
// keeps its own endpoints. It runs until ctx ends.
func (c *LocationChecker) FollowLocations(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = locationsInterval {
		var locations []string
		zones := objstore.ClusterZones{}
		_, err := c.callCatalogs(ctx, locationsRequest{}, func(response *locationsResponse) bool {
			locations = append(locations, response.Locations...)
			zones.Merge(response.getZones())
			return false
		})
		isComplete := err == nil && locations != nil
		if c.updateZones(zones, isComplete); isComplete && c.Node.Role != catalogclient.Role {
			c.Store.RestrictUploads(locations)
		}
	}
}
