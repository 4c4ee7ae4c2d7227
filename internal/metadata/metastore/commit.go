package metastore

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// MaxCommitAdvances is the maximum number of partitions in one commit.
const MaxCommitAdvances = metaapi.MaxTransactionOperations/2 - 8

// Advance moves the committed position of one partition.
type Advance struct {
	Partition uint32
	// OwnerEpoch is the partition's epoch when it was assigned to this writer.
	OwnerEpoch     uint64
	Previous, Next clusterview.Position
	// LogGeneration is that of the records: see queue.ReadResult. It is stored unless IsLogGenerationStored says that an earlier commit has.
	LogGeneration         uint64
	IsLogGenerationStored bool
}

// Commit is a writer's transaction: a pack, and the queue ranges whose records it covers.
type Commit struct {
	// Lease is the lease in the pack's object name. It is ignored without a pack.
	Lease *UploadLease
	// Pack is nil if the ranges produced no rows, for example because all were duplicates.
	Pack     *packmeta.Pack
	Advances []Advance
	// ClaimRevision, unless it is 0, precedes the claims of the records. A later loss rejects the commit: a retry may have won a lost claim
	// since, and found no stored copy.
	ClaimRevision int64
}

// RejectedCommitError reports a commit that was not applied and never will be. It wraps ErrFenced if
// FencedPartitions is not empty, and ErrConflict otherwise.
type RejectedCommitError struct {
	// FencedPartitions lists the partitions that have another epoch or were deleted.
	FencedPartitions []uint32
	// Positions holds the committed position of each other partition of the commit, from which the writer resumes.
	Positions map[uint32]clusterview.Position
}

// Error implements error.
func (e *RejectedCommitError) Error() string {
	if len(e.FencedPartitions) > 0 {
		return fmt.Sprintf("commit rejected: partitions %v have another owner", e.FencedPartitions)
	}
	return fmt.Sprintf("commit rejected: the committed positions %v differ from the previous positions", e.Positions)
}

// Unwrap returns ErrFenced or ErrConflict.
func (e *RejectedCommitError) Unwrap() error {
	if len(e.FencedPartitions) > 0 {
		return metaapi.ErrFenced
	}
	return metaapi.ErrConflict
}

// CommitPack adds the pack's entry and advances every position in one transaction, which compares each partition's
// epoch and previous position, and that the upload lease exists. It returns a revision at which the commit is visible.
//
// Positions only grow within an epoch, so of all transactions that start from one position, however delayed or repeated, at most one
// is applied. The call is therefore idempotent: it succeeds if every partition is at its Next position in its OwnerEpoch.
//
//   - ErrUnavailable: the outcome is unknown. Repeat the call, or start again from [PartitionStore.GetPositions].
//   - *[RejectedCommitError]: start again from its positions. An earlier attempt may have been applied before the
//     partitions changed owner, so do not delete the object.
//   - ErrLossSinceClaims: start again from the committed positions.
//   - ErrLeaseExpired: upload the pack again under a new lease and name.
//   - ErrFull: repeat the call later.
func (c PartitionStore) CommitPack(ctx context.Context, commit Commit) (int64, error) {
	if err := commit.validate(); err != nil {
		return 0, metaapi.NewInvalidError("invalid_commit", err)
	}
	comparisons, writes, reads := commit.buildTransaction()
	if commit.Pack != nil {
		puts, err := schema.BuildPackPuts(commit.Pack)
		if err != nil {
			return 0, metaapi.NewInvalidError("invalid_commit", err)
		}
		writes = append(writes, puts...)
	}
	for {
		if err := failpoint.Hit("metastore/before-commit"); err != nil {
			return 0, fmt.Errorf("%w: %w", metaapi.ErrUnavailable, err)
		}
		response, err := c.etcd.RunTransaction(ctx, comparisons, writes, nil)
		if err != nil {
			return 0, err
		}
		if err := failpoint.Hit("metastore/after-commit"); err != nil {
			return 0, fmt.Errorf("%w: %w", metaapi.ErrUnavailable, err)
		}
		if response.Succeeded {
			return response.Header.Revision, nil
		}
		// The diagnosis is a separate read, which keeps it out of the Raft log of every successful commit.
		if response, err = c.etcd.RunTransaction(ctx, nil, reads, nil); err != nil {
			return 0, err
		}
		if err := commit.diagnoseFailure(response); !errors.Is(err, errCommitPossible) {
			return response.Header.Revision, err
		}
	}
}

// ErrLossSinceClaims rejects a commit whose ClaimRevision precedes a [clusterview.Loss].
var ErrLossSinceClaims = errors.New("a loss of records was recorded after the claims of the commit")

// errCommitPossible means that the cause of a failed comparison has passed: the store is no longer full.
var errCommitPossible = errors.New("every comparison holds")

