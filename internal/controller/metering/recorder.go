// Package metering moves usage into the bucket: the events and bytes in the writers' entries, samples of the stored bytes, and the
// query workers' costs. It adds nothing to a commit but the sizes in its entry.
package metering

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/querycost"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// collectTimeout is how long an update waits for a query worker. The next update gets the costs of a late one.
	collectTimeout = time.Second
	// updateTimeout keeps an endpoint that does not answer from delaying the next update.
	updateTimeout = 30 * time.Second
)

// Entries is the catalog's index.
type Entries interface {
	manifest.Index
	ListUsageEntries() []packmeta.Entry
}

// Objects stores usage objects. [objstore.Store] implements it.
type Objects interface {
	manifest.Store
	Put(ctx context.Context, name string, data []byte) (locations []string, err error)
}

// Dependencies are the components that a [Recorder] uses.
type Dependencies struct {
	Entries Entries
	Views   clusterview.ViewSource
	Objects Objects
	Swapper *swap.Swapper
	// AcquireName returns a new object name. Its upload lease is renewed until release is called.
	AcquireName func(context.Context) (name string, release func(), err error)
	// CollectCosts calls [querycost.CollectProcedure] on the node at url.
	CollectCosts func(ctx context.Context, url string, stored *packmeta.UsageCursor) (*querycost.Costs, error)
	GetTime      func() clustertime.Reading
	// ReadWallTime differs from the time of GetTime after an outage of the metastore.
	ReadWallTime func() time.Time
	Logger       *slog.Logger
}

// Recorder maintains the usage objects during one term. It is safe for concurrent use.
//
// Invariant: an update counts the writers' entries after the head's watermark, at one snapshot, and one swap then stores both the sums
// and that snapshot as the new watermark, unless the head has changed. Swaps keep each entry until the watermark has passed it. So
// every commit is counted once, at whichever step an update fails.
type Recorder struct {
	Dependencies
	// semaphore serializes updates, and guards the fields below.
	semaphore chan struct{}
	// cachedData is the contents of the object cachedName, which was the last head.
	cachedName string
	cachedData []byte
}

// NewRecorder returns the recorder of one term.
func NewRecorder(dependencies Dependencies) *Recorder {
	return &Recorder{Dependencies: dependencies, semaphore: make(chan struct{}, 1)}
}

