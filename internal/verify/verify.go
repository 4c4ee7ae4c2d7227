// Package verify checks the metastore's entries against the object store, and the object store for leaked objects.
// It can run beside ingest, compaction and garbage collection.
package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	concurrency = 16
	// memoryLimit bounds the objects that are in memory at once. A larger object is read alone.
	memoryLimit        = 1 << 30
	orphanPollInterval = 2 * time.Second
	syncTimeout        = 2 * time.Minute
)

// Options holds the flags of a verification.
type Options struct {
	Depth               Depth         `enum:"size,checksum,decode" default:"checksum" help:"What to check of each copy: its size, the checksum of every file, or that every file decodes and matches its entry."`
	OrphanTimeout       time.Duration `default:"1m" help:"How long garbage collection may take to delete an orphan before it is reported as leaked."`
	DeleteCorruptCopies bool          `help:"Delete a corrupt copy if another copy is intact. The controller then replaces it."`
	// ListStoredBackups returns the names of the backups in the bucket. If it is nil or fails, every recorded backup counts as stored.
	ListStoredBackups func(context.Context, *objstore.Store) ([]string, error) `kong:"-"`
}

// Depth is how much of each copy is checked.
type Depth string

// The depths. Each includes those before it.
const (
	DepthSize     Depth = "size"
	DepthChecksum Depth = "checksum"
	DepthDecode   Depth = "decode"
)

// Kind classifies a problem.
type Kind string

// The kinds of problem.
const (
	KindMissing         Kind = "missing"
	KindCorrupt         Kind = "corrupt"
	KindUnreadable      Kind = "unreadable"
	KindUnderReplicated Kind = "under-replicated"
	KindLeaked          Kind = "leaked"
	// KindQuarantined is an acknowledged request that is stored but not visible.
	KindQuarantined Kind = "quarantined"
	// KindForeign means that the entries are not those of the cluster that wrote the bucket, so they prove nothing about it.
	KindForeign Kind = "foreign"
)

// Problem is one defect of one copy.
type Problem struct {
	Kind     Kind   `json:"kind"`
	Object   string `json:"object"`
	Location string `json:"location"`
	Detail   string `json:"detail"`
}

// Report is the result of a verification. On a busy cluster the counts mix neighboring snapshots.
type Report struct {
	Snapshot   int64 `json:"snapshot"`
	EntryCount int   `json:"entries"`
	// ManifestCount and UsageObjectCount are not part of EntryCount, which includes the sealed entries.
	ManifestCount    int       `json:"manifests"`
	UsageObjectCount int       `json:"usage_objects"`
	FileCount        int       `json:"files"`
	RowCount         int64     `json:"rows"`
	ByteCount        int64     `json:"bytes"`
	QuarantinedCount int       `json:"quarantined_records"`
	Problems         []Problem `json:"problems"`
}

// String formats the report with one line per problem and a summary line.
func (r *Report) String() string {
	var text strings.Builder
	for _, problem := range r.Problems {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", problem.Kind, problem.Object, problem.Location, problem.Detail)
	}
	fmt.Fprintf(&text, "snapshot %d: %d entries, %d files, %d rows, %d bytes, %d quarantined records, %d problems\n",
		r.Snapshot, r.EntryCount, r.FileCount, r.RowCount, r.ByteCount, r.QuarantinedCount, len(r.Problems))
	return text.String()
}

// Replica is a copy of the metastore's entries that is not running yet. catalog.Replica implements it.
type Replica interface {
	manifest.Index
	Run(ctx context.Context)
}

type verifier struct {
	Options
	client  *metastore.Client
	replica Replica
	objects *objstore.Store
	loader  *manifest.ObjectLoader
	memory  *semaphore.Weighted
}

// Run verifies the cluster. It returns an error only if it could not finish; defects are in the report.
func Run(ctx context.Context, client *metastore.Client, replica Replica, objects *objstore.Store, options Options) (report *Report, err error) {
	err = useVerifier(ctx, client, replica, objects, func(v *verifier) (err error) {
		v.Options = options
		report, err = v.checkCluster(ctx)
		return err
	})
	return report, err
}

// ListOrphans returns the sorted names of the packs that garbage collection would delete as orphans. It fails if a
// location cannot be listed.
func ListOrphans(ctx context.Context, client *metastore.Client, replica Replica, objects *objstore.Store) (orphans []string, err error) {
	err = useVerifier(ctx, client, replica, objects, func(v *verifier) error {
		for _, location := range objects.Locations() {
			found, err := v.listOrphansAt(ctx, location)
			if err != nil {
				return fmt.Errorf("list the orphans at location %s: %w", location, err)
			}
			orphans = append(orphans, found...)
		}
		return nil
	})
	slices.Sort(orphans)
	return slices.Compact(orphans), err
}

