package packmeta

import "github.com/zorvane/zorvane/internal/tenant"

// DocumentKeyBytes is the size of an object of [TierKey], which is one AES-256 key.
const DocumentKeyBytes = 32

// DocumentKey encrypts one tenant's documents in the metastore. It is stored only in the bucket, as the only segment of a pack of [TierKey].
// The metastore's log keeps values indefinitely, so deleting that object is what erases the documents.
//
// Invariant: a tenant has at most one entry of [TierKey], and a document is written only in a transaction that compares it.
type DocumentKey struct {
	// Object is the name of the pack. It is empty if the tenant has no key.
	Object string
	Secret []byte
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
