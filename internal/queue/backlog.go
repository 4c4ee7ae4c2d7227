package queue

import "github.com/zeebo/xxh3"

// HashTenant returns the number by which queue nodes know the tenant of an append.
func HashTenant(tenant string) uint64 { return xxh3.HashString(tenant) }

// Backlog describes the untrimmed records of a partition at one linearizable point.
type Backlog struct {
	Status
	Tail
	// UsedPercent is the part of its budget that the leader's WAL takes. It is at least 100 if appends to a data partition get
	// ErrFull, and for a claims partition if and only if the WALs of two members have reached their budget or the end of the disk.
	// Unless it is full, a claims WAL counts the sparse log files from before its last start only by their retained bytes.
	UsedPercent int64
	// BudgetBytes is the budget of the leader's WAL.
	BudgetBytes int64
}

// Tail describes the last records of a partition. The zero value is always true: any record may belong to any tenant, and may
// have been read.
type Tail struct {
	// TenantEnds has the tenant of every untrimmed record among the last AttributedCount.
	TenantEnds      []TenantEnd
	AttributedCount uint64
	// No read has returned any of the last UnreadCount records.
	UnreadCount uint64
}

// TenantEnd is the offset after a tenant's last record.
type TenantEnd struct {
	TenantHash, Offset uint64
}
