package indexing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/ownership"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
)

// requestConcurrency is the number of header reads, or of deletions at one location, in flight.
const requestConcurrency = 16

// locationListing holds the sizes of the index objects at one location, by name.
type locationListing map[string]int64

func getIndexStream(description *tokenindex.Description) packmeta.Stream {
	return packmeta.Stream{Tenant: description.Tenant, Table: description.Table}
}

// takeInventory compares the known indexes with the bucket. It reads new headers, forgets the indexes that have lost an object, and
// deletes every object that no known index has.
func (m *Manager) takeInventory(ctx context.Context, view *clusterview.View) error {
	listings, headers, err := m.listObjects(ctx)
	if len(m.Objects.Locations())-len(listings) >= m.Objects.CopyCount() {
		return err // A header may have no listed copy.
	}
	errs := []error{err, m.readHeaders(ctx, headers)}
	m.hasInventory = true
	isKept := map[string]bool{}
	for _, state := range m.streams {
		for name, index := range state.indexes {
			isLost := m.isObjectLost(listings, index.Object, index.Size) || slices.ContainsFunc(index.header.Parts, func(part tokenindex.Part) bool {
				return part.PageCount > 0 && m.isObjectLost(listings, objstore.Object{Name: part.Name, Locations: part.Locations}, part.GetSize())
			})
			if isLost {
				m.Logger.Warn("a token index has lost an object; it will be built again", "header", name)
				m.forgetIndex(index)
				continue
			}
			isKept[name] = true
			for _, part := range index.header.Parts {
				isKept[part.Name] = true
			}
		}
	}
	hasUnreadHeader := map[tenant.Ref]bool{}
	for stream, state := range m.streams {
		hasUnreadHeader[stream.Tenant] = hasUnreadHeader[stream.Tenant] || state.hasUnreadHeader
	}
	for location, listing := range listings {
		garbage := slices.DeleteFunc(slices.Collect(maps.Keys(listing)), func(name string) bool {
			owner, isValid := tokenindex.ParseTenant(name)
			return isKept[name] || !isValid || hasUnreadHeader[owner] && !view.IsTenantDeleted(owner)
		})
		errs = append(errs, m.deleteObjects(ctx, location, garbage))
	}
	return errors.Join(errs...)
}

