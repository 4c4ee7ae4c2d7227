package token

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math/bits"
)

const (
	ones, highBits = 0x0101010101010101, 0x8080808080808080
	// keyBytes is the length of the longest run that the cache holds.
	keyBytes      = 16
	cacheSlotBits = 10
	// blockBytes is the text that one word of a bitmap describes.
	blockBytes = 64
	// batchRunCount is the number of runs that are located before they are hashed.
	batchRunCount = 512
)

// runKey is a run of up to keyBytes, padded with zeros. No run contains a zero byte.
type runKey struct{ low, high uint64 }

// keyMasks[n] selects n bytes.
var keyMasks = func() (masks [keyBytes + 1]runKey) {
	for length := range masks {
		masks[length] = runKey{low: 1<<(8*length) - 1, high: 1<<(8*max(length-8, 0)) - 1}
	}
	return masks
}()

// Collector computes the token hashes of many strings at once, and omits most repetitions.
//
// It works on runs: maximal sequences of ASCII token characters and multibyte characters. No token spans two runs. Locating
// them and dropping the repeated ones takes no branch that depends on the text, which is where [AppendHashes] spends its time.
// The zero value is ready for use.
type Collector struct {
	// text holds the pending strings, each followed by a zero byte.
	text []byte
	// cache is direct-mapped, and holds runs whose hashes were emitted since ClearCache.
	cache [1 << cacheSlotBits]runKey
	// bounds holds the start and the end of each located run.
	bounds     [2*batchRunCount + 2*blockBytes]uint32
	hashes     []uint64
	normalized []byte
}

// ClearCache forgets which hashes were emitted.
func (c *Collector) ClearCache() { clear(c.cache[:]) }

// AddString copies text for the next EmitHashes, and returns the number of pending bytes.
func (c *Collector) AddString(text []byte) int {
	c.text = append(append(c.text, text...), 0)
	if start := len(c.text); MayHaveEscapes(text) {
		if c.text = append(AppendUnescaped(c.text, text), 0); len(c.text)-start > len(text) {
			c.text = c.text[:start] // The second reading equals the first.
		} else {
			c.text = append(AppendJoined(c.text, text), 0)
		}
	}
	return len(c.text)
}

// AddArray is AddString for the JSON text of an array and for each string in it.
func (c *Collector) AddArray(text []byte) int {
	// A string without a backslash has the same readings inside the array's text.
	if bytes.IndexByte(text, '\\') < 0 {
		return c.AddString(text)
	}
	for index := 0; index < len(text); index++ {
		if text[index] != '"' {
			continue
		}
		start, hasBackslash := index, false
		for index++; index < len(text) && text[index] != '"'; index++ {
			if text[index] == '\\' {
				index, hasBackslash = index+1, true
			}
		}
		if hasBackslash && index < len(text) {
			var element string
			if json.Unmarshal(text[start:index+1], &element) == nil {
				c.AddString([]byte(element))
			}
		}
	}
	return c.AddString(text)
}

// EmitHashes passes to emit the hashes that [AppendHashes] and [AppendUUIDHashes] return for the readings of the pending strings. It may omit those that it has
// emitted since ClearCache. emit must not retain its argument.
func (c *Collector) EmitHashes(emit func(hashes ...uint64)) {
	size := len(c.text)
	c.text = append(c.text, make([]byte, blockBytes+keyBytes)...) // Blocks and keys may extend past the last string.
	text, boundCount, carry := c.text, 0, uint64(0)
	for offset := 0; offset < size; offset += blockBytes {
		inRun := findRunBytes((*[blockBytes]byte)(text[offset:]))
		boundCount += storePositions((*[blockBytes]uint32)(c.bounds[boundCount:]), uint32(offset), inRun^(inRun<<1|carry))
		carry = inRun >> 63
		if boundCount >= 2*batchRunCount || offset+blockBytes >= size {
			openStart := c.bounds[boundCount&^1]
			emit(c.hashRuns(text, c.dropCachedRuns(text, c.bounds[:boundCount&^1]))...)
			c.bounds[0], boundCount = openStart, boundCount&1
		}
	}
	c.text, c.hashes = text[:0], appendUUIDHashes(c.hashes[:0], text, true)
	if hasMultibyte(text) {
		c.normalized = AppendNormalized(c.normalized[:0], text)
		text, c.hashes = c.normalized, appendUUIDHashes(c.hashes, c.normalized, true)
	}
	c.hashes = appendAddressHashes(c.hashes, text)
	emit(c.hashes...)
}

