package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	// tailResultBytes holds the results of the last seconds, in which equal tails poll.
	tailResultBytes = 64 << 20
	// maxWaitingTails is the number of a tenant's tail polls that may wait. One with a shared result needs only a listing.
	maxWaitingTails = 2000
)

// sharedTails runs the polls of equal tails once. Their cursors differ, because snapshots advance with every commit of the cluster,
// but few distinct sets of the tenant's files lie between those.
//
// Invariant: each poll makes its own listing, and gets a result only of the same plan over exactly the files of that listing,
// with the same deletions.
type sharedTails struct {
	results *cache.Cache[string, *queryresult.Result]
	running singleflight.Group
}

func computeTailKey(e *execution, files []catalogclient.File) string {
	hash := sha256.New()
	fmt.Fprintf(hash, "%v %q %q %v %v", e.request.Tenant.Ref(), e.request.Query.SQL, e.request.Query.Cursor, e.plan.TimeRange, e.plan.GetCacheKey())
	for index := range files {
		fmt.Fprintf(hash, " %v", files[index].ID())
		if deletions := files[index].Deletions; deletions != nil {
			for _, hiding := range *deletions {
				fmt.Fprintf(hash, " -%q", hiding.Object)
			}
		}
	}
	return string(hash.Sum(nil))
}

// executePoll is e.execute, unless another poll has the result or is computing it.
func (s *sharedTails) executePoll(ctx context.Context, e *execution, listing *catalogclient.Listing) (*queryclient.Response, error) {
	if e.hasStages() { // A subquery reads files that are not in listing.
		return e.execute(ctx, listing)
	}
	owner, key := e.request.Tenant, computeTailKey(e, listing.Files)
	response := &queryclient.Response{Snapshot: listing.Snapshot, IsStale: listing.IsStale, Stats: queryresult.Stats{FilesCached: int64(len(listing.Files))}}
	hasExecuted := false
	result, err, _ := s.running.Do(key, func() (any, error) {
		if cached, isCached := s.results.Get(owner.Ref(), key); isCached {
			return cached, nil
		}
		hasExecuted = true
		own, err := e.execute(ctx, listing)
		if err != nil {
			return nil, err
		}
		response.Stats = own.Stats
		s.results.Put(owner.Ref(), owner.Limits.Weight, key, &own.Result, int64(cap(own.Result.Rows)))
		return &own.Result, nil
	})
	switch {
	case err == nil:
		response.Result = *result.(*queryresult.Result)
		return response, nil
	case hasExecuted:
		return nil, err
	}
	return e.execute(ctx, listing) // The other poll may have been cancelled.
}

// pinCommits keeps the files that the tail's next call may need.
func (e *execution) pinCommits(ctx context.Context, listing *catalogclient.Listing) {
	table, _ := tenant.ParseTable(e.plan.Table) // listFiles has checked it.
	e.coordinator.dependencies.Catalog.PinCommits(ctx, catalogclient.Pin{
		Stream: packmeta.Stream{Tenant: e.request.Tenant.Ref(), Table: table}, AfterSnapshot: cmp.Or(e.request.AfterSnapshot, listing.Snapshot),
	})
}

func newTailExpiredError(afterSnapshot int64) error {
	return apierror.New(apierror.Invalid, CodeTailExpired,
		"events after snapshot %d can no longer be told from older ones, after a compaction, a restore or a raised retention: start again without a cursor", afterSnapshot)
}