// UpdateUsage stores the usage up to the call. It does nothing before the term's first clock reading.
func (r *Recorder) UpdateUsage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	select {
	case r.semaphore <- struct{}{}:
		defer func() { <-r.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// The snapshot follows the times, so it has each commit of an earlier hour.
	wallTime, now := r.ReadWallTime(), r.GetTime()
	if err := r.Entries.Sync(ctx); err != nil {
		return err
	}
	entries := r.Entries.CloneEntries()
	head := packmeta.FindUsageHead(slices.Collect(maps.Values(entries.ByTier[packmeta.TierUsage])))
	r.Swapper.SetCountedRevision(head.Usage.CountedRevision)
	commits := listMeteredEntries(entries)
	// A restore can lower the cluster version below that of the records in the queue.
	if now.Now.IsZero() || r.Views.GetView().ClusterVersion < release.ClusterVersion3 && len(commits) == 0 {
		return nil
	}
	if err := r.replaceHead(ctx, head, entries, commits, now, wallTime); err != nil {
		return err
	}
	return r.deleteEmptyEntries(ctx, commits)
}

// replaceHead adds the usage since head to it, or to a new head if the hour has changed.
func (r *Recorder) replaceHead(ctx context.Context, head packmeta.Entry, entries *packmeta.EntrySet, commits []packmeta.Entry, now clustertime.Reading, wallTime time.Time) error {
	next := packmeta.Usage{Sequence: head.Usage.Sequence + 1, CountedRevision: entries.Snapshot, Hour: usage.GetHour(wallTime)}
	totals, previousData := r.readHead(ctx, head, next.Hour)
	commitCount := addCommits(totals, commits, head.Usage.CountedRevision, now, next.Hour)
	setStoredBytes(totals, entries, next.Hour)
	next.QueryCursors = r.addQueryCosts(ctx, totals, head.Usage.QueryCursors, usage.GetHour(wallTime.Add(updateTimeout-usage.FinalityDelay)))
	encoder := totals.Encode()
	if commitCount == 0 && bytes.Equal(encoder.Data, previousData) {
		return nil
	}
	var replaced []packmeta.Entry
	if previousData != nil {
		replaced = append(replaced, head)
	}
	pack := encoder.BuildPack(next)
	// The entries that wait for the update may be what fills the store.
	err := r.storeObject(objstore.MarkAsReclaim(ctx), pack, encoder.Data, replaced, func() bool {
		return packmeta.FindUsageHead(r.Entries.ListUsageEntries()).Usage.Sequence == head.Usage.Sequence
	})
	if err == nil {
		r.cachedName, r.cachedData = pack.Object, encoder.Data
		r.Swapper.SetCountedRevision(next.CountedRevision)
	}
	return err
}

// readHead returns the contents of head if that is of hour. Otherwise, or if head is unreadable, data is nil, and head must stay.
func (r *Recorder) readHead(ctx context.Context, head packmeta.Entry, hour usage.Hour) (totals usage.Totals, data []byte) {
	if head.Object == "" || head.Usage.Hour != hour {
		return usage.Totals{}, nil
	}
	var err error
	if totals, data = (usage.Totals{}), r.cachedData; r.cachedName != head.Object {
		ctx, cancel := context.WithTimeout(ctx, updateTimeout/3)
		defer cancel()
		data, err = manifest.ReadVerifiedRange(ctx, r.Objects, objstore.MaintenanceFlow, head.Pack, 0, head.Size, head.Segments[0].Checksum)
	}
	if err == nil {
		err = totals.AddEncoded(data)
	}
	if err != nil {
		r.Logger.Warn("the newest usage object is unreadable; starting another", "object", head.Object, "error", err)
		return usage.Totals{}, nil
	}
	return totals, data
}

// addQueryCosts adds the batches after stored to totals, and returns the cursors that follow them. firstOpenHour is the first that is
// not final by the end of the update, and gets the costs of earlier hours.
func (r *Recorder) addQueryCosts(ctx context.Context, totals usage.Totals, stored map[string]packmeta.UsageCursor, firstOpenHour usage.Hour) map[string]packmeta.UsageCursor {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	workers := r.Views.GetView().ListNodes(routing.Role)
	replies := make([]*querycost.Costs, len(workers))
	var group sync.WaitGroup
	for index, worker := range workers {
		if worker.IsLive {
			group.Go(func() { replies[index], _ = r.CollectCosts(ctx, worker.URL, new(stored[worker.Name])) })
		}
	}
	group.Wait()
	cursors := map[string]packmeta.UsageCursor{}
	for index, worker := range workers {
		cursors[worker.Name] = stored[worker.Name]
		if costs := replies[index]; costs != nil && len(costs.Series) > 0 {
			cursors[worker.Name] = costs.Cursor
			if err := totals.AddEncodedFrom(costs.Series, firstOpenHour); err != nil {
				r.Logger.Error("query costs were discarded", "node", worker.Name, "error", err)
			}
		}
	}
	return cursors
}

// storeObject uploads data and swaps it for replaced, if all of those still exist and isCurrent returns true.
func (r *Recorder) storeObject(ctx context.Context, pack *packmeta.Pack, data []byte, replaced []packmeta.Entry, isCurrent func() bool) (err error) {
	var releaseName func()
	if pack.Object, releaseName, err = r.AcquireName(ctx); err != nil {
		return err
	}
	defer releaseName()
	if pack.Locations, err = r.Objects.Put(ctx, pack.Object, data); err != nil {
		return fmt.Errorf("upload usage object %s: %w", pack.Object, err)
	}
	if err := failpoint.Hit("controller/after-usage-upload"); err != nil {
		return err
	}
	err = r.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		if _, isApplied := builder.GetEntry(pack.Object); isApplied {
			return nil
		}
		if !isCurrent() || slices.ContainsFunc(replaced, func(entry packmeta.Entry) bool { return !builder.RemoveItem(entry.Object, 0) }) {
			return swap.ErrInputChanged
		}
		builder.AddPack(pack, nil)
		return nil
	})
	if errors.Is(err, swap.ErrInputChanged) {
		return fmt.Errorf("a delayed swap has changed the usage objects: %w", err)
	}
	return err
}

// deleteEmptyEntries deletes those of commits that were kept only for their usage.
func (r *Recorder) deleteEmptyEntries(ctx context.Context, commits []packmeta.Entry) error {
	return swap.CommitEach(ctx, r.Swapper, slices.DeleteFunc(commits, func(entry packmeta.Entry) bool { return !entry.IsEmpty() }),
		func(builder *swap.Builder, entry packmeta.Entry) { builder.DeleteEmptyEntry(entry.Object) })
}