func (c *Commit) validate() error {
	if len(c.Advances) == 0 || len(c.Advances) > MaxCommitAdvances {
		return fmt.Errorf("commit has %d advances: expected 1 to %d", len(c.Advances), MaxCommitAdvances)
	}
	for _, advance := range c.Advances {
		if advance.Next.Offset <= advance.Previous.Offset {
			return fmt.Errorf("commit moves partition %d from offset %d to %d: expected an increase", advance.Partition, advance.Previous.Offset, advance.Next.Offset)
		}
	}
	if c.Pack == nil {
		return nil
	}
	if leaseID, err := packmeta.ParseObjectLease(c.Pack.Object); err == nil && (c.Lease == nil || c.Lease.ID != leaseID) {
		return fmt.Errorf("object %s carries lease %d, which is not the commit's lease", c.Pack.Object, leaseID)
	}
	return nil
}

// buildTransaction omits the pack's entry. It also returns the reads for diagnoseFailure: the epoch and position of each advance and then, with a
// pack, the lease and the full flag, and last the losses.
func (c *Commit) buildTransaction() (comparisons []clientv3.Cmp, writes, reads []clientv3.Op) {
	for _, advance := range c.Advances {
		ownerEpochKey, positionKey := schema.FormatPartitionKey(schema.OwnerEpochPrefix, advance.Partition), schema.FormatPartitionKey(schema.PositionPrefix, advance.Partition)
		if !failpoint.IsSet("disable/fencing") {
			comparisons = append(comparisons, clientv3.Compare(clientv3.Value(ownerEpochKey), "=", schema.EncodeValue(advance.OwnerEpoch)))
		}
		if !failpoint.IsSet("disable/offset-comparison") {
			comparisons = append(comparisons, clientv3.Compare(clientv3.Value(positionKey), "=", schema.EncodePosition(advance.Previous)))
		}
		writes = append(writes, clientv3.OpPut(positionKey, schema.EncodePosition(advance.Next)))
		if !advance.IsLogGenerationStored {
			writes = append(writes, clientv3.OpPut(formatLogGenerationKey(advance.Partition, advance.LogGeneration), schema.EncodeBytes(nil)))
		}
		reads = append(reads, clientv3.OpGet(ownerEpochKey), clientv3.OpGet(positionKey))
	}
	if c.Pack != nil {
		if !failpoint.IsSet("disable/fencing") {
			comparisons = append(comparisons, c.Lease.buildComparison())
		}
		comparisons = append(comparisons, clientv3.Compare(clientv3.CreateRevision(schema.FullKey), "=", 0))
		reads = append(reads, clientv3.OpGet(formatUploadFenceKey(c.Lease.ID)), clientv3.OpGet(schema.FullKey))
	}
	if c.ClaimRevision > 0 {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(schema.LossesKey), "<", c.ClaimRevision+1))
	}
	return comparisons, writes, append(reads, clientv3.OpGet(schema.LossesKey))
}

// diagnoseFailure explains a failed comparison from the reads of buildTransaction. It returns nil if the ranges are
// already committed.
func (c *Commit) diagnoseFailure(response *clientv3.TxnResponse) error {
	rejection := &RejectedCommitError{Positions: make(map[uint32]clusterview.Position, len(c.Advances))}
	var pendingCount, appliedCount int
	for index, advance := range c.Advances {
		storedOwnerEpoch, storedPosition := etcdclient.GetFirstResult(response, 2*index), etcdclient.GetFirstResult(response, 2*index+1)
		if storedPosition == nil || string(storedOwnerEpoch.GetValue()) != schema.EncodeValue(advance.OwnerEpoch) {
			rejection.FencedPartitions = append(rejection.FencedPartitions, advance.Partition)
			continue
		}
		position, err := schema.DecodePosition(storedPosition)
		if err != nil {
			return err
		}
		rejection.Positions[advance.Partition] = position
		switch position {
		case advance.Previous:
			pendingCount++
		case advance.Next:
			appliedCount++
		}
	}
	var leaseError error
	if c.Pack != nil {
		leaseError = c.Lease.checkExists(etcdclient.GetFirstResult(response, 2*len(c.Advances)))
	}
	switch {
	case appliedCount == len(c.Advances):
		return nil
	case pendingCount < len(c.Advances):
		return rejection
	case leaseError != nil:
		return leaseError
	case c.ClaimRevision > 0 && etcdclient.GetFirstResult(response, len(response.Responses)-1).GetModRevision() > c.ClaimRevision:
		return ErrLossSinceClaims
	case c.Pack != nil && etcdclient.GetFirstResult(response, 2*len(c.Advances)+1) != nil:
		return metaapi.ErrFull
	}
	return errCommitPossible
}
