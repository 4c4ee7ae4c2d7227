package batch

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"unicode/utf8"
)

const (
	minTableSlots = 16
	// maxTableShift bounds the initial table, which is cleared for every batch.
	maxTableShift = 6
)

// hashSeed is random so that a client cannot construct colliding values.
var hashSeed = maphash.MakeSeed()

// columnBuilder is a Column with a hash index over its dictionary.
type columnBuilder struct {
	Column
	field *Field
	// table uses linear probing and is at most half full. A slot is 0, or 32
	// bits of the value's hash followed by 1 + its code.
	table []uint64
	// hasRemovedValues is set if the dictionary may have unused entries.
	hasRemovedValues bool
}

func (c *columnBuilder) open(field *Field, kind Kind) {
	c.reset(field.name, kind)
	c.field, c.hasRemovedValues = field, false
	if kind.HasDictionary() {
		c.resetDictionary()
	}
}

func (c *columnBuilder) resetDictionary() {
	c.Dictionary.Offsets = append(c.Dictionary.Offsets, 0)
	c.table = resize(c.table, minTableSlots<<c.field.tableShift)
	clear(c.table)
}

// close detaches the column from its field. It sizes the field's next table
// for a load of at most 1/4, which avoids growth and most second probes.
func (c *columnBuilder) close() {
	c.field.columns[c.Kind] = nil
	if c.Kind.HasDictionary() {
		c.field.tableShift = uint8(min(bits.Len(uint(4*c.Dictionary.Len()/minTableSlots)), maxTableShift))
	}
}

// reset empties the column and keeps its buffers.
func (c *Column) reset(name string, kind Kind) {
	c.Name, c.Kind = name, kind
	c.Rows, c.Ints, c.Floats, c.Codes = c.Rows[:0], c.Ints[:0], c.Floats[:0], c.Codes[:0]
	c.Dictionary.Data, c.Dictionary.Offsets = c.Dictionary.Data[:0], c.Dictionary.Offsets[:0]
}

// measureCapacity returns the bytes of the buffers other than Dictionary.Data.
func (c *Column) measureCapacity() int {
	return 4*(cap(c.Rows)+cap(c.Codes)+cap(c.Dictionary.Offsets)) + 8*(cap(c.Ints)+cap(c.Floats))
}

func (c *columnBuilder) capacityBytes() int {
	return NameOverheadBytes + cap(c.Dictionary.Data) + c.measureCapacity() + 8*cap(c.table)
}

// intern returns the code of value. If the value is new, it adds it to the
// dictionary and its length to *sizeBytes.
func (c *columnBuilder) intern(value []byte, sizeBytes *int) uint32 {
	hash := uint32(maphash.Bytes(hashSeed, value))
	table := c.table
	mask := uint32(len(table) - 1)
	index := hash & mask
	for slot := table[index]; slot != 0; slot = table[index] {
		if code := uint32(slot) - 1; uint32(slot>>32) == hash && bytes.Equal(c.Dictionary.Value(code), value) {
			return code
		}
		index = (index + 1) & mask
	}
	*sizeBytes += len(value)
	entryCount := len(c.Dictionary.Offsets)
	if len(value) > cap(c.Dictionary.Data)-len(c.Dictionary.Data) {
		c.Dictionary.Data = reserve(c.Dictionary.Data, len(value))
	}
	c.Dictionary.Data = append(c.Dictionary.Data, value...)
	c.Dictionary.Offsets = append(c.Dictionary.Offsets, uint32(len(c.Dictionary.Data)))
	table[index] = uint64(hash)<<32 | uint64(entryCount)
	if 2*entryCount > len(table) {
		c.growTable()
	}
	return uint32(entryCount - 1)
}