// useVerifier calls use with a verifier whose replica is current.
func useVerifier(ctx context.Context, client *metastore.Client, replica Replica, objects *objstore.Store, use func(*verifier) error) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// This read fails quickly without a quorum, which the replica would wait for.
	if _, err := client.ReadSnapshot(ctx); err != nil {
		return err
	}
	v := &verifier{client: client, replica: replica, objects: objects, loader: manifest.NewObjectLoader(replica, objects), memory: semaphore.NewWeighted(memoryLimit)}
	background.Go(func() { v.replica.Run(ctx) })
	if err := v.syncReplica(ctx); err != nil {
		return err
	}
	return use(v)
}

func (v *verifier) checkCluster(ctx context.Context) (*Report, error) {
	report, err := v.checkEntries(ctx)
	if err != nil {
		return nil, err
	}
	backupProblems, err := v.checkBackupPacks(ctx)
	if err != nil {
		return nil, err
	}
	report.Problems = append(report.Problems, backupProblems...)
	deadline := time.Now().Add(v.OrphanTimeout)
	for _, location := range v.objects.Locations() {
		problems, err := v.findForeignOwners(ctx, location)
		if err == nil && len(problems) == 0 {
			problems, err = v.findLeaks(ctx, location, deadline)
		}
		if err != nil {
			problems = []Problem{{Kind: KindUnreadable, Location: location, Detail: err.Error()}}
		}
		report.Problems = append(report.Problems, problems...)
	}
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return strings.Compare(a.Object, b.Object) })
	return report, ctx.Err()
}

func (v *verifier) syncReplica(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	return v.replica.Sync(ctx)
}

func (v *verifier) checkEntries(ctx context.Context) (*Report, error) {
	report := &Report{Problems: []Problem{}}
	entries, err := v.listEntries(ctx, report)
	if err != nil {
		return nil, err
	}
	var quarantined []Problem
	var mutex sync.Mutex // guards report.Problems
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, entry := range entries {
		report.countEntry(entry)
		for _, record := range entry.LiveQuarantined {
			quarantined = append(quarantined, Problem{Kind: KindQuarantined, Object: entry.Object, Detail: fmt.Sprintf("a request of tenant %q: %s", record.Tenant.ID, record.Reason)})
		}
		group.Go(func() error {
			problems, err := v.checkEntry(ctx, entry)
			mutex.Lock()
			defer mutex.Unlock()
			report.Problems = append(report.Problems, problems...)
			return err
		})
	}
	err = group.Wait()
	report.QuarantinedCount, report.Problems = len(quarantined), append(report.Problems, quarantined...)
	return report, err
}

func (v *verifier) findForeignOwners(ctx context.Context, location string) (problems []Problem, err error) {
	markers, err := v.objects.ListNames(ctx, location, metaapi.OwnerPrefix)
	if err != nil {
		return nil, err
	}
	// The record is read second, because the controller writes it first.
	record, err := v.client.GetRecord(ctx, metaapi.StorageIDRecordName)
	for _, marker := range markers {
		if marker != metaapi.OwnerPrefix+string(record.Value) {
			problems = append(problems, Problem{Kind: KindForeign, Object: marker, Location: location, Detail: "another cluster has used this bucket: check --metastore and --object-bucket"})
		}
	}
	return problems, err
}

func (v *verifier) checkEntry(ctx context.Context, entry listedEntry) ([]Problem, error) {
	var problems []Problem
	for _, location := range entry.Locations {
		if kind, err := v.checkCopy(ctx, entry.Entry, location, v.Depth); err != nil {
			problems = append(problems, Problem{Kind: kind, Object: entry.Object, Location: location, Detail: err.Error()})
		}
	}
	if expected := v.objects.CopyCount(); len(entry.Locations) < expected {
		problems = append(problems, Problem{Kind: KindUnderReplicated, Object: entry.Object, Detail: fmt.Sprintf("entry names %d copies: expected %d", len(entry.Locations), expected)})
	} else if err := v.objects.CheckZones(ctx, entry.Locations); err != nil {
		problems = append(problems, Problem{Kind: KindUnderReplicated, Object: entry.Object, Detail: err.Error()})
	}
	if len(problems) == 0 {
		return nil, nil
	}
	// The entry may have been replaced and collected, or repaired, since it was listed.
	current, exists, err := v.refreshEntry(ctx, entry)
	if !exists {
		return nil, err
	}
	if !slices.Equal(current.Locations, entry.Locations) {
		return v.checkEntry(ctx, current)
	}
	if v.DeleteCorruptCopies {
		return problems, v.removeDamagedCopies(ctx, entry.Entry, problems)
	}
	return problems, nil
}

