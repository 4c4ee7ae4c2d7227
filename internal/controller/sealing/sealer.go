package sealing

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// Entries is the catalog's index.
type Entries interface {
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
}

// Sealer seals old final entries. It keeps no state between sweeps, so it also migrates the entries of an earlier release.
type Sealer struct {
	// Delay is the age from which an entry may be sealed. It is sealed at twice that age at the latest.
	Delay    time.Duration
	Limits   Limits
	Entries  Entries
	Views    clusterview.ViewSource
	Rewriter *Rewriter
	GetTime  func() clustertime.Reading
}

// listSettledEntries yields the final entries that no deletion covers. The others may have been unsealed for their rewrite.
func (s *Sealer) listSettledEntries(yield func(packmeta.Entry) bool) {
	deletions := map[packmeta.Stream][]packmeta.Entry{}
	for deletion := range s.Entries.Entries(packmeta.TierDeletion, packmeta.TierDeletion) {
		deletions[deletion.GetDeletedStream()] = append(deletions[deletion.GetDeletedStream()], deletion)
	}
	for entry := range s.Entries.Entries(packmeta.TierFinal, packmeta.TierFinal) {
		isCovered := len(deletions) > 0 && slices.ContainsFunc(entry.Segments, func(segment packmeta.Segment) bool {
			return slices.ContainsFunc(deletions[segment.Stream()], func(deletion packmeta.Entry) bool { return deletion.CoversSegment(entry.Revision, &segment) })
		})
		if !isCovered && !yield(entry) {
			return
		}
	}
}

// SealEntries runs one sweep.
func (s *Sealer) SealEntries(ctx context.Context) error {
	if view := s.Views.GetView(); view.ClusterVersion < release.ClusterVersion3 || view.Restore.Revision != 0 {
		return nil
	}
	now := s.GetTime()
	batches := PlanBatches(s.listSettledEntries, s.Entries.Entries(packmeta.TierManifest, packmeta.TierManifest),
		now.FindRevisionOlderThan(s.Delay), now.FindRevisionOlderThan(2*s.Delay), s.Limits)
	return RewriteEach(ctx, batches, func(batch *Batch) error {
		_, err := s.Rewriter.Rewrite(ctx, slices.Concat(batch.Entries, batch.Manifests), nil)
		if err != nil && len(batch.Manifests) > 0 && !errors.Is(err, swap.ErrInputChanged) {
			// An unreadable manifest must not keep new entries in the metastore. The first error is the one to report.
			_, _ = s.Rewriter.Rewrite(ctx, batch.Entries, nil)
		}
		return err
	})
}
