package server

import (
	"runtime"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue/replica"
	"github.com/zorvane/zorvane/internal/queue/wal"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	writeRetryInterval  = 500 * time.Millisecond
	// relocationRoundBytes is the relocated payload per round, which leaves the disk to the appends.
	relocationRoundBytes = 512 << 10
)

// runFlusher performs the group commits.
func (e *engine) runFlusher() {
	for {
		select {
		case <-e.flushSignal:
		case <-e.ctx.Done():
			return
		}
		// With one processor, the round's writes to the peers would otherwise wait for the fsync.
		runtime.Gosched()
		start := time.Now()
		e.mutex.Lock()
		batch, exists := e.log.TakeBatch()
		e.isFlushRequested = false
		if exists {
			e.flushStartTime = start
		}
		e.mutex.Unlock()
		if !exists {
			continue
		}
		for err := e.writeBatch(batch); err != nil; err = e.writeBatch(batch) {
			e.logger.Error("WAL write failed; retrying", "error", err)
			e.mutex.Lock()
			e.writeError = err
			e.mutex.Unlock()
			if !retry.Sleep(e.ctx, writeRetryInterval) {
				return
			}
		}
		e.metrics.syncSeconds.Observe(time.Since(start).Seconds())
		e.metrics.writtenBytes.Add(float64(batch.Bytes))
		_ = failpoint.Hit("queue/after-sync") // the batch is durable, so only delays and exits apply
		e.mutex.Lock()
		e.flushStartTime, e.writeError = time.Time{}, nil
		e.replicas.HandleSync(batch.Number)
		e.synced.Broadcast()
		e.unlock()
		if e.log.ShouldGrowCache() {
			e.cacheSignal.notify()
		}
	}
}

// runCacheGrowth takes the page faults of a growing cache, so that no append waits for one.
func (e *engine) runCacheGrowth() {
	for {
		e.log.GrowCache()
		select {
		case <-e.cacheSignal:
		case <-e.ctx.Done():
			return
		}
	}
}

func (e *engine) writeBatch(batch wal.Batch) error {
	if err := failpoint.Hit("queue/before-sync"); err != nil {
		return err
	}
	return e.log.WriteBatch(batch)
}

// waitForDiskLocked blocks while at least limitBytes are unsynced.
func (e *engine) waitForDiskLocked(limitBytes int64) {
	for e.log.GetUnsyncedBytes() >= limitBytes && e.ctx.Err() == nil {
		e.synced.Wait()
	}
}

// runMaintenance frees disk space, erases trimmed records and finds the extent of corruption.
func (e *engine) runMaintenance() {
	start, deletionsRevision := time.Now(), int64(0)
	for wasFailing := false; ; {
		if revision := e.getDeletionsRevision(); revision != deletionsRevision {
			deletionsRevision = revision
			e.log.RequestErasure()
		}
		e.log.AdvanceClock(time.Since(start))
		err := failpoint.Hit("queue/before-reclaim")
		if err == nil {
			err = e.log.Maintain()
		}
		if err != nil && !wasFailing {
			e.logger.Error("WAL maintenance failed; appends are refused until spare files can be allocated", "error", err)
		}
		wasFailing = err != nil
		e.verifySuspectLogFiles()
		e.mutex.Lock()
		references := e.replicas.PlanRelocation()
		e.mutex.Unlock()
		delay := maintenanceInterval
		if len(references) > 0 && failpoint.Hit("queue/before-relocate") == nil {
			e.relocateEntries(references)
			delay = e.config.Linger
		}
		if !retry.Sleep(e.ctx, delay) {
			return
		}
	}
}

func (e *engine) verifySuspectLogFiles() {
	e.mutex.Lock()
	references := e.replicas.PlanVerification()
	e.mutex.Unlock()
	var payload []byte
	for i := 0; i < len(references) && e.ctx.Err() == nil; i++ {
		payload, _ = e.readPayload(payload[:0], references[i]) // It reports each failure.
	}
}

func (e *engine) relocateEntries(references []replica.EntryReference) {
	var payload []byte
	roundBytes := 0
	for _, reference := range references {
		var err error
		if payload, err = e.readPayload(payload[:0], reference); err != nil {
			continue
		}
		e.mutex.Lock()
		e.waitForDiskLocked(e.config.MaxInflightBytes / 4)
		e.replicas.RelocateEntry(reference, payload)
		e.unlock()
		e.metrics.relocatedBytes.Add(float64(len(payload)))
		if roundBytes += len(payload); roundBytes >= relocationRoundBytes {
			if roundBytes = 0; !retry.Sleep(e.ctx, e.config.Linger) {
				return
			}
		}
	}
}

// readPayload appends an entry's payload to buffer, and starts its repair if it is corrupt.
func (e *engine) readPayload(buffer []byte, reference replica.EntryReference) ([]byte, error) {
	buffer, err := e.log.ReadPayload(buffer, reference.Extent)
	if err != nil {
		e.reportReadFailure(reference, err)
	}
	return buffer, err
}

func (e *engine) reportReadFailure(reference replica.EntryReference, err error) {
	e.mutex.Lock()
	defer e.unlock()
	e.replicas.ReportReadFailure(reference, err)
}
