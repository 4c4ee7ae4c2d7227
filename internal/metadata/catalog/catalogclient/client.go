package catalogclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	// hedgeDelay is how long a listing waits for one catalog before it also asks the next.
	hedgeDelay = 100 * time.Millisecond
	// listTimeout bounds a listing if every catalog is frozen.
	listTimeout = StrictTimeout + 1500*time.Millisecond
	// electionTimeout is how long Compact waits while no catalog is the controller.
	electionTimeout      = 30 * time.Second
	electionPollInterval = 250 * time.Millisecond
)

var errNoCatalog = apierror.New(apierror.Unavailable, CodeSnapshotUnavailable, "no catalog node is registered")

// Client calls the catalog nodes. It is safe for concurrent use.
type Client struct {
	rpc     *rpc.Client
	getView func() *clusterview.View
	// preferred names the catalog that gave the last listing. Staying with it makes a frozen catalog cost one hedge
	// delay, not one per query.
	preferred atomic.Value
	sentPins  sentPins

	batchMutex    sync.Mutex // guards newestBatches, and the requests and isStarted of each batch
	newestBatches map[ListRequest]*batch
}

// NewClient returns a client of the catalogs in the view that getView returns, which may be stale.
func NewClient(rpcClient *rpc.Client, getView func() *clusterview.View) *Client {
	return &Client{rpc: rpcClient, getView: getView, newestBatches: map[ListRequest]*batch{}}
}

// rankCatalogs returns the preferred catalog, then the live ones in random order, then the others: without a
// metastore quorum, the view's liveness is out of date.
func (c *Client) rankCatalogs() []clusterview.Node {
	catalogs := c.getView().ListNodes(Role)
	rand.Shuffle(len(catalogs), func(i, j int) { catalogs[i], catalogs[j] = catalogs[j], catalogs[i] })
	preferred := c.preferred.Load()
	getRank := func(n clusterview.Node) int {
		switch {
		case !n.IsLive || n.IsStopping:
			return 2
		case n.Name != preferred:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(catalogs, func(a, b clusterview.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
	return catalogs
}

type listAttempt struct {
	catalog string
	// listings has one element per request. The first has the oldest snapshot, and all are stale or none.
	listings         []*Listing
	allowsIncomplete bool
	err              error
}

// listOnBestCatalog asks another catalog as soon as one fails, answers stale or incomplete, or is slow.
func (c *Client) listOnBestCatalog(ctx context.Context, requests []ListRequest) ([]*Listing, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	catalogs := c.rankCatalogs()
	if len(catalogs) == 0 {
		return nil, errNoCatalog
	}
	attempts := make(chan listAttempt, len(catalogs))
	runAttempt := func(target clusterview.Node) {
		listings, err := c.requestListings(ctx, target.URL, requests)
		attempts <- listAttempt{target.Name, listings, requests[0].AllowIncomplete, err}
	}
	// The first attempt runs in this goroutine, which saves waking a thread. If it is slow, the timer's goroutine takes over.
	getResult := sync.OnceValues(func() ([]*Listing, error) {
		defer cancel()
		return c.selectBestAttempt(catalogs, attempts, runAttempt)
	})
	defer time.AfterFunc(hedgeDelay, func() { _, _ = getResult() }).Stop()
	runAttempt(catalogs[0])
	return getResult()
}

// selectBestAttempt starts attempts on the other catalogs as needed. REQUIRES: the first has ended, or has run for hedgeDelay.
func (c *Client) selectBestAttempt(catalogs []clusterview.Node, attempts <-chan listAttempt, runAttempt func(clusterview.Node)) ([]*Listing, error) {
	best, pendingCount := listAttempt{err: errNoCatalog}, 1
	select {
	case best = <-attempts:
		pendingCount--
	default:
	}
	for startedCount := 1; !best.isComplete() || best.listings[0].IsStale; {
		// A stale answer is worth a short wait for a better one, but not from a catalog that is down.
		hasNext := startedCount < len(catalogs) && (best.err != nil || catalogs[startedCount].IsLive)
		if hasNext {
			go runAttempt(catalogs[startedCount])
			startedCount++
			pendingCount++
		}
		if pendingCount == 0 {
			break
		}
		var timeout <-chan time.Time
		if startedCount < len(catalogs) || best.isComplete() {
			timeout = time.After(hedgeDelay)
		}
		select {
		case attempt := <-attempts:
			pendingCount--
			if attempt.isBetterThan(best) {
				best = attempt
			}
		case <-timeout:
			if best.isComplete() {
				return c.acceptAttempt(best)
			}
		}
	}
	return c.acceptAttempt(best)
}

func (c *Client) requestListings(ctx context.Context, url string, requests []ListRequest) (listings []*Listing, err error) {
	defer func() {
		if _, isFromCatalog := errors.AsType[*apierror.Error](err); err != nil && !isFromCatalog {
			err = errors.Join(apierror.New(apierror.Unavailable, rpc.CodeUnreachable, "list files on catalog %s: %v", url, err), ctx.Err())
		}
	}()
	body, err := cbor.Marshal(requests)
	if err != nil {
		return nil, err
	}
	listings = make([]*Listing, len(requests))
	err = c.rpc.Send(ctx, rpc.RawRequest{URL: url, Path: ListPath, Body: body, IsIdempotent: true}, func(input io.Reader, _ int64) (err error) {
		for index := 0; err == nil && index < len(listings); index++ {
			listings[index], err = ReadListing(input)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return listings, nil
}

// isComplete reports whether the attempt has every requested file. A restarted catalog lacks older commits that the others have.
func (a listAttempt) isComplete() bool {
	return a.err == nil && !slices.ContainsFunc(a.listings, func(listing *Listing) bool { return listing.IsIncomplete && !a.allowsIncomplete })
}

func (a listAttempt) isBetterThan(other listAttempt) bool {
	switch {
	case other.err != nil:
		// A catalog's own error says more than a failure to connect.
		return other.catalog == "" || !apierror.HasCode(a.err, rpc.CodeUnreachable)
	case a.err != nil:
		return false
	case a.isComplete() != other.isComplete():
		return a.isComplete()
	}
	return !a.listings[0].IsStale || a.listings[0].Snapshot > other.listings[0].Snapshot
}

func (c *Client) acceptAttempt(attempt listAttempt) ([]*Listing, error) {
	if attempt.err != nil {
		return nil, attempt.err
	}
	c.preferred.Store(attempt.catalog)
	return attempt.listings, nil
}

// Compact returns once every event acknowledged before the call is in the final compaction tier. It follows the
// controller through elections. If some files are corrupt, it compacts the others and returns an error of class Corrupt.
func (c *Client) Compact(ctx context.Context) error {
	for lastProgress := time.Now(); ; {
		start := time.Now()
		err := clusterview.CallController(ctx, c.getView, func(ctx context.Context, url string) error {
			_, err := ForceCompaction.Call(ctx, c.rpc, url, &struct{}{})
			return err
		})
		if err == nil || apierror.From(err).Class == apierror.Corrupt {
			return err
		}
		if time.Since(start) > electionTimeout {
			lastProgress = time.Now()
		}
		if time.Since(lastProgress) > electionTimeout || !retry.Sleep(ctx, electionPollInterval) {
			return err
		}
	}
}
