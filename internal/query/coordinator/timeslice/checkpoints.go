package timeslice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// checkpointInterval is the least time between the checkpoints of a tenant, and fillCheckpointInterval replaces it after a fill.
	// A catalog lists the commits since then for three minutes.
	checkpointInterval, fillCheckpointInterval = time.Minute, 5 * time.Second
	// The shorter interval also applies once the updates since the last checkpoint have read minReplayBytes, and replayFactor times the
	// size of the windows. The next coordinator would repeat those reads while a client waits.
	minReplayBytes, replayFactor = 4 << 20, 4
	// sweepInterval is how often the tenants are checked for a checkpoint that is due.
	sweepInterval = time.Second
	// directoryInterval is how often all checkpoints are listed. So the query of a tenant without one waits for no request.
	directoryInterval = 20 * time.Second
	// checkpointTimeout bounds each listing and write. loadTimeout bounds a read with its wait behind those of other tenants, which
	// all start at once on a new worker. It is long, since the alternative is a fill.
	checkpointTimeout, loadTimeout = 10 * time.Second, time.Minute
	// firstDirectoryTimeout is how long the queries of a new worker wait for its first listing.
	firstDirectoryTimeout = 2 * time.Second
	// maxCheckpointBytes bounds the windows of one checkpoint, and the stored bytes that a worker reads at once.
	maxCheckpointBytes = 64 << 20
	// A checkpoint is read in parallel parts of checkpointPartBytes, each of which takes about a round trip to transfer.
	checkpointPartBytes = 2 << 20
	// maxConcurrentWrites bounds the checkpoints that a worker encodes and uploads at once.
	maxConcurrentWrites = 16
)

// checkpointState is the part of tenantWindows that tracks its checkpoints.
type checkpointState struct {
	// knownNames has the checkpoints that this worker has read or written, and that the directory may still name.
	knownNames []string
	// loaded is not nil while a checkpoint is being read, and is then closed.
	loaded chan struct{}
	// replaced are deleted after the next write.
	replaced            []objstore.Object
	writtenName         string
	writtenAt           time.Time
	hasChanged, hasFill bool
	// replayBytes is what the updates since the last write have read. writtenBytes is the size of that write, which includes kept rows.
	replayBytes, writtenBytes int64
}

func (c *checkpointState) noteChange(isFill bool) {
	c.hasChanged, c.hasFill = true, c.hasFill || isFill
}

func (t *tenantWindows) isCheckpointDue() bool {
	if t.hasFill || t.replayBytes >= max(minReplayBytes, replayFactor*max(min(t.size, maxCheckpointBytes), t.writtenBytes)) {
		return time.Since(t.writtenAt) >= fillCheckpointInterval
	}
	return t.hasChanged && time.Since(t.writtenAt) >= checkpointInterval
}

func (c *checkpointState) addKnownNames(names ...string) {
	const maxKnownCount = 16
	c.knownNames = append(c.knownNames, names...)
	c.knownNames = c.knownNames[max(len(c.knownNames)-maxKnownCount, 0):]
}

// Run writes checkpoints, follows those of other workers and drops unread windows, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	markListed := sync.OnceFunc(func() { close(s.isDirectoryListed) })
	defer time.AfterFunc(firstDirectoryTimeout, markListed).Stop()
	defer markListed()
	group.Go(func() {
		for delay := time.Duration(0); retry.Sleep(ctx, delay); markListed() {
			if delay = directoryInterval; !s.listDirectory(ctx) {
				delay = 2 * sweepInterval
			}
		}
	})
	for retry.Sleep(ctx, sweepInterval) {
		s.writeCheckpoints(ctx)
	}
}

func (s *Store) listDirectory(ctx context.Context) (isListed bool) {
	if s.capacity == 0 || !s.UsesCheckpoints() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	groups, err := checkpoint.List(ctx, s.Objects, checkpoint.Prefix)
	if err != nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.directory = groups
	return true
}

