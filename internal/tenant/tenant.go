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
	// EarlierRetention is zero unless an update that omitted the retention has shortened it. It stays in force for the
	// events that were committed before that update.
	EarlierRetention EarlierRetention `json:"earlier_retention,omitzero"`
	// ReplacedRetention is the longest retention that an update has lowered, and the snapshot of the last such update. For a
	// grace period after it, the events that only the lower one expires can be brought back.
	ReplacedRetention EarlierRetention `json:"replaced_retention,omitzero"`
}

// EarlierRetention is a longer retention that the tenant had up to UntilSnapshot.
type EarlierRetention struct {
	Retention     Duration `json:"retention"`
	UntilSnapshot int64    `json:"until_snapshot"`
}

// GetRetention returns the retention of the events that were committed at snapshot.
func (t *Tenant) GetRetention(snapshot int64) Duration {
	if snapshot <= t.EarlierRetention.UntilSnapshot {
		return max(t.Limits.Retention, t.EarlierRetention.Retention)
	}
	return t.Limits.Retention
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

// MaxRetention is the longest valid retention.
const MaxRetention = maxDuration
