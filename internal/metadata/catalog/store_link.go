package catalog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// IsReachedByCatalog implements [objstore.LinkMonitor.IsReachedByOthers]. Only a live catalog counts, since it may have to take
// over as the controller.
func (c *LocationChecker) IsReachedByCatalog(ctx context.Context, location string) bool {
	ctx, cancel := context.WithTimeout(ctx, locationsTimeout)
	defer cancel()
	var isReached atomic.Bool
	var group sync.WaitGroup
	for _, n := range c.Views.GetView().ListNodes(catalogclient.Role) {
		if !n.IsLive || n.Name == c.Node.Name {
			continue
		}
		group.Go(func() {
			response, err := getLocations.Call(ctx, c.Node.RPC, n.URL, &locationsRequest{Location: location, Object: objstore.AbsentObject})
			if err == nil && slices.Contains(response.Locations, location) {
				isReached.Store(true)
				cancel()
			}
		})
	}
	group.Wait()
	return isReached.Load()
}
