package packmeta

import (
	"crypto/rand"

	"github.com/zorvane/zorvane/internal/tenant"
)

// An object of [TierKey] has three AES-256 keys: that of all documents other than alert states, which never changes, and the current and
// the previous one of alert states. From cluster version 4 on, silences count as alert states.
const (
	aesKeyBytes      = 32
	DocumentKeyBytes = 3 * aesKeyBytes
)

// DocumentKey encrypts one tenant's documents in the metastore. It is stored only in the bucket, as the only segment of a pack of [TierKey].
// The metastore's log keeps values indefinitely, so deleting that object is what erases the documents.
//
// Invariant: a tenant has at most one entry of [TierKey], and a document is written only in a transaction that compares it.
type DocumentKey struct {
	// Object is the name of the pack. It is empty if the tenant has no key.
	Object string
	Secret []byte
}

// NewRotatedSecret returns the Secret that follows that of k. The current AES key of alert states becomes the previous one.
func (k DocumentKey) NewRotatedSecret() []byte {
	secret := make([]byte, DocumentKeyBytes)
	_, _ = rand.Read(secret) // It never fails.
	copy(secret, k.Secret[:aesKeyBytes])
	copy(secret[2*aesKeyBytes:], k.Secret[aesKeyBytes:])
	return secret
}

// GetAESKeys returns the key that encrypts a document, and the one that may have encrypted its stored value instead. Either is nil if
// there is none.
func (k DocumentKey) GetAESKeys(isAlertState bool) (current, previous []byte) {
	switch {
	case len(k.Secret) != DocumentKeyBytes:
		return nil, nil
	case isAlertState:
		return k.Secret[aesKeyBytes : 2*aesKeyBytes], k.Secret[2*aesKeyBytes:]
	}
	return k.Secret[:aesKeyBytes], nil
}

// FindKeyEntry returns the entry of owner among entries, which are those of [TierKey].
func FindKeyEntry(entries map[string]Entry, owner tenant.Ref) (Entry, bool) {
	for _, entry := range entries {
		if entry.Segments[0].Tenant == owner {
			return entry, true
		}
	}
	return Entry{}, false
}
