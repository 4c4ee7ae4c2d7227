package clusterview

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RedactionKeyPurpose derives from each cluster secret the key that wraps the [RedactionKey].
const RedactionKeyPurpose = "redaction key wrapping"

// RedactionKey is the stored form of the random key that encrypts the hashes of redacted values. Backups put it into the bucket beside
// those hashes, so it is stored only wrapped with cluster secrets. It is zero below cluster version 4.
type RedactionKey struct {
	// Wrapped has the key once for each secret that a controller has had, so a rotation of secrets keeps it.
	Wrapped [][]byte `json:"wrapped"`
	// A row can have been redacted without the key only if its tenant is older than VersionRevision, at which the cluster got version 4,
	// and if it was received before CreatedAt.
	VersionRevision int64     `json:"version_revision"`
	CreatedAt       time.Time `json:"created_at"`
	// FutureRowTimes has, by tenant ID, the latest _time of the rows that were stored or erased at CreatedAt, in Unix nanoseconds, if that is later.
	FutureRowTimes map[string]int64 `json:"future_row_times,omitempty"`
}

// GetMaxUnhashedTime returns the latest _time, in Unix nanoseconds, of a row of owner that can have been redacted without the key.
func (k RedactionKey) GetMaxUnhashedTime(owner tenant.Ref) int64 {
	if int64(owner.Incarnation) >= k.VersionRevision {
		return math.MinInt64
	}
	return max(k.CreatedAt.UnixNano(), k.FutureRowTimes[owner.ID])
}

func newWrappingCipher(wrappingKey []byte) cipher.AEAD {
	block, err := aes.NewCipher(wrappingKey)
	if err != nil {
		panic(err) // A derived key has 32 bytes.
	}
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It accepts each AES block.
	return aead
}

// Unwrap returns the oldest key that one of wrappingKeys decrypts, or nil.
func (k RedactionKey) Unwrap(wrappingKeys ...[]byte) *[32]byte {
	for _, wrapped := range k.Wrapped {
		for _, wrappingKey := range wrappingKeys {
			if key, err := newWrappingCipher(wrappingKey).Open(nil, nil, wrapped, nil); err == nil && len(key) == 32 {
				return (*[32]byte)(key)
			}
		}
	}
	return nil
}

// AddWrappingKeys returns k with a copy of its key for each of wrappingKeys that has none. If none has one, as after a secret was
// replaced without a rotation, they get a new key.
func (k RedactionKey) AddWrappingKeys(wrappingKeys ...[]byte) RedactionKey {
	key := k.Unwrap(wrappingKeys...)
	if key == nil {
		key = new([32]byte)
		_, _ = rand.Read(key[:]) // It never fails.
	}
	for _, wrappingKey := range wrappingKeys {
		if k.Unwrap(wrappingKey) == nil {
			k.Wrapped = append(slices.Clip(k.Wrapped), newWrappingCipher(wrappingKey).Seal(nil, nil, key[:], nil))
		}
	}
	return k
}
