// Package queue is the client API of the durable, partitioned log between gateways and writers.
//
// A partition is a sequence of records with contiguous offsets from 0, replicated on three nodes.
// Package server runs a node, package client implements [Client] over the network, and
// package queuetest implements it in memory.
package queue

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	// Role is the role under which queue nodes register.
	Role = "queue"
	// MaxPayloadBytes is the size limit of one record.
	MaxPayloadBytes = 96 << 20
	// MaxSealPayloadBytes is the size limit of the payload of a seal.
	MaxSealPayloadBytes = 1 << 10
)

// Client is the interface of the queue. Implementations are safe for concurrent use.
//
// Append makes one attempt, so that its caller can fail over to another partition. The other calls
// are idempotent: they retry through leader changes until ctx ends.
type Client interface {
	// Append adds one record and returns after a majority of replicas has fsynced it. Bandwidth is
	// shared fairly by tenant. payload is not retained. After an error that matches
	// ErrOutcomeUnknown the record may be in the log; after any other error it is not.
	Append(ctx context.Context, partition uint32, tenant string, payload []byte) (AppendResult, error)
	// AppendPointer is Append for a small record that stands for data outside the queue. It returns ErrPointerRefused unless
	// the partition's floor is from 1 to reference.PayloadEpoch, and its leader has budget for the referenced bytes.
	AppendPointer(ctx context.Context, partition uint32, tenant string, payload []byte, reference Reference) (AppendResult, error)
	// RaiseFloor makes the partition's floor at least floor. No pointer of a lower epoch follows the returned End.
	RaiseFloor(ctx context.Context, partition uint32, floor uint64) (Status, error)
	// Read returns the committed records that follow request.From, with a verified checksum chain.
	Read(ctx context.Context, request ReadRequest) (ReadResult, error)
	// Trim discards the records before position. A position at or before the trim position is a no-op.
	Trim(ctx context.Context, partition uint32, position Position) error
	// Seal refuses all later appends and returns the final status. The seal occupies no offset.
	// Readers receive the payload of the first seal, which may be empty.
	Seal(ctx context.Context, partition uint32, payload []byte) (Status, error)
	// Delete discards a sealed partition and leaves a tombstone on its members. Call it before the
	// partition is removed from the topology. Deleting a deleted partition succeeds.
	Delete(ctx context.Context, partition uint32) error
	// Status is linearizable: its End covers every append acknowledged before the call.
	Status(ctx context.Context, partition uint32) (Status, error)
	// GetBacklog is Status with more detail. It returns ErrDiverged if committed is neither in the partition nor trimmed.
	GetBacklog(ctx context.Context, partition uint32, committed Position) (Backlog, error)
	// FlushPartition is GetBacklog after every append that the leader has received is committed or refused. So its End also covers
	// each earlier append with an unknown outcome, unless that one never commits. It writes nothing.
	FlushPartition(ctx context.Context, partition uint32, committed Position) (Backlog, error)
	// GetLeader returns the node to which the next Append would be sent. It performs no I/O.
	GetLeader(partition uint32) Leader
}

// CheckPosition returns ErrDiverged if the partition does not continue position, and ErrTrimmed if it is trimmed past it.
func CheckPosition(ctx context.Context, client Client, partition uint32, position Position) error {
	_, err := client.Read(ctx, ReadRequest{Partition: partition, From: position, MaxBytes: 1, MaxWait: time.Millisecond})
	return err
}

// Position identifies a prefix of a partition. The zero value is the start of every partition.
type Position struct {
	// Offset is the number of records in the prefix, and so the offset of the next record.
	Offset uint64
	// Checksum is chained over every record in the prefix.
	Checksum uint64
}

// MixLogGeneration precedes each Advance, with the [ReadResult.LogGeneration] of the record. The payload's checksum alone cannot tell two
// histories apart: the CRC-32C of data that ends with its own CRC-32C is a constant. Generation 0 changes nothing.
func (p Position) MixLogGeneration(logGeneration uint64) Position {
	return Position{Offset: p.Offset, Checksum: p.Checksum ^ logGeneration}
}

// Advance returns the position after a record with this payload.
func (p Position) Advance(payload []byte) Position {
	return p.AdvanceByChecksum(len(payload), crc32c.Checksum(payload))
}

