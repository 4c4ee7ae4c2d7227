package wire

import (
	"bytes"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
)

// MaxFragmentBytes bounds the payload of a request, and so of a Raft entry and a WAL record.
// A larger record travels as several fragments, between which other records are interleaved.
const MaxFragmentBytes = 256 << 10

// Stream is a kind of connection to a queue node.
type Stream string

const (
	// StreamRequests multiplexes every operation except reads.
	StreamRequests Stream = "requests"
	// StreamReads carries one read at a time. The payloads follow each Reply unframed.
	StreamReads Stream = "reads"
	// StreamPeer carries messages from one node to another.
	StreamPeer Stream = "peer"
	// StreamRelay forwards one of a client's streams to another node. See RelayRequest.
	StreamRelay Stream = "relay"
)

// FormatStreamName returns the RPC name of a stream. Classes share no connection.
func FormatStreamName(class queue.Class, stream Stream) string {
	return fmt.Sprintf("queue/v1/%s/%s", class, stream)
}

// Operation selects what a Request does.
type Operation uint8

// The operations of a Request.
const (
	// OperationPing is answered by the connection, whatever the partition.
	OperationPing Operation = iota
	// OperationProbe succeeds on a leader that would accept an append.
	OperationProbe
	// OperationAppend carries a whole record, or the last fragment of one.
	OperationAppend
	// OperationFragment carries any other fragment.
	OperationFragment
	OperationTrim
	OperationSeal
	OperationDelete
	OperationStatus
	OperationRead
	// OperationRaiseFloor has the floor in Reference.PayloadEpoch.
	OperationRaiseFloor
	// OperationFlush is OperationStatus after the leader has applied every entry that its log had at the request.
	OperationFlush
)

// Request is a frame from a client.
type Request struct {
	ID        uint64
	Operation Operation
	Partition uint32
	// Tenant is a hash of the tenant that is charged for the payload.
	Tenant    uint64
	Reference queue.Reference
	// UploadID is shared by the fragments of one record, and is 0 for a whole record.
	UploadID uint64
	// UploadOffset is the size of the preceding fragments.
	UploadOffset uint32
	// Position is where a read starts or a trim ends.
	Position queue.Position
	MaxBytes uint32
	// MinWait and MaxWait are those of a read.
	MinWait, MaxWait time.Duration
	Checksum         uint32
	Payload          []byte
}

// IsWholeRecord reports whether the request appends a record that has no fragments.
func (r *Request) IsWholeRecord() bool { return r.Operation == OperationAppend && r.UploadID == 0 }

// AppendFrame appends the encoded request.
func (r *Request) AppendFrame(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer)
	buffer = AppendUints(buffer, r.ID, uint64(r.Operation), uint64(r.Partition), r.Tenant, r.UploadID, uint64(r.UploadOffset),
		r.Position.Offset, r.Position.Checksum, uint64(r.MaxBytes), uint64(r.MinWait), uint64(r.MaxWait), uint64(r.Checksum),
		r.Reference.PayloadEpoch, uint64(r.Reference.Bytes))
	return EndFrame(AppendBytes(buffer, r.Payload), start)
}

// DecodeRequest decodes a frame body and verifies the payload, which aliases body.
func DecodeRequest(body []byte) (Request, error) {
	d := NewDecoder(body)
	r := Request{
		ID: d.ReadUint(), Operation: Operation(d.ReadUint()), Partition: d.ReadUint32(), Tenant: d.ReadUint(),
		UploadID: d.ReadUint(), UploadOffset: d.ReadUint32(), Position: d.ReadPosition(), MaxBytes: d.ReadUint32(),
		MinWait: time.Duration(d.ReadUint()), MaxWait: time.Duration(d.ReadUint()), Checksum: d.ReadUint32(),
		Reference: queue.Reference{PayloadEpoch: d.ReadUint(), Bytes: d.ReadUint32()}, Payload: d.ReadBytes(),
	}
	if actual := crc32c.Checksum(r.Payload); actual != r.Checksum {
		return Request{}, fmt.Errorf("%w: payload checksum is %08x, expected %08x", ErrMalformed, actual, r.Checksum)
	}
	return r, d.Finish()
}

// Code is the outcome of a Request.
type Code uint8

// The codes of a Reply. Except after CodeOK and CodeOutcomeUnknown, the request had no effect.
const (
	CodeOK Code = iota
	CodeOutcomeUnknown
	// CodeUnavailable means that this node cannot serve the partition now. Reply.Leader may name one that can.
	CodeUnavailable
	CodeOverloaded
	CodeFull
	CodeSealed
	CodeNotSealed
	CodeDeleted
	CodeTooLarge
	CodeTrimmed
	CodeDiverged
	// CodePastEnd means that the position is past this replica's end. A deposed leader says so
	// too, so only a linearizable status can prove divergence.
	CodePastEnd
	CodePointerRefused
)

