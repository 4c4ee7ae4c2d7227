package queue

import "errors"

// Errors returned by a Client. Test for them with errors.Is.
var (
	// ErrOutcomeUnknown means that an append was sent and no verdict arrived: the record may be
	// committed now or later. Every other Append error means that the record is not in the log.
	ErrOutcomeUnknown = errors.New("append outcome is unknown")
	// ErrUnavailable means that the partition has no reachable leader.
	ErrUnavailable = errors.New("partition is unavailable")
	// ErrOverloaded means that the limit on bytes in flight is reached.
	ErrOverloaded = errors.New("queue is overloaded")
	// ErrFull means that the leader's disk budget or disk is full.
	ErrFull = errors.New("queue disk is full")
	// ErrSealed means that the partition accepts no more appends.
	ErrSealed = errors.New("partition is sealed")
	// ErrPointerRefused means that the caller must append the referenced data instead.
	ErrPointerRefused = errors.New("partition refuses the pointer")
	// ErrNotSealed is returned by Delete for a partition that was not sealed.
	ErrNotSealed = errors.New("partition is not sealed")
	// ErrDeleted means that only a tombstone of the partition remains.
	ErrDeleted = errors.New("partition is deleted")
	// ErrTooLarge means that a payload exceeds its size limit.
	ErrTooLarge = errors.New("payload is too large")
	// ErrTrimmed means that a read starts before the trim position.
	// The ReadResult returned with it has a valid Status.
	ErrTrimmed = errors.New("position is trimmed")
	// ErrDiverged means that a position is not a prefix of the partition: its checksum differs, or
	// its offset is past the end. The consumer must stop.
	ErrDiverged = errors.New("position is not in the partition's history")
)
