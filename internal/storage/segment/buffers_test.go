package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestLargeDictionaryTakesOverAnUnusedBuffer(t *testing.T) {
	const size = minMovedTextSize
	newColumn := func(length, capacity int, text string) batch.Column {
		data := make([]byte, length, capacity)
		copy(data, text)
		return batch.Column{Dictionary: batch.Dictionary{Data: data}}
	}
	// The last element is spare capacity, so its length is stale.
	columns := []batch.Column{newColumn(5, 5, "first"), newColumn(6, 2*size, "second"), newColumn(2*size, 8*size, ""), newColumn(size, 4*size, "")}[:3]

	reserveText(columns, 0, size)
	require.Equal(t, "first", string(columns[0].Dictionary.Data))
	require.Equal(t, 4*size, cap(columns[0].Dictionary.Data))

	reserveText(columns, 1, 3*size)
	require.Equal(t, 4*size, cap(columns[1].Dictionary.Data))
	require.Equal(t, []string{"first", "second"}, []string{string(columns[0].Dictionary.Data), string(columns[1].Dictionary.Data)})
	require.Equal(t, 8*size, cap(columns[2].Dictionary.Data), "a buffer in use stays")
}
