package wal

import (
	"slices"
	"time"
)

// erasureState tracks the released payloads that a file still contains. It stays with the file when that is recycled, since a later
// log file need not overwrite every byte. The file is removed once the oldest was released Options.ErasureDelay ago, so a busy log
// allocates each of its files again only once in that time.
type erasureState struct {
	// deadline is an uptime, or 0 while the file has no released payload.
	deadline time.Duration
	// isRequested means that the deadline also applies while most of the file is retained.
	isRequested bool
}

func (e *erasureState) mergeWith(other erasureState) {
	if e.deadline == 0 || other.deadline != 0 && other.deadline < e.deadline {
		e.deadline = other.deadline
	}
	e.isRequested = e.isRequested || other.isRequested
}

// newErasureStateLocked returns the state of a file whose first payload is released now.
func (l *Log) newErasureStateLocked() erasureState {
	if l.options.ErasureDelay == 0 {
		return erasureState{}
	}
	return erasureState{deadline: l.uptime + l.options.ErasureDelay}
}

func (l *Log) isOverdueLocked(state erasureState) bool {
	return state.deadline != 0 && state.deadline <= l.uptime
}

// AdvanceClock sets the monotonic time since Open, by which files become overdue for erasure. Call it before each Maintain.
func (l *Log) AdvanceClock(uptime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.uptime = uptime
	// Ending a log file early must not use the reserve, or make the log refuse appends.
	hasSpace := !l.allocationFailed && int64(len(l.logFiles)+1)*l.options.LogFileBytes < l.options.MaxBytes
	l.isCurrentOverdue.Store(hasSpace && l.isOverdueLocked(l.current.erasure))
}

// RequestErasure extends the deadlines of all present files to those that are mostly retained. Otherwise they keep their released
// payloads until they are sparse, because a backlog would be copied again after each Options.ErasureDelay.
func (l *Log) RequestErasure() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.logFiles {
		s.erasure.isRequested = true
	}
	for index := range l.spares {
		l.spares[index].erasure.isRequested = l.spares[index].erasure.deadline != 0
	}
}

// takeOverdueSpare removes and returns a spare that must be erased. Its file is nil if there is none, or if the disk is full, so that
// it might not be replaced.
func (l *Log) takeOverdueSpare() (spare spareFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.spares, func(s spareFile) bool { return l.isOverdueLocked(s.erasure) }); index >= 0 && !l.allocationFailed {
		spare = l.spares[index]
		l.spares = slices.Delete(l.spares, index, index+1)
	}
	return spare
}

// updateErasedUntilLocked is called while Maintain has no file detached. It does nothing while a write may be moving a spare.
func (l *Log) updateErasedUntilLocked() {
	if l.options.ErasureDelay == 0 || l.unattachedCount > 0 {
		return
	}
	earliest := l.newErasureStateLocked()
	for _, s := range l.logFiles {
		earliest.mergeWith(s.erasure)
	}
	for _, spare := range l.spares {
		earliest.mergeWith(spare.erasure)
	}
	l.erasedUntil = earliest.deadline - l.options.ErasureDelay
}

// GetErasureTimes returns an uptime by which all releases so far have happened, and one before which no file has a released payload.
func (l *Log) GetErasureTimes() (uptime, erasedUntil time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.uptime, l.erasedUntil
}