// AdvanceByChecksum is Advance for a caller that already has the payload's CRC-32C.
func (p Position) AdvanceByChecksum(payloadSize int, payloadChecksum uint32) Position {
	var input [24]byte
	binary.LittleEndian.PutUint64(input[0:], p.Offset)
	binary.LittleEndian.PutUint64(input[8:], p.Checksum)
	binary.LittleEndian.PutUint32(input[16:], uint32(payloadSize))
	binary.LittleEndian.PutUint32(input[20:], payloadChecksum)
	return Position{Offset: p.Offset + 1, Checksum: xxh3.Hash(input[:])}
}

// Reference describes the data that a pointer stands for. It is zero for any other record.
type Reference struct {
	// PayloadEpoch is positive.
	PayloadEpoch uint64
	// Bytes counts toward backlogs and ReadRequest.MaxBytes as if it were part of the payload.
	Bytes uint32
}

// AppendResult describes an acknowledged append.
type AppendResult struct {
	// Offset is the offset of the record.
	Offset uint64
	// TrimmedOffset is the number of the partition's trimmed records.
	TrimmedOffset uint64
	// BacklogBytes is the payload size of the partition's untrimmed records.
	BacklogBytes int64
	// NodeBytes is the size of the leader's WAL, which all of its partitions of this class share, and of what their pointers reference.
	NodeBytes int64
}

// ReadRequest selects the records that Read returns.
type ReadRequest struct {
	Partition uint32
	// From is the position after the last record that the caller has consumed.
	From Position
	// MaxBytes is a soft limit: the first record is returned whatever its size. 0 means 4 MiB.
	MaxBytes int
	// MinWait delays the reply until this long after the request, unless MaxBytes are available
	// or the partition is sealed. It trades latency for fewer, larger replies.
	MinWait time.Duration
	// MaxWait is how long to wait for a first record before an empty result is returned.
	// 0 waits until ctx ends.
	MaxWait time.Duration
	// Allocate, if set, supplies the memory of the payloads, so that a caller can reuse it. Only its last result is in use.
	Allocate func(size int) []byte
}

// AllocatePayloads returns size bytes of unspecified content for the payloads of the result.
func (r *ReadRequest) AllocatePayloads(size int) []byte {
	if r.Allocate == nil {
		return make([]byte, size)
	}
	return r.Allocate(size)
}

// Record is one committed record.
type Record struct {
	Offset uint64
	// Payload belongs to the caller. The payloads of one ReadResult share an allocation.
	Payload []byte
	// Next is the position after this record.
	Next Position
	// IsResolved is set by a client that has replaced a pointer of the bulk path by the record that it names.
	IsResolved bool
}

// Status is the committed state of a partition.
type Status struct {
	// Trimmed is the position before the first retained record.
	Trimmed Position
	// End is the position after the last committed record.
	End Position
	// BacklogBytes is the payload size of the records between Trimmed and End.
	BacklogBytes int64
	// Sealed reports that End is final.
	Sealed bool
	// SealPayload is the argument of the first Seal call.
	SealPayload []byte
}

// ReadResult is the reply to a Read.
type ReadResult struct {
	Records []Record
	// Next is the From of the following request.
	Next Position
	// LogGeneration is shared by all Records, and LogGenerationEnd follows its last record so far. A partition starts a generation with
	// a random number whenever a majority of its members has restarted. So the records that it accepts after a rollback of their
	// disks differ in generation from those that had the same offsets before.
	LogGeneration    uint64
	LogGenerationEnd Position
	// Status is the state of the replica that answered. It is not linearizable.
	Status Status
}

// IsSealReached reports that the partition is sealed and that no record follows Next.
func (r ReadResult) IsSealReached() bool {
	return r.Status.Sealed && r.Next.Offset == r.Status.End.Offset
}

// Leader is a client's belief about which node leads a partition.
type Leader struct {
	// Name is empty for a partition that is not in the topology.
	Name string
	// Responsive is false while the node is unreachable or late with its replies, and for a short
	// time after the partition was found without a leader.
	Responsive bool
	// Delay estimates how long the node takes to answer this client's appends. It falls to 0 while it gets none.
	Delay time.Duration
	// IsCutOff is true while this client can reach neither the partition's leader nor most of its members. An election or a slow disk does not set it.
	IsCutOff bool
}
