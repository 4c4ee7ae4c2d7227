package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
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
	maxScrubConcurrency = 32
	// maxScrubDelay is how much longer than its share of ScrubInterval a round may take without a warning.
	maxScrubDelay = time.Minute
)

// repeatScrub starts scrubRoundCount rounds per ScrubInterval until ctx ends.
func (t *term) repeatScrub(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); {
		start := time.Now()
		unreadable, err := t.scrubObjects(ctx)
		t.reportResult(ctx, "scrub", err)
		elapsed := time.Since(start)
		t.findings.setProblems("scrub rate", listScrubRateProblems(elapsed, t.ScrubInterval))
		nextRoundTime := start.Add(t.ScrubInterval / scrubRoundCount)
		t.retryUnreadable(ctx, unreadable, nextRoundTime)
		pause = max(0, time.Until(nextRoundTime))
	}
}

// retryUnreadable scrubs the reported objects names in turn until deadline, and ends the report of each that is intact. A read
// error can be a store's outage as well as a damaged disk.
func (t *term) retryUnreadable(ctx context.Context, names []string, deadline time.Time) {
	for pause := t.SweepInterval; len(names) > 0 && time.Until(deadline) > pause && retry.Sleep(ctx, pause); {
		name := names[0]
		hasCorruptCopy, _, err := t.scrubObject(ctx, name)
		if err == nil {
			err = t.removeCorruptObject(ctx, name)
		}
		if names, pause = names[1:], 0; err != nil && !hasCorruptCopy {
			names, pause = append(names, name), t.SweepInterval
		}
	}
}

func (t *term) removeCorruptObject(ctx context.Context, name string) error {
	record, err := t.Store.GetRecord(ctx, corruptRecordName)
	if err != nil {
		return err
	}
	return t.recordCorruptObjects(ctx, record, slices.DeleteFunc(strings.Fields(string(record.Value)), func(other string) bool { return other == name }))
}

func (t *term) recordCorruptObjects(ctx context.Context, record metastore.Record, names []string) error {
	record.Value = []byte(strings.Join(names, "\n"))
	_, err := t.Store.SwapRecord(ctx, record)
	t.reportCorruptObjects(names)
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
func (t *term) scrubObjects(ctx context.Context) (unreadable []string, err error) {
	cursor, err := t.Store.GetRecord(ctx, scrubRecordName)
	if err != nil {
		return nil, err
	}
	corruptRecord, err := t.Store.GetRecord(ctx, corruptRecordName)
	if err != nil {
		return nil, err
	}
	wasCorrupt := strings.Fields(string(corruptRecord.Value))
	t.reportCorruptObjects(wasCorrupt)
	var names []string
	var totalBytes int64
	for entry := range t.Entries.Entries(metastore.TierWriter+1, metastore.TierFinal) {
		names = append(names, entry.Object)
		totalBytes += entry.Size * int64(len(entry.Locations))
	}
	backupPacks, err := t.listBackupPacks(ctx)
	if err != nil {
		return nil, err
	}
	for name, pack := range backupPacks {
		if pack.Size > 0 {
			names, totalBytes = append(names, name), totalBytes+pack.Size*int64(len(pack.Locations))
		}
	}
	if len(names)+len(wasCorrupt) == 0 {
		return nil, nil
	}
	slices.Sort(names)
	names = slices.Compact(names) // A pack may have been replaced between the two listings.
	first, _ := slices.BinarySearch(names, string(cursor.Value)+"\x00")
	due := slices.Clone(wasCorrupt)
	for index := range (len(names) + scrubRoundCount - 1) / scrubRoundCount {
		name := names[(first+index)%len(names)]
		if cursor.Value = []byte(name); !slices.Contains(wasCorrupt, name) {
			due = append(due, name)
		}
	}
	hasCorruptCopy, isUnreadable, errs := make([]bool, len(due)), make([]bool, len(due)), make([]error, len(due))
	var group errgroup.Group
	group.SetLimit(computeScrubConcurrency(totalBytes, t.ScrubInterval))
	for index, name := range due {
		group.Go(func() error {
			if pack := backupPacks[name]; pack.Size == 0 {
				hasCorruptCopy[index], isUnreadable[index], errs[index] = t.scrubObject(ctx, name)
			} else if err := t.scrubBackupPack(ctx, pack); err != nil {
				t.Logger.Warn("the scrub of a pack that only a backup names failed", "object", name, "error", err)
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
		t.Logger.Warn("the scrub of an object failed", "object", name, "error", errs[index])
		// The inventory reports copies that are only missing or unreachable.
		if (hasCorruptCopy[index] || isUnreadable[index] || slices.Contains(wasCorrupt, name)) && len(corrupt) < maxCorruptObjectCount {
			if corrupt = append(corrupt, name); !hasCorruptCopy[index] {
				unreadable = append(unreadable, name)
			}
		}
	}
	if !slices.Equal(corrupt, wasCorrupt) {
		err = t.recordCorruptObjects(ctx, corruptRecord, corrupt)
	}
	_, cursorErr := t.Store.SwapRecord(ctx, cursor)
	return unreadable, errors.Join(err, cursorErr)
}

func (t *term) reportCorruptObjects(names []string) {
	var problems []api.Problem
	if len(names) > 0 {
		problems = append(problems, api.NewProblem(codeFilesCorrupt, api.SeverityError,
			"at least %d objects have corrupt or unreadable copies that the scrub cannot repair, such as %s: `zorvane verify` lists them", len(names), names[0]))
	}
	t.findings.setProblems("scrub", problems)
}

// scrubObject returns no error if every copy is intact afterwards.
func (t *term) scrubObject(ctx context.Context, name string) (hasCorruptCopy, isUnreadable bool, err error) {
	entry, exists := t.Entries.GetEntry(name)
	if !exists {
		return false, false, nil
	}
	scrubCopies := func() ([]string, error) {
		return t.Objects.Scrub(ctx, objstore.Object{Name: name, Locations: entry.Locations}, entry.Size, entry.ListChecksums())
	}
	corrupt, err := scrubCopies()
	if len(corrupt) == 0 && errors.Is(err, objstore.ErrNoIntactCopy) && t.isObjectListed(ctx, entry) {
		corrupt, err = scrubCopies() // The location may have returned just before the listing.
		isUnreadable = errors.Is(err, objstore.ErrNoIntactCopy)
	}
	t.logCorruptCopies(name, corrupt, err)
	return len(corrupt) > 0 || errors.Is(err, objstore.ErrInvalidRange), isUnreadable, err // That error is a truncated copy.
}

func (t *term) logCorruptCopies(name string, locations []string, scrubErr error) {
	if len(locations) > 0 {
		t.metrics.corruptCopies.Add(float64(len(locations)))
		t.Logger.Error("an object has corrupt copies", "object", name, "locations", locations, "is_repaired", scrubErr == nil)
	}
}

// isObjectListed reports whether one of entry's locations answers with its object.
func (t *term) isObjectListed(ctx context.Context, entry metastore.Entry) bool {
	return slices.ContainsFunc(entry.Locations, func(location string) bool {
		names, err := t.Objects.ListNames(ctx, location, entry.Object)
		return err == nil && len(names) > 0
	})
}
