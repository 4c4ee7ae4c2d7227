package timeslice

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const goldenCheckpoint = "0328b52ffd04008d0200340482686964656e746974798188582001020082241b00000006fc23ac001b0000000218711a000801a181841b" +
	"00000002540be4000781848201020382420405410681410704002d05c134f09d5ccbed96c77bfdc48b42cc8f"

// version2Checkpoint has another format of kept rows.
const version2Checkpoint = "0228b52ffd04009d0200440482686964656e746974798189582001020082241b00000006fc23ac001b0000000218711a000801a1fb4004" +
	"81841b00000002540be40007f58183820102038242040541060400390613781877722db75b02c49074a3e85f11da"

func newSavedWindow() savedWindow {
	bounds := plan.TimeRange{Min: -5, Max: 3 * widths[0]}
	return savedWindow{key: plan.CacheKey{1, 2}, bounds: bounds, usedAt: time.Unix(9, 0), set: &sliceSet{
		spans:       []span{{plan.GridSpan{TimeRange: bounds, Width: widths[0], RowWidth: widths[0]}, 7}},
		leaves:      []slice{newSlice(queryresult.Slice{Bounds: plan.TimeRange{Min: 1, Max: 2}, OldestRevision: 3, Partial: queryresult.Partial{{4, 5}, {6}}, Rows: queryresult.Partial{{7}}})},
		fieldBounds: map[int]plan.TimeRange{0: bounds}, updatedAt: 8, cutoff: new(int64(1)),
	}}
}

func TestGoldenCheckpointIsReadOnlyIntactAndWithItsIdentity(t *testing.T) {
	data, err := hex.DecodeString(goldenCheckpoint)
	require.NoError(t, err)
	windows, err := decodeCheckpoint(data, "identity")
	require.NoError(t, err)
	require.Equal(t, []savedWindow{newSavedWindow()}, windows)

	windows, err = decodeCheckpoint(data, "another identity")
	require.NoError(t, err)
	require.Empty(t, windows)
	for index := range data {
		_, err = decodeCheckpoint(data[:index], "identity")
		require.ErrorIs(t, err, errMalformedCheckpoint)
		data[index] ^= 1
		_, err = decodeCheckpoint(data, "identity")
		require.ErrorIs(t, err, errMalformedCheckpoint)
		data[index] ^= 1
	}
}

func TestCheckpointOfVersion2IsIgnored(t *testing.T) {
	data, err := hex.DecodeString(version2Checkpoint)
	require.NoError(t, err)
	windows, err := decodeCheckpoint(data, "identity")
	require.NoError(t, err)
	require.Empty(t, windows)
}

func TestCheckpointWithALeafAcrossCellsIsRefused(t *testing.T) {
	saved := newSavedWindow()
	saved.set.leaves[0].Bounds.Max = widths[0]
	data, err := encodeCheckpoint("identity", []savedWindow{saved})
	require.NoError(t, err)
	_, err = decodeCheckpoint(data, "identity")
	require.ErrorIs(t, err, errMalformedCheckpoint)
}
