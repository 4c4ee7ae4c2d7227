package batch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// The members are specified in docs/formats/queue-record.md. They need cluster version 4.
const (
	// encryptedRequestIDTag has the encrypted request ID. It marks a record whose hashes of redacted and dropped values are encrypted.
	encryptedRequestIDTag MemberTag = 13
	// sentHashesTag has the encrypted field hash, as it was sent, of each row that a rule has changed.
	sentHashesTag MemberTag = 14
)

// RedactionKey encrypts each hash that depends on a value that a rule has removed, so that no stored hash confirms a guess of that value.
// The encryption is deterministic, so equal hashes stay equal.
type RedactionKey [32]byte

// hashCipher encrypts the 128-bit hashes of one tenant. The zero value has no key, and returns its arguments.
type hashCipher struct{ block cipher.Block }

// newHashCipher derives a key for the tenant of h, so that no tenant can have its guesses of another's values encrypted. key may be nil.
func (h *Header) newHashCipher(key *RedactionKey) hashCipher {
	if key == nil {
		return hashCipher{}
	}
	derivation := hmac.New(sha256.New, key[:])
	derivation.Write(append(binary.LittleEndian.AppendUint64(nil, h.Tenant.Incarnation), h.Tenant.ID...))
	block, _ := aes.NewCipher(derivation.Sum(nil)) // 32 bytes are a valid size.
	return hashCipher{block}
}

func (c hashCipher) hasKey() bool { return c.block != nil }

func (c hashCipher) encryptID(id RequestID) RequestID {
	if c.hasKey() {
		c.block.Encrypt(id[:], id[:])
	}
	return id
}

func (c hashCipher) decryptID(id RequestID) RequestID {
	if c.hasKey() {
		c.block.Decrypt(id[:], id[:])
	}
	return id
}

// encryptHash gives equal hashes with different values of tweak unrelated results.
func (c hashCipher) encryptHash(hash xxh3.Uint128, tweak int64) xxh3.Uint128 {
	if !c.hasKey() {
		return hash
	}
	hash.Lo += uint64(tweak)
	return convertToHash(c.encryptID(convertToID(hash)))
}

func (c hashCipher) decryptHash(encrypted xxh3.Uint128, tweak int64) xxh3.Uint128 {
	if !c.hasKey() {
		return encrypted
	}
	hash := convertToHash(c.decryptID(convertToID(encrypted)))
	hash.Lo -= uint64(tweak)
	return hash
}

func convertToHash(id RequestID) xxh3.Uint128 {
	return xxh3.Uint128{Lo: binary.LittleEndian.Uint64(id[:]), Hi: binary.LittleEndian.Uint64(id[8:])}
}

func convertToID(hash xxh3.Uint128) (id RequestID) {
	appendHash(id[:0], hash)
	return id
}

func (h *Header) isEncrypted() bool {
	_, isPresent := h.Members.Get(encryptedRequestIDTag)
	return isPresent
}

// GetStoredRequestID returns the form of the request ID that the file of the record keeps. The plain ID is a hash of the whole body.
func (h *Header) GetStoredRequestID() RequestID {
	if encrypted, _ := h.Members.Get(encryptedRequestIDTag); len(encrypted) == len(RequestID{}) {
		return RequestID(encrypted)
	}
	return h.RequestID
}

// ListStoredRequestIDs returns each result that GetStoredRequestID can have had for an attempt of the request, under any rules. key may be nil.
func (h *Header) ListStoredRequestIDs(key *RedactionKey) []RequestID {
	if key == nil {
		return []RequestID{h.RequestID}
	}
	return []RequestID{h.RequestID, h.newHashCipher(key).encryptID(h.RequestID)}
}

// getMemberCipher returns the cipher that decrypts the members of r. It has no key if they are not encrypted, or not with r.RedactionKey.
// Encrypted hashes then equal only those of records with the same key, which can cause a duplicate and no loss.
func (r *Record) getMemberCipher() hashCipher {
	if !r.isEncrypted() {
		return hashCipher{}
	}
	if c := r.newHashCipher(r.RedactionKey); c.encryptID(r.RequestID) == r.GetStoredRequestID() {
		return c
	}
	return hashCipher{}
}

// sentHash is an element of the member with sentHashesTag.
type sentHash struct {
	row int
	// encrypted has the time of row as its tweak.
	encrypted xxh3.Uint128
}

func appendSentHash(dst []byte, sent sentHash) []byte {
	return appendHash(appendCount(dst, sent.row), sent.encrypted)
}

// readSentHashes returns the hashes in ascending order of their rows.
func (r *Record) readSentHashes() (hashes []sentHash) {
	encoded, _ := r.Members.Get(sentHashesTag)
	for input := (reader{data: encoded}); input.remaining() > 0; {
		if row, hash := input.readCount(r.Batch.RowCount-1), input.readBytes(len(RequestID{})); !input.hasFailed {
			hashes = append(hashes, sentHash{row, convertToHash(RequestID(hash))})
		}
	}
	return hashes
}

// hashSentRows returns the field hash of each row of r as it was sent, and the rows that a rule has changed since. A record without
// [Record.isEncrypted] shows no change.
func (r *Record) hashSentRows() (hashes []xxh3.Uint128, changedRows RowSet) {
	hashes = wholeEventScheme.hashRows(&r.Batch)
	memberCipher := r.getMemberCipher()
	for _, sent := range r.readSentHashes() {
		hashes[sent.row] = memberCipher.decryptHash(sent.encrypted, r.Batch.Times[sent.row])
		changedRows.Add(sent.row)
	}
	return hashes, changedRows
}

// buildSentHashColumn returns the column [SentHashName]. It may be empty.
func (r *Record) buildSentHashColumn() Column {
	column := Column{Name: SentHashName, Kind: KindInt}
	for _, sent := range r.readSentHashes() {
		column.Rows, column.Ints = append(column.Rows, uint32(sent.row)), append(column.Ints, int64(sent.encrypted.Lo))
	}
	return column
}
