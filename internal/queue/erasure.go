package queue

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// ReadErasureState asks one node which records of data partitions its disk may still have. It requires cluster version 3.
var ReadErasureState = rpc.Procedure[struct{}, ErasureState]("queue/ReadErasureState")

// ErasureState describes the data WAL of one process.
type ErasureState struct {
	// ProcessID is random. Uptimes compare only within one process.
	ProcessID uint64
	// TrimmedOffsets has the first retained offset of each replica that retains a record. The earlier ones were trimmed by Uptime.
	TrimmedOffsets map[uint32]uint64
	Uptime         time.Duration
	// ErasedUntil is an uptime. No file has a record that was trimmed before it.
	ErasedUntil time.Duration
}
