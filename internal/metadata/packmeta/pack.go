// Package packmeta describes packs and their entries in the metastore, and encodes them as docs/formats/pack.md specifies.
// It does not depend on etcd.
package packmeta

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/tenant"
)

// PackObjectPrefix starts the name of every pack object. Garbage collection touches no other object.
const PackObjectPrefix = "packs/"

// Tier is the compaction level of a pack. The numeric values are part of the stored format.
type Tier uint8

// The tiers, in the order in which data passes through them. Data may skip a tier.
const (
	// TierWriter is a pack that a writer committed.
	TierWriter Tier = iota
	// TierMinute merges about a minute of writer packs.
	TierMinute
	// TierHour merges up to an hour of one tenant's table.
	TierHour
	// TierFinal holds a day of one tenant's table, or less if that reaches the target file size.
	TierFinal
	// TierManifest holds no events, but the entries of final packs that were sealed: moved out of the metastore. See [Manifest].
	TierManifest
	// TierUsage holds no events, but the tenants' usage. See [Usage].
	TierUsage
	// TierDeletion holds no events, but the predicate of a request to delete some. See [Deletion].
	TierDeletion
	// TierKey holds no events, but the key that encrypts one tenant's documents. See [DocumentKey].
	TierKey
)

// TierCount is the number of tiers.
const TierCount = 8

// String returns the tier's name as used in metric labels.
func (t Tier) String() string {
	if t >= TierCount {
		return fmt.Sprintf("tier(%d)", uint8(t))
	}
	return [TierCount]string{"writer", "minute", "hour", "final", "manifest", "usage", "deletion", "key"}[t]
}

// Pack describes one immutable object: a concatenation of segments and quarantined records, which an [Intent] may follow.
//
// Segments should be in the order of [Stream.Compare], so that compaction reads a range of tenants with one request.
type Pack struct {
	// Object is a name from [NewObjectName].
	Object string
	// Locations names the object store endpoints that hold a copy.
	Locations []string
	// Size is the object's length in bytes.
	Size        int64
	Tier        Tier
	Segments    []Segment
	Quarantined []QuarantinedRecord
	// OriginalRevision is the [Entry.Revision] of a final pack that was sealed. It is 0 if the entry has never left the metastore.
	OriginalRevision int64 `cbor:"-"`
	// Manifest is set exactly if Tier is TierManifest.
	Manifest *Manifest `cbor:"-"`
	// IngestedBytes is parallel to Segments in a pack that stores events for the first time, from cluster version 3 on, and is otherwise
	// nil. Only the sum over each stream has a meaning.
	IngestedBytes []int64 `cbor:",omitempty"`
	// Usage is set exactly if Tier is TierUsage.
	Usage *Usage `cbor:"-"`
	// Deletion is set exactly if Tier is TierDeletion.
	Deletion *Deletion `cbor:"-"`
}

// Segment describes a byte range of a pack that is one complete Parquet file of one tenant and table.
type Segment struct {
	Tenant tenant.Ref
	Table  tenant.Table
	// RewriteCount is the largest number of times that compaction has re-encoded any row. A writer leaves it 0.
	RewriteCount uint8
	// Checksum is the CRC32C of the byte range.
	Checksum uint32
	Offset   int64
	Size     int64
	// FooterSize is the number of bytes at the end of the range that a reader needs to open the file.
	FooterSize int64
	RowCount   int64
	// MinTime and MaxTime bound _time inclusively, in Unix nanoseconds.
	MinTime, MaxTime int64
	// OldestRevision and NewestRevision bound the revisions at which writers committed the rows. A writer leaves
	// them 0, and [Entry] sets them to the commit's revision. Retention uses NewestRevision.
	OldestRevision, NewestRevision int64
}

// Stream identifies one table of one tenant. It is comparable.
type Stream struct {
	Tenant tenant.Ref
	Table  tenant.Table
}

// Stream returns the tenant and table of the segment.
func (s *Segment) Stream() Stream {
	return Stream{Tenant: s.Tenant, Table: s.Table}
}

