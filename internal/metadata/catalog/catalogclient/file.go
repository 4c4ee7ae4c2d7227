// Package catalogclient holds the messages of the catalog role and their encoding. [Client] calls the catalog nodes and
// fails over between them.
package catalogclient

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// File is one complete Parquet file: a byte range of an immutable object.
type File struct {
	// Object may share the memory of a whole frame of a listing. Clone it to keep it for longer than a query.
	Object string
	// Locations names the object store endpoints that hold a copy. Files share this slice; do not modify it.
	Locations []string
	Offset    int64
	Size      int64
	// FooterSize is the number of bytes at the end of the range that a reader needs to open the file.
	FooterSize int64
	RowCount   int64
	// MinTime and MaxTime bound _time inclusively, in Unix nanoseconds.
	MinTime, MaxTime int64
	// Checksum is the CRC32C of the byte range.
	Checksum uint32
	// IsSoftDeleted is set only with [LookupRequest.IncludesSoftDeleted].
	IsSoftDeleted bool `cbor:",omitempty"`
	// Revision is the snapshot at which the file became visible.
	Revision int64
	// OldestRevision and NewestRevision bound the snapshots at which the file's rows first became visible. They equal
	// Revision unless compaction wrote the file.
	OldestRevision, NewestRevision int64
	// Deletions is nil unless some of the file's rows may be hidden. Its footer and RowCount include those.
	Deletions *Deletions `cbor:",omitempty"`
}

// FileID identifies the contents of a file forever, so it is a cache key that needs no invalidation.
type FileID struct {
	Object string
	Offset int64
}

// ID returns the file's identity.
func (f *File) ID() FileID {
	return FileID{Object: f.Object, Offset: f.Offset}
}

// Bounds of a [ListRequest] that exclude no file.
const (
	MinTime = math.MinInt64
	MaxTime = math.MaxInt64
)

// ListRequest selects the files of one tenant and table.
type ListRequest struct {
	Tenant tenant.Ref
	Table  tenant.Table
	// Start (inclusive) and End (exclusive) bound _time in Unix nanoseconds. Use [MinTime] and [MaxTime] for no bound.
	Start, End int64
	// AllowStale accepts the newest known snapshot if a linearizable one cannot be established.
	AllowStale bool
	// IsPaired reports that a second such request follows at once. The client waits briefly for it, and makes one call for both.
	IsPaired bool `cbor:"-"`
	// MinSnapshot is the oldest acceptable snapshot.
	MinSnapshot int64
	// AfterSnapshot, if positive, selects the files that writers committed after that snapshot, whether or not
	// compaction has replaced them since. They hold exactly the rows that are new. They are known for at least 3 minutes.
	AfterSnapshot int64
	// AllowIncomplete accepts a listing with IsIncomplete from the first catalog that answers.
	AllowIncomplete bool `cbor:",omitempty"`
	// LagSnapshot, if not zero, is an older snapshot to which Listing.Lag refers.
	LagSnapshot int64
}

// Listing is the files of one snapshot that overlap a time range.
type Listing struct {
	// Snapshot is the metastore revision. Unless IsStale is set, it is at least the snapshot of every listing that
	// was returned before the request began.
	Snapshot int64
	IsStale  bool
	// Lag bounds the age of the tenant's oldest acknowledged event that the snapshot lacks. It is nil if that is unknown.
	Lag *time.Duration
	// IsIncomplete reports that some files after ListRequest.AfterSnapshot are no longer known.
	IsIncomplete bool
	// Files is in commit order with ListRequest.AfterSnapshot, and otherwise in no particular order.
	Files []File
	// TotalFileCount counts the table's files at the snapshot, including those outside the time range.
	TotalFileCount int
	History        TableHistory
	// Deletions has those of the table that may apply to Files.
	Deletions Deletions `cbor:",omitempty"`
}