// hasMultibyte ignores the bytes after the last multiple of 8.
func hasMultibyte(text []byte) bool {
	var union uint64
	for ; len(text) >= 32; text = text[32:] {
		union |= binary.LittleEndian.Uint64(text) | binary.LittleEndian.Uint64(text[8:]) | (binary.LittleEndian.Uint64(text[16:]) | binary.LittleEndian.Uint64(text[24:]))
	}
	for ; len(text) >= 8; text = text[8:] {
		union |= binary.LittleEndian.Uint64(text)
	}
	return union&highBits != 0
}

// markRange sets the high bit of each byte of word that is from first to last. REQUIRES: no byte has its high bit set.
func markRange(word uint64, first, last byte) uint64 {
	return (word + ones*uint64(0x80-first)) &^ (word + ones*uint64(0x7f-last))
}

// findRunBytesPortably returns a bit for each byte of text that belongs to a run.
func findRunBytesPortably(text *[blockBytes]byte) (bitmap uint64) {
	for offset := 0; offset < blockBytes; offset += 8 {
		word := binary.LittleEndian.Uint64(text[offset : offset+8])
		ascii := word &^ highBits
		marks := word | markRange(ascii|ones*0x20, 'a', 'z') | markRange(ascii, '0', '9') | markRange(ascii, '_', '_')
		// The product gathers the eight high bits in its top byte.
		bitmap = bitmap>>8 | (marks&highBits)*0x0002040810204081&(0xff<<56)
	}
	return bitmap
}

// storePositions stores base plus the position of each set bit, and returns their number. It writes groups of eight, so that the
// number of iterations is predictable.
func storePositions(positions *[blockBytes]uint32, base uint32, bitmap uint64) int {
	count := bits.OnesCount64(bitmap)
	for index := uint(0); bitmap != 0; index += 8 {
		group := (*[8]uint32)(positions[index%blockBytes&^7:])
		group[0], group[1], bitmap = takeTwoPositions(base, bitmap)
		group[2], group[3], bitmap = takeTwoPositions(base, bitmap)
		group[4], group[5], bitmap = takeTwoPositions(base, bitmap)
		group[6], group[7], bitmap = takeTwoPositions(base, bitmap)
	}
	return count
}

func takeTwoPositions(base uint32, bitmap uint64) (first, second uint32, rest uint64) {
	rest = bitmap & (bitmap - 1)
	return base + uint32(bits.TrailingZeros64(bitmap)), base + uint32(bits.TrailingZeros64(rest)), rest & (rest - 1)
}

// dropCachedRuns removes the cached runs from bounds, and caches the others.
func (c *Collector) dropCachedRuns(text []byte, bounds []uint32) []uint32 {
	keptCount := 0
	for index := 1; index < len(bounds); index += 2 {
		start, end := bounds[index-1], bounds[index]
		bounds[keptCount], bounds[keptCount+1] = start, end
		if end-start > keyBytes {
			keptCount += 2
			continue
		}
		run, mask := (*[keyBytes]byte)(text[start:uint(start)+keyBytes]), &keyMasks[end-start]
		key := runKey{binary.LittleEndian.Uint64(run[:]) & mask.low, binary.LittleEndian.Uint64(run[8:]) & mask.high}
		slot := &c.cache[(key.low+bits.RotateLeft64(key.high, 29))*0x9e3779b97f4a7c15>>(64-cacheSlotBits)]
		difference := (slot.low ^ key.low) | (slot.high ^ key.high)
		keptCount += 2 * int((difference|-difference)>>63)
		*slot = key
	}
	return bounds[:keptCount]
}

// hashRuns returns the hashes of the tokens in the runs with the given bounds.
func (c *Collector) hashRuns(text []byte, bounds []uint32) []uint64 {
	hashes := c.hashes[:0]
	for index := 1; index < len(bounds); index += 2 {
		if run := text[bounds[index-1]:bounds[index]]; isOmitted(run) {
			continue
		} else if isFoldedASCII(run) {
			hashes = appendTokenHashes(hashes, run)
		} else {
			hashes = AppendHashes(hashes, run)
		}
	}
	c.hashes = hashes
	return hashes
}

// isFoldedASCII reports whether run has neither upper-case letters nor multibyte characters. REQUIRES: its spare capacity is at least 7.
func isFoldedASCII(run []byte) bool {
	var marks uint64
	for offset := 0; offset < len(run); offset += 8 {
		word := binary.LittleEndian.Uint64(run[offset:offset+8]) & keyMasks[min(len(run)-offset, 8)].low
		marks |= word | markRange(word&^highBits, 'A', 'Z')
	}
	return marks&highBits == 0
}
