package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// scrubRoundCount is the number of rounds over which one pass is spread.
	scrubRoundCount = 1000
	// scrubRecordName names the record of the last object that was scrubbed, so that a new term continues the pass.
	scrubRecordName = "scrub-cursor"
	// corruptRecordName names the record of the objects that the scrub could not repair, so that a new term reports them too.
	corruptRecordName = "corrupt-objects"
	// maxCorruptObjectCount bounds that record. Every round reads its objects again.
	maxCorruptObjectCount = 16
	// scrubBytesPerSecond is a low estimate of the throughput of one sequential read.
	scrubBytesPerSecond = 40e6
	maxScrubConcurrency = 256
	// maxScrubDelay is how much longer than its share of Interval a round may take without a warning.
	maxScrubDelay = time.Minute
)

// Scrubber reads every copy of the compacted objects, and replaces the corrupt ones. Its state is in the metastore.
type Scrubber struct {
	Dependencies
	// Interval is the duration of one pass over all objects.
	Interval time.Duration
	// RetryInterval is the pause before an unreadable object is read again.
	RetryInterval time.Duration
}

// Run starts scrubRoundCount rounds per Interval until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); {
		start := time.Now()
		unreadable, err := s.scrubObjects(ctx)
		s.Health.ReportResult(ctx, "scrub", err)
		elapsed := time.Since(start)
		s.Health.SetProblems("scrub rate", listScrubRateProblems(elapsed, s.Interval))
		nextRoundTime := start.Add(s.Interval / scrubRoundCount)
		s.retryUnreadable(ctx, unreadable, nextRoundTime)
		pause = max(0, time.Until(nextRoundTime))
	}
}

// retryUnreadable scrubs the reported objects names in turn until deadline, and ends the report of each that is intact. A read
// error can be a store's outage as well as a failing disk.
func (s *Scrubber) retryUnreadable(ctx context.Context, names []string, deadline time.Time) {
	for pause := s.RetryInterval; len(names) > 0 && time.Until(deadline) > pause && retry.Sleep(ctx, pause); {
		name := names[0]
		references, err := s.References.LoadReferences(ctx)
		if err != nil || references.CheckComplete() != nil {
			return
		}
		hasCorruptCopy, _, err := s.scrubObject(ctx, references, name)
		if err == nil {
			err = s.removeCorruptObject(ctx, name)
		}
		if names, pause = names[1:], 0; err != nil && !hasCorruptCopy {
			names, pause = append(names, name), s.RetryInterval
		}
	}
}

func (s *Scrubber) removeCorruptObject(ctx context.Context, name string) error {
	record, err := s.Store.GetRecord(ctx, corruptRecordName)
	if err != nil {
		return err
	}
	return s.recordCorruptObjects(ctx, record, slices.DeleteFunc(strings.Fields(string(record.Value)), func(other string) bool { return other == name }))
}

func (s *Scrubber) recordCorruptObjects(ctx context.Context, record metastore.StateRecord, names []string) error {
	record.Value = []byte(strings.Join(names, "\n"))
	_, err := s.Store.SwapRecord(ctx, record)
	s.reportCorruptObjects(names)
	return err
}

func listScrubRateProblems(roundDuration, interval time.Duration) []api.Problem {
	if roundDuration <= interval/scrubRoundCount+maxScrubDelay {
		return nil
	}
	return []api.Problem{api.NewProblem("scrub_behind", api.SeverityWarning,
		"at its last rate the scrub reads every object in %.0f hours, which exceeds --scrub-interval %v", roundDuration.Hours()*scrubRoundCount, interval)}
}

// computeScrubConcurrency returns the number of concurrent reads that cover totalBytes within interval.
func computeScrubConcurrency(totalBytes int64, interval time.Duration) int {
	return int(min(1+float64(totalBytes)/(scrubBytesPerSecond*interval.Seconds()), maxScrubConcurrency))
}