var errorsByCode = [...]error{
	CodeOK:             nil,
	CodeOutcomeUnknown: queue.ErrOutcomeUnknown,
	CodeUnavailable:    queue.ErrUnavailable,
	CodeOverloaded:     queue.ErrOverloaded,
	CodeFull:           queue.ErrFull,
	CodeSealed:         queue.ErrSealed,
	CodeNotSealed:      queue.ErrNotSealed,
	CodeDeleted:        queue.ErrDeleted,
	CodeTooLarge:       queue.ErrTooLarge,
	CodeTrimmed:        queue.ErrTrimmed,
	CodeDiverged:       queue.ErrDiverged,
	CodePastEnd:        queue.ErrUnavailable,
	CodePointerRefused: queue.ErrPointerRefused,
}

// ToError returns the queue package's error for the code, or nil for CodeOK.
func (c Code) ToError() error {
	if int(c) >= len(errorsByCode) {
		return queue.ErrOutcomeUnknown
	}
	return errorsByCode[c]
}

// Reply is a frame from a server.
type Reply struct {
	ID   uint64
	Code Code
	// Leader is 1 plus the index of the leader in the partition's members, or 0 if it is unknown.
	Leader uint8
	// Status is the state just after the request took effect.
	Status queue.Status
	// NodeBytes is that of a queue.AppendResult.
	NodeBytes int64
	// Next is the position after the records of a read.
	Next queue.Position
	// LogGeneration and LogGenerationEnd are those of a queue.ReadResult.
	LogGeneration    uint64
	LogGenerationEnd queue.Position
	// RecordSizes lists the payloads that follow the reply to a read.
	RecordSizes []uint32
	// Tail, UsedPercent and BudgetBytes are set in the reply to OperationStatus and OperationFlush.
	Tail        queue.Tail
	UsedPercent int64
	BudgetBytes int64
}

// AppendFrame appends the encoded reply.
func (r *Reply) AppendFrame(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer)
	s := &r.Status
	buffer = AppendUints(buffer, r.ID, uint64(r.Code), uint64(r.Leader), s.Trimmed.Offset, s.Trimmed.Checksum,
		s.End.Offset, s.End.Checksum, uint64(s.BacklogBytes), EncodeBool(s.Sealed))
	buffer = AppendBytes(buffer, s.SealPayload)
	buffer = AppendUints(buffer, uint64(r.NodeBytes), r.Next.Offset, r.Next.Checksum,
		r.LogGeneration, r.LogGenerationEnd.Offset, r.LogGenerationEnd.Checksum, uint64(len(r.RecordSizes)))
	for _, size := range r.RecordSizes {
		buffer = AppendUints(buffer, uint64(size))
	}
	buffer = AppendUints(buffer, uint64(r.UsedPercent), uint64(r.BudgetBytes), r.Tail.AttributedCount, r.Tail.UnreadCount, uint64(len(r.Tail.TenantEnds)))
	for _, end := range r.Tail.TenantEnds {
		buffer = AppendUints(buffer, end.TenantHash, end.Offset)
	}
	return EndFrame(buffer, start)
}

// DecodeReply decodes a frame body. The result does not alias it.
func DecodeReply(body []byte) (Reply, error) {
	d := NewDecoder(body)
	r := Reply{
		ID: d.ReadUint(), Code: Code(d.ReadUint()), Leader: uint8(d.ReadUint()),
		Status: queue.Status{Trimmed: d.ReadPosition(), End: d.ReadPosition(), BacklogBytes: int64(d.ReadUint()), Sealed: d.ReadBool()},
	}
	if sealPayload := d.ReadBytes(); len(sealPayload) > 0 {
		r.Status.SealPayload = bytes.Clone(sealPayload)
	}
	r.NodeBytes = int64(d.ReadUint())
	r.Next, r.LogGeneration, r.LogGenerationEnd = d.ReadPosition(), d.ReadUint(), d.ReadPosition()
	for range d.ReadCount() {
		r.RecordSizes = append(r.RecordSizes, d.ReadUint32())
	}
	r.UsedPercent, r.BudgetBytes = int64(d.ReadUint()), int64(d.ReadUint())
	r.Tail = queue.Tail{AttributedCount: d.ReadUint(), UnreadCount: d.ReadUint()}
	for range d.ReadCount() {
		r.Tail.TenantEnds = append(r.Tail.TenantEnds, queue.TenantEnd{TenantHash: d.ReadUint(), Offset: d.ReadUint()})
	}
	return r, d.Finish()
}