// listObjects returns the listing of each location that answers, without the objects of another cluster.
func (m *Manager) listObjects(ctx context.Context) (listings map[string]locationListing, headers tokenindex.HeaderSet, err error) {
	listings, headers = map[string]locationListing{}, tokenindex.HeaderSet{}
	var mutex sync.Mutex // guards listings
	var group errgroup.Group
	for _, location := range m.Objects.Locations() {
		group.Go(func() error {
			listing := locationListing{}
			err := m.Objects.List(ctx, location, tokenindex.ObjectPrefix, func(info objstore.Info) error {
				listing[info.Name] = info.Size
				return nil
			})
			if err != nil {
				return fmt.Errorf("list location %s: %w", location, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			listings[location] = listing
			return nil
		})
	}
	err = group.Wait()
	m.dropForeignObjects(ctx, listings)
	for location, listing := range listings {
		for name, size := range listing {
			headers.AddCopy(location, objstore.Info{Name: name, Size: size})
		}
	}
	return listings, headers, err
}

// dropForeignObjects keeps only the objects of this cluster's tenants in the listings of the locations that it does not own. To a new
// or wrong metastore, all indexes of another cluster look like those of deleted tenants.
func (m *Manager) dropForeignObjects(ctx context.Context, listings map[string]locationListing) {
	if !slices.ContainsFunc(slices.Collect(maps.Values(listings)), func(listing locationListing) bool { return len(listing) > 0 }) {
		return
	}
	var owned []string
	if storageID, err := m.GetStorageID(ctx); err == nil {
		// An error only leaves garbage for a later inventory. The deletion of orphans reports it.
		owned, _ = ownership.FindOwnedLocations(ctx, m.Objects, storageID, slices.Collect(maps.Keys(listings)))
	}
	view := m.Views.GetView()
	for location, listing := range listings {
		if !slices.Contains(owned, location) {
			maps.DeleteFunc(listing, func(name string, _ int64) bool {
				owner, _ := tokenindex.ParseTenant(name)
				current, exists := view.GetTenant(owner.ID)
				return !exists || current.Ref() != owner
			})
		}
	}
}

// isObjectLost reports whether no listing has object with its size, and all its locations that are still configured were listed.
func (m *Manager) isObjectLost(listings map[string]locationListing, object objstore.Object, size int64) bool {
	for _, listing := range listings {
		if listing[object.Name] == size {
			return false
		}
	}
	return !slices.ContainsFunc(object.Locations, func(location string) bool {
		return listings[location] == nil && slices.Contains(m.Objects.Locations(), location)
	})
}

// readHeaders adds the indexes of those of headers that are not known. It omits the corrupt ones.
func (m *Manager) readHeaders(ctx context.Context, headers tokenindex.HeaderSet) error {
	var unknown []tokenindex.ListedHeader
	for _, state := range m.streams {
		state.hasUnreadHeader = false
	}
	for name, object := range headers {
		if m.getStream(getIndexStream(&object.Description)).indexes[name] == nil {
			unknown = append(unknown, object)
		}
	}
	var group errgroup.Group
	group.SetLimit(requestConcurrency)
	for _, object := range unknown {
		group.Go(func() error {
			header, err := tokenindex.ReadHeader(ctx, tokenindex.NewStoreReader(m.Objects), object)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			switch state := m.streams[getIndexStream(&object.Description)]; {
			case err == nil:
				state.indexes[object.Name] = &storedIndex{ListedHeader: object, header: header}
				state.expirePlan()
			case !tokenindex.IsLost(err):
				state.hasUnreadHeader = true
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// deleteObjects also erases what a bucket with versioning keeps of earlier deletions.
func (m *Manager) deleteObjects(ctx context.Context, location string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for _, name := range names {
		group.Go(func() error { return m.Objects.Delete(groupCtx, name, location) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("delete %d objects at location %s: %w", len(names), location, err)
	}
	versions, err := m.Objects.ListDeleted(ctx, location, tokenindex.ObjectPrefix)
	if err != nil {
		return err
	}
	return m.Objects.EraseDeleted(ctx, location, versions)
}

func (m *Manager) forgetIndex(index *storedIndex) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.streams[getIndexStream(&index.Description)]
	delete(state.indexes, index.Name)
	state.expirePlan()
}

// deleteIndexes deletes the headers of indexes. The next inventory deletes their parts, and finds a header whose deletion failed.
func (m *Manager) deleteIndexes(ctx context.Context, indexes []*storedIndex) {
	var group errgroup.Group
	group.SetLimit(requestConcurrency)
	ctx, cancel := context.WithTimeout(ctx, roundDuration)
	defer cancel()
	for _, index := range indexes {
		m.forgetIndex(index)
		group.Go(func() error { return m.Objects.Delete(ctx, index.Name, index.Locations...) })
	}
	if err := group.Wait(); err != nil {
		m.Logger.Warn("the header of a token index was not deleted", "error", err)
	}
}

// checkReports deletes each reported index that this process cannot read either.
func (m *Manager) checkReports(ctx context.Context) {
	for range len(m.reports) {
		lost := <-m.reports
		description, _ := tokenindex.ParseHeaderName(lost.HeaderName)
		state := m.streams[getIndexStream(&description)]
		if state == nil || state.indexes[lost.HeaderName] == nil {
			continue
		}
		index, read := state.indexes[lost.HeaderName], tokenindex.NewStoreReader(m.Objects)
		header, err := tokenindex.ReadHeader(ctx, read, index.ListedHeader)
		if err == nil {
			_, err = header.FindFiles(ctx, read, lost.Key)
		}
		if tokenindex.IsLost(err) {
			m.Logger.Warn("a token index has no intact copy; it will be built again", "error", err)
			m.deleteIndexes(ctx, []*storedIndex{index})
		}
	}
}