// removeDamagedCopies deletes the corrupt copies among problems and overwrites the unreadable ones, if another copy
// has all of its checksums. It adds what it did to problems.
func (v *verifier) removeDamagedCopies(ctx context.Context, entry packmeta.Entry, problems []Problem) error {
	intactIndex := slices.IndexFunc(entry.Locations, func(location string) bool {
		if slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Location == location }) {
			return false
		}
		_, err := v.checkCopy(ctx, entry, location, DepthChecksum)
		return err == nil
	})
	if intactIndex < 0 {
		return nil
	}
	for index, problem := range problems {
		switch problem.Kind {
		case KindCorrupt:
			if err := v.objects.Delete(ctx, entry.Object, problem.Location); err != nil {
				return err
			}
			problems[index].Detail += "; the copy was deleted"
		case KindUnreadable:
			object := objstore.Object{Name: entry.Object, Locations: []string{entry.Locations[intactIndex], problem.Location}}
			if replaced, err := v.objects.Scrub(ctx, object, entry.Size, entry.ListChecksums()); err == nil && len(replaced) > 0 {
				problems[index].Detail += "; the copy was replaced"
			}
		}
	}
	return nil
}

// checkCopy returns the first defect of the copy at location.
func (v *verifier) checkCopy(ctx context.Context, entry packmeta.Entry, location string, depth Depth) (Kind, error) {
	size, err := v.objects.Stat(ctx, location, entry.Object)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return KindMissing, err
	case err != nil:
		return KindUnreadable, err
	case size != entry.Size:
		return KindCorrupt, fmt.Errorf("object has %d bytes: expected %d", size, entry.Size)
	case depth == DepthSize:
		return "", nil
	}
	if err := v.memory.Acquire(ctx, min(size, memoryLimit)); err != nil {
		return KindUnreadable, err
	}
	defer v.memory.Release(min(size, memoryLimit))
	data := make([]byte, size)
	if err := v.objects.ReadCopyInto(ctx, location, entry.Object, 0, data); err != nil {
		return KindUnreadable, err
	}
	if entry.Tier == packmeta.TierManifest {
		if _, err := manifest.Decode(entry, data); err != nil {
			return KindCorrupt, err
		}
		return "", nil
	}
	if entry.Tier > packmeta.TierManifest {
		depth = DepthChecksum // It is no Parquet file.
	}
	for _, s := range entry.StoredSegments {
		if err := checkSegment(data[s.Offset:][:s.Size], s, depth); err != nil && s.Tenant.ID == "" {
			return KindCorrupt, err
		} else if err != nil {
			return KindCorrupt, fmt.Errorf("file of %s at offset %d: %w", s.Stream(), s.Offset, err)
		}
	}
	for _, record := range entry.LiveQuarantined {
		if err := checkChecksum(data[record.Offset:][:record.Size], record.Checksum); err != nil {
			return KindCorrupt, fmt.Errorf("quarantined record at offset %d: %w", record.Offset, err)
		}
	}
	return "", nil
}

func checkSegment(file []byte, s *packmeta.Segment, depth Depth) error {
	if err := checkChecksum(file, s.Checksum); err != nil || depth != DepthDecode {
		return err
	}
	actual, err := segment.Verify(file)
	expected := segment.Info{Size: s.Size, RowCount: s.RowCount, MinTime: s.MinTime, MaxTime: s.MaxTime, FooterSize: s.FooterSize, Checksum: s.Checksum}
	if err == nil && actual != expected {
		return fmt.Errorf("contents are %+v: expected %+v", actual, expected)
	}
	return err
}

func checkChecksum(data []byte, expected uint32) error {
	if actual := crc32c.Checksum(data); actual != expected {
		return fmt.Errorf("checksum is %08x: expected %08x", actual, expected)
	}
	return nil
}

func (v *verifier) listOrphansAt(ctx context.Context, location string) ([]string, error) {
	index := &manifest.CompleteIndex{Loader: v.loader}
	if err := index.Sync(ctx); err != nil {
		return nil, err
	}
	var orphans []string
	err := v.objects.ListInParallel(ctx, location, packmeta.PackObjectPrefix, 0, func(info objstore.Info) error {
		if _, hasEntry := index.GetEntry(info.Name); !hasEntry {
			orphans = append(orphans, info.Name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return metastore.FindOrphans(ctx, v.client, index, orphans)
}

// findLeaks returns the orphans at location that still exist at deadline.
func (v *verifier) findLeaks(ctx context.Context, location string, deadline time.Time) ([]Problem, error) {
	orphans, err := v.listOrphansAt(ctx, location)
	if err != nil {
		return nil, err
	}
	var problems []Problem
	for len(orphans) > 0 {
		_, err := v.objects.Stat(ctx, location, orphans[0])
		switch {
		case errors.Is(err, objstore.ErrNotFound):
		case err != nil:
			return nil, err
		case time.Now().Before(deadline):
			retry.Sleep(ctx, min(orphanPollInterval, time.Until(deadline)))
			continue
		default:
			problems = append(problems, Problem{Kind: KindLeaked, Object: orphans[0], Location: location, Detail: "no entry, garbage record or live upload lease"})
		}
		orphans = orphans[1:]
	}
	return problems, nil
}
