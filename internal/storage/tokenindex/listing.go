package tokenindex

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// slowListingTimeout is how long a listing waits for further locations once it has seen a copy of each object that has all its copies.
const slowListingTimeout = 50 * time.Millisecond

// HeaderSet joins the listings of several locations, by name.
type HeaderSet map[string]ListedHeader

// AddCopy adds the copy of an object at location. It ignores one whose name is not that of a header.
func (s HeaderSet) AddCopy(location string, info objstore.Info) {
	if description, isValid := ParseHeaderName(info.Name); isValid {
		other := s[info.Name]
		s[info.Name] = ListedHeader{objstore.Object{Name: info.Name, Locations: append(other.Locations, location)}, max(other.Size, info.Size), description}
	}
}

// ListHeaders returns the headers of a table. It omits those whose locations all fail, and returns an error only if no location answers.
func ListHeaders(ctx context.Context, store *objstore.Store, owner tenant.Ref, table tenant.Table) ([]ListedHeader, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type listing struct {
		location string
		objects  []objstore.Info
		err      error
	}
	locations := store.Locations()
	listings := make(chan listing, len(locations))
	for _, location := range locations {
		go func() {
			objects, err := store.ListHedged(ctx, location, HeaderPrefix+FormatDirectory(owner, table))
			listings <- listing{location, objects, err}
		}()
	}
	headers, answerCount := HeaderSet{}, 0
	var err error
	for range locations {
		result := <-listings
		if result.err != nil {
			err = result.err
			continue
		}
		for _, info := range result.objects {
			headers.AddCopy(result.location, info)
		}
		if answerCount++; answerCount == len(locations)-store.CopyCount()+1 {
			defer time.AfterFunc(slowListingTimeout, cancel).Stop()
		}
	}
	if answerCount == 0 {
		return nil, err
	}
	return slices.Collect(maps.Values(headers)), nil
}
