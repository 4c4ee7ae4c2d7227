// Package compactorclient holds the messages and the client of the compactor.
package compactorclient

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// StandaloneSize is the size from which an output segment gets an object of its own. Such a segment changes tier and
// expires without being copied.
const StandaloneSize = 4 << 20

// Job is a set of merges whose inputs are read together and replaced by one swap.
type Job struct {
	Packs  []objstore.Object
	Merges []Merge
	// IsReclaim is set if the job leaves no live segment in Packs. Its outputs may use the reserve of a full store.
	IsReclaim bool `cbor:",omitempty"`
	// PackRevisions has the revisions of the entries of Packs, if a merge has deletions.
	PackRevisions []int64 `cbor:",omitempty"`
}

// Merge replaces segments of one stream with one segment, or one for each day of a backfill, plus those of time outliers.
type Merge struct {
	Stream packmeta.Stream
	// Tier is the tier of the output.
	Tier packmeta.Tier
	// IsCopy is set if the only input is copied as bytes.
	IsCopy bool
	// IsRestore is set if the inputs are soft-deleted segments instead of live ones.
	IsRestore bool
	// IsOutputSoftDeleted, which requires IsRestore, keeps the output out of queries like its input.
	IsOutputSoftDeleted bool `cbor:"IsOutputHeld,omitempty"`
	// Weight is the tenant's share of a saturated compactor.
	Weight float64
	// ClusterBy lists the fields that the tenant has named as keys, if any.
	ClusterBy []string `cbor:",omitempty"`
	// Deletions has those of the stream. The outputs lack the rows that one of them hides, also with IsCopy.
	Deletions catalogclient.Deletions `cbor:",omitempty"`
	Inputs    []Input
}

// Input is a live segment. Apart from Pack and Item, its fields are those of [packmeta.Segment].
type Input struct {
	_ struct{} `cbor:",toarray"` // A job has up to 100,000 inputs; field names would triple its size.
	// Pack is an index into Job.Packs.
	Pack int
	// Item is the segment's index in its pack.
	Item                           int
	Offset, Size, FooterSize       int64
	RowCount                       int64
	MinTime, MaxTime               int64
	OldestRevision, NewestRevision int64
	Checksum                       uint32
	RewriteCount                   uint8
}

// NewInput returns the input for the segment with index item in the job's pack with index pack.
func NewInput(pack, item int, s *packmeta.Segment) Input {
	return Input{
		Pack: pack, Item: item, Offset: s.Offset, Size: s.Size, FooterSize: s.FooterSize, RowCount: s.RowCount,
		MinTime: s.MinTime, MaxTime: s.MaxTime, OldestRevision: s.OldestRevision, NewestRevision: s.NewestRevision,
		Checksum: s.Checksum, RewriteCount: s.RewriteCount,
	}
}

// DescribeOutput returns the segment that holds all rows of inputs, as if their bytes were concatenated. That is exact
// for a copy. Otherwise the caller overwrites what the encoder reports.
func DescribeOutput(stream packmeta.Stream, inputs []Input, isCopy bool) packmeta.Segment {
	first := inputs[0]
	output := packmeta.Segment{
		Tenant: stream.Tenant, Table: stream.Table, FooterSize: first.FooterSize, Checksum: first.Checksum,
		MinTime: first.MinTime, MaxTime: first.MaxTime, OldestRevision: first.OldestRevision,
	}
	for _, input := range inputs {
		output.Size += input.Size
		output.RowCount += input.RowCount
		output.MinTime, output.MaxTime = min(output.MinTime, input.MinTime), max(output.MaxTime, input.MaxTime)
		output.OldestRevision = min(output.OldestRevision, input.OldestRevision)
		output.NewestRevision = max(output.NewestRevision, input.NewestRevision)
		output.RewriteCount = max(output.RewriteCount, input.RewriteCount)
	}
	if !isCopy {
		output.RewriteCount++
	}
	return output
}

// InputSize returns the total size of the merge's inputs in bytes.
func (m *Merge) InputSize() (size int64) {
	for index := range m.Inputs {
		size += m.Inputs[index].Size
	}
	return size
}

// InputSize returns the total size of the job's inputs in bytes.
func (j *Job) InputSize() (size int64) {
	for index := range j.Merges {
		size += j.Merges[index].InputSize()
	}
	return size
}

// ListCoveringDeletions returns the deletions of merge that apply to input.
func (j *Job) ListCoveringDeletions(merge *Merge, input *Input) catalogclient.Deletions {
	if len(merge.Deletions) == 0 {
		return nil
	}
	return merge.Deletions.SelectCovering(j.PackRevisions[input.Pack], input.MinTime, input.MaxTime)
}

// ListDeletingTenants returns the tenants for which the job evaluates the condition of a deletion, whose time its bytes do not bound.
func (j *Job) ListDeletingTenants() (owners []tenant.Ref) {
	for index := range j.Merges {
		merge := &j.Merges[index]
		isCovered := func(input Input) bool { return len(j.ListCoveringDeletions(merge, &input)) > 0 }
		if len(merge.Deletions) > 0 && !slices.Contains(owners, merge.Stream.Tenant) && slices.ContainsFunc(merge.Inputs, isCovered) {
			owners = append(owners, merge.Stream.Tenant)
		}
	}
	return owners
}

// Result is the outcome of a job: Packs hold the rows of every input except those in Skipped.
type Result struct {
	Packs   []*packmeta.Pack
	Skipped []SkippedInput
	// ErasedRowCounts has, by the index of a merge, the rows that its deletions have dropped.
	ErasedRowCounts map[int]int64 `cbor:",omitempty"`
}

// SkippedInput is an input with no intact copy.
type SkippedInput struct {
	Object string
	// Item is the segment's index in its pack.
	Item   int
	Reason string
}