// growTable quadruples a small table and doubles a large one. In a reused buffer the previous slots move to its end while they
// are reinserted, so that nothing is allocated.
func (c *columnBuilder) growTable() {
	slotCount, previous := 4*len(c.table), c.table
	if slotCount > maxRetainedBytes/8 {
		slotCount /= 2
	}
	var table []uint64
	switch sizeWithPrevious := slotCount + len(previous); {
	case cap(previous) >= sizeWithPrevious:
		table, previous = previous[:slotCount], append(previous[slotCount:slotCount], previous...)
		clear(table)
	case sizeWithPrevious > maxRetainedBytes/8:
		table = make([]uint64, slotCount)
	default:
		table = make([]uint64, slotCount, sizeWithPrevious)
	}
	mask := uint32(slotCount - 1)
	for _, slot := range previous {
		if slot == 0 {
			continue
		}
		index := uint32(slot>>32) & mask
		for table[index] != 0 {
			index = (index + 1) & mask
		}
		table[index] = slot
	}
	c.table = table
}

// removeLast removes the last row and returns its value. The dictionary entry
// stays until rebuildDictionary, so codes that callers hold remain valid.
func (c *columnBuilder) removeLast() Value {
	last := len(c.Rows) - 1
	c.Rows = c.Rows[:last]
	value := Value{Kind: c.Kind}
	switch c.Kind {
	case KindString, KindArray:
		value.Text, c.Codes = c.Dictionary.Value(c.Codes[last]), c.Codes[:last]
		c.hasRemovedValues = true
	case KindFloat:
		value.Float, c.Floats = c.Floats[last], c.Floats[:last]
	default:
		value.Int, c.Ints = c.Ints[last], c.Ints[:last]
	}
	return value
}

// rebuildDictionary drops unused entries and replaces invalid UTF-8, which may
// make entries equal.
func (c *columnBuilder) rebuildDictionary(sizeBytes *int) {
	previous := c.Dictionary
	*sizeBytes -= len(previous.Data)
	c.Dictionary = Dictionary{}
	if len(c.Codes) >= previous.Len()/2 {
		c.Dictionary = Dictionary{Data: make([]byte, 0, countValidBytes(previous.Data)), Offsets: make([]uint32, 0, len(previous.Offsets))}
	}
	c.resetDictionary()
	newCodes := make([]uint32, previous.Len()) // 1 + the new code, or 0
	var valid []byte
	for i, code := range c.Codes {
		if newCodes[code] == 0 {
			valid = appendValidUTF8(valid[:0], previous.Value(code))
			newCodes[code] = 1 + c.intern(valid, sizeBytes)
		}
		c.Codes[i] = newCodes[code] - 1
	}
}

// isValidUTF8 reports whether every entry is valid: the concatenation is, and
// no entry starts inside a character.
func isValidUTF8(dictionary *Dictionary) bool {
	for _, offset := range dictionary.Offsets {
		if int(offset) < len(dictionary.Data) && !utf8.RuneStart(dictionary.Data[offset]) {
			return false
		}
	}
	return utf8.Valid(dictionary.Data)
}

// countValidBytes returns the length of the result of appendValidUTF8.
func countValidBytes(text []byte) (count int) {
	for _, character := range string(text) {
		count += utf8.RuneLen(character)
	}
	return count
}

// appendValidUTF8 appends text with U+FFFD for each invalid byte.
func appendValidUTF8(dst, text []byte) []byte {
	if utf8.Valid(text) {
		return append(dst, text...)
	}
	for _, character := range string(text) {
		dst = utf8.AppendRune(dst, character)
	}
	return dst
}

// resize returns a slice of the given length with unspecified contents. It
// reuses the buffer of values if that is large enough.
func resize[T any](values []T, length int) []T {
	return slices.Grow(values[:0], length)[:length]
}

// reserve returns values with room for count more. It at least doubles the capacity, whereas append grows a large slice by a
// quarter, and so allocates five times its final size.
func reserve[T any](values []T, count int) []T {
	if count > cap(values)-len(values) {
		values = append(make([]T, 0, max(len(values)+count, 2*cap(values))), values...)
	}
	return values
}

// reserveRows makes room for count more values in a column that is large already.
func (c *columnBuilder) reserveRows(count int) {
	c.Rows = reserve(c.Rows, count)
	switch c.Kind {
	case KindString, KindArray:
		c.Codes, c.Dictionary.Offsets = reserve(c.Codes, count), reserve(c.Dictionary.Offsets, count)
	case KindFloat:
		c.Floats = reserve(c.Floats, count)
	default:
		c.Ints = reserve(c.Ints, count)
	}
}