// scrubObjects checks the copies of the next objects in order of name, and replaces the corrupt ones. Without it, a flipped bit
// that no query reads would be found only after the other copy is lost. Writers' packs are skipped: compaction reads them soon.
// It returns the reported objects that only failed to be read.
func (s *Scrubber) scrubObjects(ctx context.Context) (unreadable []string, err error) {
	cursor, err := s.Store.GetRecord(ctx, scrubRecordName)
	if err != nil {
		return nil, err
	}
	corruptRecord, err := s.Store.GetRecord(ctx, corruptRecordName)
	if err != nil {
		return nil, err
	}
	wasCorrupt := strings.Fields(string(corruptRecord.Value))
	s.reportCorruptObjects(wasCorrupt)
	references, err := s.References.LoadReferences(ctx)
	if err != nil {
		return nil, err
	}
	backupPacks, err := listBackupPacks(ctx, s.Store)
	if err != nil {
		return nil, err
	}
	objects := listScrubbedObjects(references, backupPacks)
	objectCount, totalBytes := 0, int64(0)
	for _, size := range objects {
		objectCount, totalBytes = objectCount+1, totalBytes+size
	}
	if objectCount+len(wasCorrupt) == 0 {
		return nil, nil
	}
	due := slices.Clone(wasCorrupt)
	for _, name := range selectNextNames(objects, string(cursor.Value), (objectCount+scrubRoundCount-1)/scrubRoundCount) {
		if cursor.Value = []byte(name); !slices.Contains(wasCorrupt, name) {
			due = append(due, name)
		}
	}
	hasCorruptCopy, isUnreadable, errs := make([]bool, len(due)), make([]bool, len(due)), make([]error, len(due))
	var group errgroup.Group
	group.SetLimit(computeScrubConcurrency(totalBytes, s.Interval))
	for index, name := range due {
		group.Go(func() error {
			if pack := backupPacks[name]; pack.Size == 0 {
				hasCorruptCopy[index], isUnreadable[index], errs[index] = s.scrubObject(ctx, references, name)
			} else if err := s.scrubBackupPack(ctx, pack); err != nil {
				s.Logger.Warn("the scrub of a pack that only a backup names failed", "object", name, "error", err)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var corrupt []string
	for index, name := range due {
		if errs[index] == nil {
			continue
		}
		s.Logger.Warn("the scrub of an object failed", "object", name, "error", errs[index])
		// The inventory reports copies that are only missing or unreachable.
		if (hasCorruptCopy[index] || isUnreadable[index] || slices.Contains(wasCorrupt, name)) && len(corrupt) < maxCorruptObjectCount {
			if corrupt = append(corrupt, name); !hasCorruptCopy[index] {
				unreadable = append(unreadable, name)
			}
		}
	}
	if !slices.Equal(corrupt, wasCorrupt) {
		err = s.recordCorruptObjects(ctx, corruptRecord, corrupt)
	}
	_, cursorErr := s.Store.SwapRecord(ctx, cursor)
	return unreadable, errors.Join(err, cursorErr)
}

func (s *Scrubber) reportCorruptObjects(names []string) {
	var problems []api.Problem
	if len(names) > 0 {
		problems = append(problems, api.NewProblem(health.CodeFilesCorrupt, api.SeverityError,
			"at least %d objects have corrupt or unreadable copies that the scrub cannot repair, such as %s: `zorvane verify` lists them", len(names), names[0]))
	}
	s.Health.SetProblems("scrub", problems)
}

// scrubObject returns no error if every copy is intact afterwards.
func (s *Scrubber) scrubObject(ctx context.Context, references ReferenceSet, name string) (hasCorruptCopy, isUnreadable bool, err error) {
	entry, exists := references.GetEntry(name)
	if !exists {
		return false, false, references.CheckComplete()
	}
	scrubCopies := func() ([]string, error) {
		return s.Objects.Scrub(ctx, objstore.Object{Name: name, Locations: entry.Locations}, entry.Size, entry.ListChecksums())
	}
	corrupt, err := scrubCopies()
	if len(corrupt) == 0 && errors.Is(err, objstore.ErrNoIntactCopy) && s.isObjectListed(ctx, entry) {
		corrupt, err = scrubCopies() // The location may have returned just before the listing.
		isUnreadable = errors.Is(err, objstore.ErrNoIntactCopy)
	}
	s.logCorruptCopies(name, corrupt, err)
	return len(corrupt) > 0 || errors.Is(err, objstore.ErrInvalidRange), isUnreadable, err // That error is a truncated copy.
}

func (d *Dependencies) logCorruptCopies(name string, locations []string, scrubErr error) {
	if len(locations) > 0 {
		d.Metrics.CorruptCopies.Add(float64(len(locations)))
		d.Logger.Error("an object has corrupt copies", "object", name, "locations", locations, "is_repaired", scrubErr == nil)
	}
}

// isObjectListed reports whether one of entry's locations answers with its object.
func (s *Scrubber) isObjectListed(ctx context.Context, entry packmeta.Entry) bool {
	return slices.ContainsFunc(entry.Locations, func(location string) bool {
		names, err := s.Objects.ListNames(ctx, location, entry.Object)
		return err == nil && len(names) > 0
	})
}

// scrubBackupPack is scrubObject for a pack that only a backup names. It asks every location for a copy, because a repair does
// not update a garbage record. Corruption is not a problem in the status, since it may be confined to files that no backup needs.
func (s *Scrubber) scrubBackupPack(ctx context.Context, pack packmeta.ReplacedObject) error {
	locations := s.Objects.Locations()
	errs := make([]error, len(locations))
	var group sync.WaitGroup
	for index, location := range locations {
		group.Go(func() { _, errs[index] = s.Objects.Stat(ctx, location, pack.Object) })
	}
	group.Wait()
	object := objstore.Object{Name: pack.Object}
	for index, location := range locations {
		if errs[index] == nil || slices.Contains(pack.Locations, location) && !errors.Is(errs[index], objstore.ErrNotFound) {
			object.Locations = append(object.Locations, location)
		}
	}
	corrupt, err := s.Objects.Scrub(ctx, object, pack.Size, pack.ListChecksums())
	s.logCorruptCopies(pack.Object, corrupt, err)
	return err
}
