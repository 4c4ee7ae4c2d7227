package catalog

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// placementLifetime covers a call of [LocationChecker.FollowLocations] that times out, and the next one.
const placementLifetime = 2 * (locationsInterval + locationsTimeout)

// UploadPlacements holds the object store endpoints that each uploading node last reported. It is safe for concurrent use.
type UploadPlacements struct {
	store  *objstore.Store
	mutex  sync.Mutex // guards byNode
	byNode map[string]uploadPlacement
}

type uploadPlacement struct {
	locations  []string
	reportTime time.Time
}

func (p *UploadPlacements) recordLocations(nodeName string, locations []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.byNode, func(_ string, placement uploadPlacement) bool { return placement.isExpired() })
	p.byNode[nodeName] = uploadPlacement{locations: locations, reportTime: time.Now()}
}

func (p uploadPlacement) isExpired() bool { return time.Since(p.reportTime) > placementLifetime }

// ListProblems names the nodes whose endpoints are all in one zone, while this catalog's span several.
func (p *UploadPlacements) ListProblems() (problems []api.Problem) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	zones := listClusterZones(p.store)
	for _, name := range slices.Sorted(maps.Keys(p.byNode)) {
		// A node does not upload to an endpoint that the catalogs lack.
		locations := slices.DeleteFunc(slices.Clone(p.byNode[name].locations), func(location string) bool { return !slices.Contains(p.store.Locations(), location) })
		if err := zones.CheckLocations(locations); err != nil && !p.byNode[name].isExpired() {
			problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityError,
				"node %s uploads nothing until it is restarted with the --object-endpoints of the catalogs: %v", name, err))
		}
	}
	return problems
}

// listClusterZones returns the zones of a catalog's store, or nil if it keeps only one copy of each object.
func listClusterZones(store *objstore.Store) objstore.ClusterZones {
	if store.CopyCount() < 2 {
		return nil
	}
	zones := objstore.ClusterZones{}
	for _, location := range store.Locations() {
		zones[location] = store.GetZone(location)
	}
	return zones
}
