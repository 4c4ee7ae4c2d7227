package catalog

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxIngestWaits bounds the waits of one tenant on one catalog.
	maxIngestWaits = 1024
)

// Freshness relates snapshots to acknowledged events. freshness.Tracker implements it.
type Freshness interface {
	GetLag(tenantID string, snapshot int64) (lag time.Duration, isKnown bool)
	WaitForTenant(ctx context.Context, tenantID string) (snapshot int64, err error)
}

// waitCounter counts the waits in progress by tenant.
type waitCounter struct {
	mutex  sync.Mutex
	counts map[tenant.Ref]int
}

func (w *waitCounter) addCount(owner tenant.Ref, delta int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts[owner] += delta; w.counts[owner] == 0 {
		delete(w.counts, owner)
	}
	return w.counts[owner]
}

// getLag returns the value of Listing.Lag.
func (s *server) getLag(request *catalogclient.ListRequest, selected selection) *time.Duration {
	snapshot := selected.header.Snapshot
	if request.LagSnapshot != 0 {
		snapshot = min(snapshot, request.LagSnapshot)
	}
	if lag, isKnown := s.freshness.GetLag(request.Tenant.ID, snapshot); isKnown && !selected.hasQuarantined && snapshot >= selected.replaySnapshot {
		return &lag
	}
	return nil
}

func (s *server) serveIngestWait(ctx context.Context, owner *tenant.Ref) (*catalogclient.Version, error) {
	selected, err := s.waitForCommits(ctx, owner)
	if err != nil {
		return nil, err
	} else if selected.hasQuarantined {
		return nil, apierror.New(apierror.Unavailable, catalogclient.CodeIngestNotVisible, "an acknowledged request is quarantined, because a writer could not encode or deduplicate it (wait_for_ingest)")
	}
	return &catalogclient.Version{Snapshot: selected.header.Snapshot}, nil
}

func (s *server) serveCommitWait(ctx context.Context, owner *tenant.Ref) (*catalogclient.Version, error) {
	selected, err := s.waitForCommits(ctx, owner)
	if err != nil {
		return nil, err
	}
	return &catalogclient.Version{Snapshot: selected.header.Snapshot}, nil
}

// waitForCommits returns a selection in which each acknowledged record of owner is stored, or quarantined for another reason than a deferred claim.
func (s *server) waitForCommits(ctx context.Context, owner *tenant.Ref) (*selection, error) {
	defer s.ingestWaits.addCount(*owner, -1)
	if s.ingestWaits.addCount(*owner, 1) > maxIngestWaits {
		return nil, apierror.New(apierror.Throttled, "query_concurrency_limit", "tenant %q has %d queries that wait for ingest, which is the limit", owner.ID, maxIngestWaits)
	}
	ctx, cancel := context.WithTimeout(ctx, catalogclient.IngestWaitTimeout)
	defer cancel()
	snapshot, err := s.freshness.WaitForTenant(ctx, owner.ID)
	if err == nil {
		err = s.replica.WaitForSnapshot(ctx, snapshot)
	}
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, catalogclient.CodeIngestNotVisible, "the acknowledged events are not known to be visible after %v (wait_for_ingest): %v", catalogclient.IngestWaitTimeout, err)
	}
	return s.waitForDeferredClaims(ctx, *owner)
}

// waitForDeferredClaims returns the first selection in which no record of owner has a deferred claim. Later records count too, since an
// earlier one can have lost its events to them.
func (s *server) waitForDeferredClaims(ctx context.Context, owner tenant.Ref) (*selection, error) {
	for {
		selected := s.replica.selectFiles(&catalogclient.ListRequest{Tenant: owner})
		if !selected.hasDeferred {
			return &selected, nil
		}
		if s.replica.WaitForSnapshot(ctx, selected.header.Snapshot+1) != nil {
			return nil, apierror.New(apierror.Unavailable, catalogclient.CodeIngestNotVisible,
				"an acknowledged request is still quarantined after %v, because a writer could not deduplicate it in time, and no compactor has stored it since (wait_for_ingest)", catalogclient.IngestWaitTimeout)
		}
	}
}