// Compare orders streams by tenant ID, incarnation and table.
func (s Stream) Compare(other Stream) int {
	if s.Tenant.ID != other.Tenant.ID {
		return strings.Compare(s.Tenant.ID, other.Tenant.ID)
	}
	return cmp.Or(cmp.Compare(s.Tenant.Incarnation, other.Tenant.Incarnation), s.Table.Compare(other.Table))
}

// String formats s as "ID@incarnation/table".
func (s Stream) String() string {
	return s.Tenant.String() + "/" + s.Table.String()
}

// QuarantinedRecord describes a byte range of a pack that holds, verbatim, a queue record that the writer could not
// process. It keeps its pack alive until a swap removes it.
type QuarantinedRecord struct {
	// Tenant is zero if the record's header could not be decoded.
	Tenant      tenant.Ref
	Partition   uint32
	QueueOffset uint64
	Offset      int64
	Size        int64
	// Checksum is the CRC32C of the byte range.
	Checksum uint32
	// Reason is the writer's error message.
	Reason string
}

// ReasonClaimDeferred is the Reason of a record that is claimed again when it is replayed. It is specified in docs/formats/claim.md.
const ReasonClaimDeferred = "an earlier copy is in an unavailable partition"

// IsClaimDeferred reports whether the record only waits for its claim: Reason is [ReasonClaimDeferred], or the record is released.
func (r *QuarantinedRecord) IsClaimDeferred() bool {
	return r.Reason == ReasonClaimDeferred || r.IsReleased()
}

// ItemCount returns the number of segments and quarantined records. Items are numbered from 0, segments first.
func (p *Pack) ItemCount() int {
	return len(p.Segments) + len(p.Quarantined)
}

// Validate returns an error if the pack is empty, or if a field is outside its range.
func (p *Pack) Validate() error {
	if _, err := ParseObjectLease(p.Object); err != nil {
		return err
	}
	if p.ItemCount() == 0 || p.Tier >= TierCount {
		return fmt.Errorf("pack %s has %d items and tier %d: expected at least 1 item and a tier below %d", p.Object, p.ItemCount(), p.Tier, TierCount)
	}
	isInside := func(offset, size int64) bool {
		return offset >= 0 && size >= 0 && offset <= p.Size && size <= p.Size-offset
	}
	for index := range p.Segments {
		s := &p.Segments[index]
		if !isInside(s.Offset, s.Size) || s.RowCount < 0 || s.MinTime > s.MaxTime ||
			s.FooterSize < 0 || s.OldestRevision < 0 || s.OldestRevision > s.NewestRevision {
			return fmt.Errorf("pack %s of %d bytes has the invalid segment %d: %+v", p.Object, p.Size, index, *s)
		}
	}
	for index, record := range p.Quarantined {
		if !isInside(record.Offset, record.Size) {
			return fmt.Errorf("pack %s of %d bytes has the invalid quarantined record %d: %+v", p.Object, p.Size, index, record)
		}
	}
	return cmp.Or(p.validateSealing(), p.validateUsage(), p.validateDeletion())
}

// NewObjectName returns a unique pack name that carries the uploader's lease. The random part comes first, which
// spreads requests over the object store's key ranges. Use a new name for every commit attempt with new contents.
func NewObjectName[Lease ~int64](lease Lease) string {
	return fmt.Sprintf("%s%016x-%016x", PackObjectPrefix, rand.Uint64(), uint64(lease))
}

// ErrForeignObject reports an object name that [NewObjectName] cannot have produced.
var ErrForeignObject = errors.New("not a pack object name")

// ParseObjectLease returns the ID of the lease in a name from [NewObjectName].
func ParseObjectLease(object string) (int64, error) {
	const digitCount = 16
	rest, hasPrefix := strings.CutPrefix(object, PackObjectPrefix)
	if hasPrefix && len(rest) == 2*digitCount+1 && rest[digitCount] == '-' {
		if lease, err := strconv.ParseUint(rest[digitCount+1:], 16, 64); err == nil {
			return int64(lease), nil
		}
	}
	return 0, fmt.Errorf("object %.100q: %w", object, ErrForeignObject)
}
