// Package tenant defines tenants, their limits, their tables and their API keys. It imports no other Zorvane package.
package tenant

import (
	"fmt"
	"strconv"
)

// MaxIDLength is the maximum length of a tenant ID in bytes.
const MaxIDLength = 63

// Tenant is one customer account.
//
// Invariant: an incarnation is never reused, by this ID or any other. A tenant that is deleted and created again has a
// greater incarnation, so the data, keys and claims of the earlier one never apply to it.
type Tenant struct {
	ID          string `json:"id"`
	Incarnation uint64 `json:"incarnation"`
	// Nonce is random, because incarnations repeat between clusters. It is empty in tenants that early versions created.
	Nonce  string `json:"nonce,omitempty"`
	Limits Limits `json:"limits"`
	// IsSuspended refuses the ingest and the queries of the tenant. No update of its limits changes it.
	IsSuspended bool `json:"suspended,omitempty"`
	// RulesDigest identifies the tenant's drop and redact rules. It is empty if there are none.
	RulesDigest string `json:"rules_digest,omitempty"`
	// DeletionSnapshot is the first snapshot that hides the events of the tenant's last deletion, or 0. No query may read an older one.
	DeletionSnapshot int64 `json:"deletion_snapshot,omitempty"`
	// MaxDeletedTime is at least the _time of every deleted event, and LastDeletionTime is when the last deletion was requested, or the
	// latest _time of a quarantined request that has lost events to one. Both are Unix nanoseconds.
	MaxDeletedTime   int64 `json:"max_deleted_time,omitempty"`
	LastDeletionTime int64 `json:"last_deletion_time,omitempty"`
	// RetentionHistory is that of Limits.Retention.
	RetentionHistory
	// TableRetentions has the histories of Limits.Tables that are not empty.
	TableRetentions map[Table]RetentionHistory `json:"table_retentions,omitempty"`
}

// Ref identifies one incarnation of a tenant. It is comparable. The zero value identifies no tenant.
type Ref struct {
	ID          string `json:"id"`
	Incarnation uint64 `json:"incarnation"`
}

// Ref returns the reference to this incarnation of the tenant.
func (t Tenant) Ref() Ref {
	return Ref{ID: t.ID, Incarnation: t.Incarnation}
}

// IsZero reports whether r identifies no tenant.
func (r Ref) IsZero() bool {
	return r == Ref{}
}

// String formats r as "ID@incarnation".
func (r Ref) String() string {
	return r.ID + "@" + strconv.FormatUint(r.Incarnation, 10)
}

// ValidateID returns an error unless id matches [a-z0-9][a-z0-9_-]{0,62}.
func ValidateID(id string) error {
	isValid := len(id) > 0 && len(id) <= MaxIDLength
	for index := 0; isValid && index < len(id); index++ {
		c := id[index]
		isValid = 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || index > 0 && (c == '_' || c == '-')
	}
	if !isValid {
		return fmt.Errorf("tenant ID %.100q does not match [a-z0-9][a-z0-9_-]{0,62}", id)
	}
	return nil
}
