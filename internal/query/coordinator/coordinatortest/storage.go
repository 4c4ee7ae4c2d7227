package coordinatortest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
)

// packPadding precedes each file in its object, as other tenants' segments would.
const packPadding = 100

// Storage is an object store with two copies of each file, and the catalog of those files.
type Storage struct {
	Store    *objstore.Store
	Backends []*objstoretest.Backend
	// AfterList, if set, runs after each listing is taken and before it is returned.
	AfterList func(ctx context.Context) error
	// Lag and IsStale are those of every listing.
	Lag     *time.Duration
	IsStale bool
	// LacksQuorum makes each listing without AllowStale fail after catalogclient.StrictTimeout.
	LacksQuorum atomic.Bool
	// LastPin is the argument of the latest PinCommits.
	LastPin atomic.Pointer[catalogclient.Pin]
	// OnLostIndex, if set, receives the argument of each ReportLostIndex.
	OnLostIndex func(catalogclient.LostIndex)

	mutex    sync.Mutex // guards the fields below
	snapshot int64
	// liveFiles is the current snapshot; committedFiles also has the files that compaction replaced, and not its outputs.
	liveFiles, committedFiles map[packmeta.Stream][]catalogclient.File
	history                   catalogclient.TableHistory
	// Listings after a snapshot below commitsFloor are incomplete.
	commitsFloor int64
}

// NewStorage returns an empty storage at snapshot 1.
func NewStorage() *Storage {
	store, backends := objstoretest.NewStore(2)
	return &Storage{
		Store: store, Backends: backends, snapshot: 1,
		liveFiles: map[packmeta.Stream][]catalogclient.File{}, committedFiles: map[packmeta.Stream][]catalogclient.File{},
		history: catalogclient.TableHistory{Epoch: 1},
	}
}

// Commit adds one file with events, as a writer would.
func (s *Storage) Commit(t testing.TB, stream packmeta.Stream, events []batch.Event) catalogclient.File {
	t.Helper()
	data, info, err := new(segment.Writer).AppendSegment(nil, batch.FromEvents(events))
	require.NoError(t, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.uploadLocked(t, data, info)
	file.OldestRevision, file.NewestRevision = file.Revision, file.Revision
	s.liveFiles[stream] = append(s.liveFiles[stream], file)
	s.committedFiles[stream] = append(s.committedFiles[stream], file)
	return file
}

// Compact replaces the stream's files with their merge, and returns them. It does not delete their objects.
func (s *Storage) Compact(t testing.TB, stream packmeta.Stream) []catalogclient.File {
	t.Helper()
	replaced := s.GetFiles(stream)
	s.CompactFiles(t, stream, replaced)
	return replaced
}

// CompactFiles is Compact for some of the stream's files.
func (s *Storage) CompactFiles(t testing.TB, stream packmeta.Stream, replaced []catalogclient.File) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inputs := make([]segment.Input, len(replaced))
	for i, file := range replaced {
		data, err := s.Store.ReadRange(t.Context(), objstore.Object{Name: file.Object}, file.Offset, file.Size)
		require.NoError(t, err)
		inputs[i] = segment.Input{Reader: segment.Bytes(data), Size: file.Size, FooterSize: file.FooterSize}
	}
	var output bytes.Buffer
	result, err := new(segment.Merger).Merge(t.Context(), &output, inputs, segment.MergeOptions{})
	require.NoError(t, err)
	merged := s.uploadLocked(t, output.Bytes(), result.Output)
	merged.OldestRevision = merged.Revision
	for _, file := range replaced {
		merged.OldestRevision, merged.NewestRevision = min(merged.OldestRevision, file.OldestRevision), max(merged.NewestRevision, file.NewestRevision)
		s.removeLocked(stream, file)
	}
	s.liveFiles[stream] = append(s.liveFiles[stream], merged)
}

func (s *Storage) removeLocked(stream packmeta.Stream, removed catalogclient.File) {
	s.liveFiles[stream] = slices.DeleteFunc(slices.Clone(s.liveFiles[stream]), func(file catalogclient.File) bool { return file.ID() == removed.ID() })
}

// GetFiles returns the stream's current files.
func (s *Storage) GetFiles(stream packmeta.Stream) []catalogclient.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.liveFiles[stream])
}

// WaitForIngest implements coordinator.Catalog. Every event is committed at once, so it returns the current snapshot.
func (s *Storage) WaitForIngest(context.Context, tenant.Ref) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshot, nil
}

// ReportLostIndex implements coordinator.Catalog.
func (s *Storage) ReportLostIndex(_ context.Context, lost catalogclient.LostIndex) error {
	if s.OnLostIndex != nil {
		s.OnLostIndex(lost)
	}
	return nil
}

