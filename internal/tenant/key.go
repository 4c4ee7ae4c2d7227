package tenant

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Scope is a permission of an API key.
type Scope string

// The scopes that a key can have.
const (
	ScopeIngest Scope = "ingest"
	// ScopeRead allows queries and reading dashboards, and changes nothing.
	ScopeRead Scope = "read"
	// ScopeQuery includes ScopeRead, and also allows saving and deleting dashboards.
	ScopeQuery Scope = "query"
	// ScopeAdmin allows the tenant's own administration, such as its keys and deletions. It includes no other scope.
	ScopeAdmin Scope = "admin"
)

const (
	// SecretPrefix starts every key secret, so that secret scanners can recognize one.
	SecretPrefix = "zv_"
	// keyIDByteCount is the length of the hash prefix that forms a key's ID.
	keyIDByteCount = 8
)

// KeyHash is the SHA-256 hash of a key secret. A secret has 130 random bits, so the hash needs no salt or stretching.
type KeyHash [sha256.Size]byte

// Key is the stored form of an API key. The secret itself is never stored.
type Key struct {
	// ID is the public identifier used to list and revoke the key.
	ID     string  `json:"id"`
	Tenant Ref     `json:"tenant"`
	Hash   KeyHash `json:"hash"`
	Scopes []Scope `json:"scopes"`
	KeyOptions
}

const maxKeyNameBytes = 200

// KeyOptions are the optional properties of a key.
type KeyOptions struct {
	Name string `json:"name,omitempty"`
	// ExpiresAt, unless zero, is the time from which each gateway refuses the key, by its own clock.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Tables is nil unless the key may use only these tables.
	Tables TableSet `json:"tables,omitzero"`
}

// Validate returns an error if a key cannot be created at now with these options.
func (o KeyOptions) Validate(now time.Time) error {
	switch {
	case len(o.Name) > maxKeyNameBytes:
		return fmt.Errorf("name has %d bytes: the limit is %d", len(o.Name), maxKeyNameBytes)
	case !o.ExpiresAt.IsZero() && !o.ExpiresAt.After(now):
		return fmt.Errorf("expires_at is %s: expected a time in the future", o.ExpiresAt.Format(time.RFC3339))
	case o.Tables != nil && len(o.Tables) == 0:
		return errors.New("tables is empty: name at least one table, or omit the member for a key that may use all")
	}
	return nil
}

// NewKey generates a random secret for owner and returns it with its stored form.
func NewKey(owner Ref, scopes []Scope) (key Key, secret string, err error) {
	secret = GenerateSecret()
	key, err = NewKeyWithHash(owner, scopes, HashSecret(secret))
	return key, secret, err
}

// GenerateSecret returns a random key secret.
func GenerateSecret() string {
	return SecretPrefix + strings.ToLower(rand.Text())
}

// NewKeyWithHash returns the stored form of owner's key whose secret has hash.
func NewKeyWithHash(owner Ref, scopes []Scope, hash KeyHash) (Key, error) {
	return Key{
		ID:     hash.FormatID(),
		Tenant: owner,
		Hash:   hash,
		Scopes: slices.Compact(slices.Sorted(slices.Values(scopes))),
	}, ValidateScopes(scopes)
}

// ValidateScopes returns an error if scopes is empty or contains an unknown scope.
func ValidateScopes(scopes []Scope) error {
	if len(scopes) == 0 {
		return errors.New(`scopes is empty: expected one or more of "ingest", "query", "read" and "admin"`)
	}
	for _, scope := range scopes {
		if scope != ScopeIngest && scope != ScopeQuery && scope != ScopeRead && scope != ScopeAdmin {
			return fmt.Errorf(`unknown scope %.100q: expected "ingest", "query", "read" or "admin"`, scope)
		}
	}
	return nil
}

// HasScope reports whether the key grants scope.
func (k Key) HasScope(scope Scope) bool {
	return slices.Contains(k.Scopes, scope) || scope == ScopeRead && slices.Contains(k.Scopes, ScopeQuery)
}

// AllowsTable reports whether the key may use table.
func (k Key) AllowsTable(table Table) bool {
	return k.Tables.Allows(table)
}

// HashSecret returns the hash under which the key with the given secret is stored.
func HashSecret(secret string) KeyHash {
	var buffer [64]byte // Avoids a heap allocation for secrets of the generated length.
	return sha256.Sum256(append(buffer[:0], secret...))
}

// FormatID returns the [Key.ID] of the key with this hash.
func (h KeyHash) FormatID() string {
	return hex.EncodeToString(h[:keyIDByteCount])
}

// String returns the hash in hexadecimal.
func (h KeyHash) String() string {
	return hex.EncodeToString(h[:])
}

// MarshalText implements encoding.TextMarshaler.
func (h KeyHash) MarshalText() ([]byte, error) {
	return []byte(h.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *KeyHash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("key hash has %d characters: expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}