// waitForCheckpoint returns once the store has the windows of owner's newest checkpoint, or has failed to read it.
func (s *Store) waitForCheckpoint(ctx context.Context, owner tenant.Tenant) {
	if s.UsesCheckpoints == nil {
		return
	}
	select {
	case <-s.isDirectoryListed:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	t := s.getTenantLocked(owner)
	if unread, exists := s.findUnreadCheckpointLocked(t); exists && t.loaded == nil {
		t.loaded = make(chan struct{})
		go s.loadCheckpoint(context.WithoutCancel(ctx), t, owner, s.directory[owner.Ref()], slices.Clone(t.knownNames))
		t.addKnownNames(unread.Name)
	}
	loaded := t.loaded
	s.mutex.Unlock()
	if loaded != nil {
		select {
		case <-loaded:
		case <-ctx.Done():
		}
	}
}

func (s *Store) loadCheckpoint(ctx context.Context, t *tenantWindows, owner tenant.Tenant, listed []checkpoint.Object, knownNames []string) {
	windows, listed, err := s.readNewestCheckpoint(ctx, owner, listed, knownNames)
	if s.metrics.checkpoints.WithLabelValues("read", getResultLabel(err)).Inc(); err != nil {
		s.Logger.Warn("read of checkpoint failed; the tenant's repeated queries scan their ranges again", "tenant", owner.ID, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addSavedWindowsLocked(t, windows)
	// This worker's own checkpoint can be newer than the directory.
	t.replaced = slices.DeleteFunc(slices.Clone(t.replaced), func(object objstore.Object) bool { return object.Name != t.writtenName })
	for _, object := range listed {
		t.addKnownNames(object.Name)
		t.replaced = append(t.replaced, object.Object)
	}
	close(t.loaded)
	t.loaded = nil
}

// addSavedWindowsLocked replaces older copies of windows, except those with a running update, which would end as if evicted.
func (s *Store) addSavedWindowsLocked(t *tenantWindows, windows []savedWindow) {
	var added []*window
	// The windows are most recently used first.
	for _, saved := range slices.Backward(windows) {
		// The snapshots decide which copy of a window is newer, since the workers' clocks may differ.
		w := findWindow(t.plans[saved.key], saved.bounds, saved.usedAt)
		if _, snapshot := saved.set.getSnapshots(); w != nil && !slices.Contains(added, w) {
			if _, ownSnapshot := w.set.getSnapshots(); ownSnapshot >= snapshot || len(w.lock) > 0 {
				continue
			}
			s.removeWindowLocked(w)
		}
		w = s.addWindowLocked(t, saved.key, saved.bounds, saved.usedAt)
		w.isRepeated, added = true, append(added, w)
		s.publishLocked(w, saved.set)
	}
}

// readNewestCheckpoint returns those of owner's checkpoints that are not in knownNames, and the windows of the newest intact one.
// listed is from the directory, and has one. A write deletes the previous checkpoint, so listed is current while that one exists.
// Otherwise its read would wait for an unreachable endpoint until the timeout.
func (s *Store) readNewestCheckpoint(
	ctx context.Context, owner tenant.Tenant, listed []checkpoint.Object, knownNames []string,
) (windows []savedWindow, _ []checkpoint.Object, err error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	if listed = selectUnread(listed, knownNames); !checkpoint.Exists(ctx, s.Objects, listed[0]) {
		listingCtx, cancelListing := context.WithTimeout(ctx, checkpointTimeout)
		defer cancelListing()
		var groups map[tenant.Ref][]checkpoint.Object
		groups, err = checkpoint.List(listingCtx, s.Objects, checkpoint.GetTenantPrefix(owner.Ref()))
		listed = selectUnread(groups[owner.Ref()], knownNames)
	}
	for _, object := range listed {
		if windows, err = s.readCheckpoint(ctx, owner, object); err == nil {
			break
		}
	}
	return windows, listed, err
}

// readCheckpoint reads the fastest copy and, if that is corrupt, each in turn.
func (s *Store) readCheckpoint(ctx context.Context, owner tenant.Tenant, object checkpoint.Object) (windows []savedWindow, err error) {
	if object.Size > maxCheckpointBytes {
		return nil, fmt.Errorf("checkpoint %s has %d bytes: the limit is %d", object.Name, object.Size, maxCheckpointBytes)
	} else if err := s.readBytes.Acquire(ctx, object.Size); err != nil {
		return nil, err
	}
	defer s.readBytes.Release(object.Size)
	data := make([]byte, object.Size)
	for _, location := range append([]string{""}, object.Locations...) {
		if location == "" {
			err = s.readParts(ctx, object.Object, data)
		} else {
			err = s.Objects.ReadCopyInto(ctx, location, object.Name, 0, data)
		}
		if err == nil {
			windows, err = s.decodeAndSpill(ctx, data, formatIdentity(s.EngineVersion, owner))
		}
		if err == nil {
			return windows, nil
		}
	}
	return nil, fmt.Errorf("checkpoint %s: %w", object.Name, err)
}

func (s *Store) readParts(ctx context.Context, object objstore.Object, data []byte) error {
	group, ctx := errgroup.WithContext(ctx)
	for offset := 0; offset < len(data); offset += checkpointPartBytes {
		group.Go(func() error {
			return s.Objects.ReadInto(ctx, object, int64(offset), data[offset:min(offset+checkpointPartBytes, len(data))])
		})
	}
	return group.Wait()
}

// writeCheckpoints writes those that are due, and drops the windows and the tenants that are no longer used.
func (s *Store) writeCheckpoints(ctx context.Context) {
	var due []*tenantWindows
	usesCheckpoints := s.UsesCheckpoints()
	s.mutex.Lock()
	for owner, t := range s.tenants {
		for t.byUse.Len() > 0 && s.isUnusedLocked(t.byUse.Front().Value.(*window)) {
			s.removeWindowLocked(t.byUse.Front().Value.(*window))
		}
		if t.byUse.Len() == 0 && t.loaded == nil {
			delete(s.tenants, owner)
		} else if usesCheckpoints && !t.isFallback && t.loaded == nil && t.isCheckpointDue() {
			due = append(due, t)
		}
	}
	s.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for _, t := range due {
		group.Go(func() error { return s.writeCheckpoint(ctx, t) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		s.Logger.Warn("write of checkpoint failed; another worker would scan the tenant's repeated queries again", "error", err)
	}
}

// isUnusedLocked reports whether to drop w. That includes a window that has had no query for directoryInterval and since another worker wrote a
// checkpoint, since the tenant's next query would load that in its place. Under memory pressure, it includes an idle window.
func (s *Store) isUnusedLocked(w *window) bool {
	age := time.Since(w.usedAt)
	if len(w.lock) > 0 || age > checkpoint.MaxAge {
		return age > checkpoint.MaxAge
	}
	unread, exists := s.findUnreadCheckpointLocked(w.owner)
	return exists && unread.CreatedAt.After(w.usedAt) && age > directoryInterval || age > idleAge && s.size >= s.getPressureThreshold()
}

// findUnreadCheckpointLocked returns the newest checkpoint of t in the directory that this worker has neither read nor written.
// It can be older than one that it has, while a degraded worker fills windows and this one refreshes the others.
func (s *Store) findUnreadCheckpointLocked(t *tenantWindows) (object checkpoint.Object, exists bool) {
	if unread := selectUnread(s.directory[t.tenant.Ref()], t.knownNames); len(unread) > 0 {
		return unread[0], true
	}
	return object, false
}

func selectUnread(listed []checkpoint.Object, knownNames []string) (unread []checkpoint.Object) {
	for _, object := range listed {
		if !slices.Contains(knownNames, object.Name) {
			unread = append(unread, object)
		}
	}
	return unread
}

func (s *Store) writeCheckpoint(ctx context.Context, t *tenantWindows) (err error) {
	s.mutex.Lock()
	owner, windows := t.tenant, t.listSavedWindows()
	name, replaced := checkpoint.NewName(&owner, time.Now()), t.replaced
	if t.hasChanged, t.hasFill, t.replayBytes = false, false, 0; len(windows) == 0 {
		s.mutex.Unlock()
		return nil
	}
	t.writtenAt = time.Now()
	t.addKnownNames(name)
	s.mutex.Unlock()

	windows, size := selectSavedRows(windows)
	size = min(size, maxCheckpointBytes)
	if err := s.encodedBytes.Acquire(ctx, size); err != nil {
		return err
	}
	releaseBytes := sync.OnceFunc(func() { s.encodedBytes.Release(size) })
	defer releaseBytes()
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	data, err := encodeCheckpoint(formatIdentity(s.EngineVersion, owner), windows)
	var locations []string
	if err == nil {
		locations, err = s.Objects.Put(ctx, name, data)
	}
	releaseBytes()
	s.metrics.checkpoints.WithLabelValues("write", getResultLabel(err)).Inc()
	s.mutex.Lock()
	if t.hasChanged = t.hasChanged || err != nil; err == nil {
		t.replaced, t.writtenName, t.writtenBytes = []objstore.Object{{Name: name, Locations: locations}}, name, int64(len(data))
	}
	s.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("tenant %s: %w", owner.ID, err)
	}
	// An endpoint that is down must not delay the next write. The controller deletes what remains.
	ctx, cancelDeletion := context.WithTimeout(ctx, time.Second)
	defer cancelDeletion()
	for _, object := range replaced {
		_ = s.Objects.Delete(ctx, object.Name, object.Locations...)
	}
	return nil
}

// listSavedWindows returns the windows that a checkpoint holds, most recently used first. It omits those that may have deleted events.
func (t *tenantWindows) listSavedWindows() (windows []savedWindow) {
	var size int64
	for element := t.byUse.Back(); element != nil; element = element.Prev() {
		w := element.Value.(*window)
		if oldestSnapshot, _ := w.set.getSnapshots(); oldestSnapshot < t.tenant.DeletionSnapshot {
			continue
		}
		if w.isRepeated && len(w.set.fieldBounds) > 0 && size+w.size <= maxCheckpointBytes && time.Since(w.usedAt) <= checkpoint.MaxAge {
			windows, size = append(windows, savedWindow{key: w.key, bounds: w.bounds, usedAt: w.usedAt, set: w.set}), size+w.size
		}
	}
	return windows
}