// PinCommits implements coordinator.Catalog. It only sets LastPin.
func (s *Storage) PinCommits(_ context.Context, pin catalogclient.Pin) { s.LastPin.Store(&pin) }

func (s *Storage) uploadLocked(t testing.TB, data []byte, info segment.Info) catalogclient.File {
	s.snapshot++
	name := fmt.Sprintf("packs/%d", s.snapshot)
	locations, err := s.Store.Put(t.Context(), name, append(make([]byte, packPadding), data...))
	require.NoError(t, err)
	file := DescribeFile(objstore.Object{Name: name, Locations: locations}, packPadding, info)
	file.Revision = s.snapshot
	return file
}

// DescribeFile returns the catalog's entry of the segment at offset of object.
func DescribeFile(object objstore.Object, offset int64, info segment.Info) catalogclient.File {
	return catalogclient.File{
		Object: object.Name, Locations: object.Locations, Offset: offset, Size: info.Size, FooterSize: info.FooterSize,
		RowCount: info.RowCount, MinTime: info.MinTime, MaxTime: info.MaxTime, Checksum: info.Checksum,
	}
}

// AddFile adds a file that the caller has uploaded or expired. No writer commits it, so the epoch of every table advances.
func (s *Storage) AddFile(stream packmeta.Stream, file catalogclient.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshot++
	file.Revision, s.history = s.snapshot, catalogclient.TableHistory{Epoch: s.snapshot}
	s.liveFiles[stream] = append(s.liveFiles[stream], file)
}

// SetHook installs hook on every endpoint of the object store.
func (s *Storage) SetHook(hook objstoretest.Hook) {
	for _, backend := range s.Backends {
		backend.SetHook(hook)
	}
}

// ListFiles implements coordinator.Catalog.
func (s *Storage) ListFiles(ctx context.Context, request catalogclient.ListRequest) (*catalogclient.Listing, error) {
	if s.LacksQuorum.Load() && !request.AllowStale {
		retry.Sleep(ctx, catalogclient.StrictTimeout)
		return nil, apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable, "the metastore has no quorum")
	}
	s.mutex.Lock()
	stream := packmeta.Stream{Tenant: request.Tenant, Table: request.Table}
	files := s.liveFiles[stream]
	if request.AfterSnapshot != 0 {
		files = s.committedFiles[stream]
	}
	listing := &catalogclient.Listing{Snapshot: s.snapshot, TotalFileCount: len(files), Lag: s.Lag, IsStale: s.IsStale, History: s.history}
	listing.IsIncomplete = request.AfterSnapshot != 0 && request.AfterSnapshot < s.commitsFloor
	listing.Files = slices.DeleteFunc(slices.Clone(files), func(file catalogclient.File) bool {
		return file.MaxTime < request.Start || file.MinTime >= request.End || file.Revision <= request.AfterSnapshot
	})
	s.mutex.Unlock()
	if s.AfterList != nil {
		if err := s.AfterList(ctx); err != nil {
			return nil, err
		}
	}
	return listing, nil
}

// ListAll implements coordinator.Catalog.
func (s *Storage) ListAll(ctx context.Context, requests []catalogclient.ListRequest) (listings []*catalogclient.Listing, err error) {
	listings = make([]*catalogclient.Listing, len(requests))
	for index := 0; index < len(requests) && err == nil; index++ {
		listings[index], err = s.ListFiles(ctx, requests[index])
	}
	return listings, err
}

// ExpireOldestFile removes the stream's first file, as retention would.
func (s *Storage) ExpireOldestFile(stream packmeta.Stream) {
	s.ExpireFile(stream, s.GetFiles(stream)[0])
}

// ExpireFile removes a file of the stream.
func (s *Storage) ExpireFile(stream packmeta.Stream, file catalogclient.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshot++
	s.removeLocked(stream, file)
	s.history.Expiries = append(slices.DeleteFunc(slices.Clone(s.history.Expiries), func(expiry catalogclient.Expiry) bool {
		return expiry.NewestRevision <= file.NewestRevision
	}), catalogclient.Expiry{Snapshot: s.snapshot, NewestRevision: file.NewestRevision})
}

// ForgetCommits makes the listings after earlier snapshots incomplete.
func (s *Storage) ForgetCommits() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitsFloor = s.snapshot
}

// Restore replaces the stream's files by those of a backup, in a new epoch.
func (s *Storage) Restore(stream packmeta.Stream, files []catalogclient.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshot++
	s.liveFiles[stream], s.history, s.commitsFloor = files, catalogclient.TableHistory{Epoch: s.snapshot}, s.snapshot
}
