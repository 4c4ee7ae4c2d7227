package varint

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCursorReadsEachFieldAndFailsOnEveryTruncation(t *testing.T) {
	data := binary.AppendVarint(binary.AppendUvarint(AppendCount([]byte{7}, 300), math.MaxUint64), math.MinInt64)
	data = AppendBytes(binary.LittleEndian.AppendUint32(data, 9), "text")
	readFields := func(c *Cursor) []any {
		return []any{c.ReadUint8(), c.ReadCount(300), c.ReadUint64(), c.ReadInt64(), c.ReadUint32(), string(c.ReadBytes())}
	}
	whole := Cursor{Rest: data}
	assert.Equal(t, []any{byte(7), 300, uint64(math.MaxUint64), int64(math.MinInt64), uint32(9), "text"}, readFields(&whole))
	assert.False(t, whole.Failed)
	for length := range data {
		truncated := Cursor{Rest: data[:length]}
		assert.Empty(t, readFields(&truncated)[5], "length %d", length)
		assert.True(t, truncated.Failed, "length %d", length)
	}
}

func TestCursorRefusesAListThatExceedsTheUnreadBytes(t *testing.T) {
	c := Cursor{Rest: []byte{2, 0, 0, 0}}
	assert.Zero(t, c.ReadLength(2))
	assert.True(t, c.Failed)
}
