package parquet

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawRuns returns values below 2^width in runs of varied length.
func drawRuns(t *rapid.T, width uint) (values []uint32) {
	for range rapid.IntRange(1, 30).Draw(t, "runCount") {
		length := rapid.OneOf(rapid.IntRange(1, 3), rapid.IntRange(1, 400)).Draw(t, "length")
		values = append(values, slices.Repeat([]uint32{rapid.Uint32Max(1<<width-1).Draw(t, "value")}, length)...)
	}
	return values
}

func TestCodesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		width := rapid.UintRange(1, 32).Draw(t, "width")
		expected := drawRuns(t, width)
		encoded := AppendCodes(nil, expected, width, rapid.Bool().Draw(t, "findRuns"))
		actual, largest := make([]uint32, len(expected)), int(slices.Max(expected))
		require.NoError(t, DecodeCodes(actual, encoded, largest+1))
		require.Equal(t, expected, actual)
		var indexes, selected []uint32
		for index, stride := 0, rapid.IntRange(1, 40).Draw(t, "stride"); index < len(expected); index += stride {
			indexes, selected = append(indexes, uint32(index)), append(selected, expected[index])
		}
		require.NoError(t, SelectCodes(actual, indexes, encoded, len(expected), largest+1))
		require.Equal(t, selected, actual[:len(indexes)])
		require.ErrorIs(t, SelectCodes(actual, indexes, encoded, len(expected), int(slices.Max(selected))), ErrMalformed)
		require.ErrorIs(t, DecodeCodes(actual, encoded, largest), ErrMalformed)
		require.ErrorIs(t, DecodeCodes(actual, encoded[:len(encoded)-1], largest+1), ErrMalformed)
	})
}

func TestCodeFinderMatchesDecodedCodes(t *testing.T) {
	var finder CodeFinder
	rapid.Check(t, func(t *rapid.T) {
		width := rapid.UintRange(1, 9).Draw(t, "width")
		codes, matches := drawRuns(t, width), rapid.SliceOfN(rapid.Uint8Max(1), 0, 1<<width).Draw(t, "matches")
		var expected []uint32
		for index, code := range codes {
			if int(code) < len(matches) && matches[code] == 1 {
				expected = append(expected, uint32(index))
			}
		}
		finder.SetMatches(matches)
		actual, err := finder.AppendMatches(nil, AppendCodes(nil, codes, width, rapid.Bool().Draw(t, "findRuns")), len(codes))
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual))
	})
}

func TestLevelsRoundTrip(t *testing.T) {
	var encoder LevelEncoder
	rapid.Check(t, func(t *rapid.T) {
		levels, first := drawRuns(t, 1), rapid.Uint32Max(1000).Draw(t, "first")
		stride := rapid.IntRange(1, 100).Draw(t, "stride")
		var ones, positions []uint32
		var expectedRanks []int32
		for index, level := range levels {
			if index%stride == 0 {
				positions, expectedRanks = append(positions, first+uint32(index)), append(expectedRanks, int32(len(ones)+1)*int32(level)-1)
			}
			if level == 1 {
				ones = append(ones, first+uint32(index))
			}
		}
		encoded := encoder.AppendLevels(nil, ones, first, len(levels))
		actual, err := DecodeLevels(nil, encoded, first, len(levels))
		require.NoError(t, err)
		require.True(t, slices.Equal(ones, actual))
		ranks := make([]int32, len(positions))
		require.NoError(t, RankLevels(ranks, positions, encoded, first, len(levels)))
		require.Equal(t, expectedRanks, ranks)
	})
}

func TestDeltasRoundTripAtEveryWidth(t *testing.T) {
	for shift := range 64 {
		for _, count := range []int{1, 2, 33, 129, 300} {
			expected := make([]int64, count)
			for index := range expected {
				expected[index] = int64(uint64(index*index)*0x9e3779b97f4a7c15) >> shift
			}
			encoded := AppendDeltas(nil, expected, count%2 == 0)
			actual := make([]int64, count)
			rest, err := DecodeDeltas(actual, encoded, count)
			require.NoError(t, err)
			require.Empty(t, rest)
			require.Equal(t, expected, actual)
			prefix := make([]int64, (count+1)/2)
			rest, err = DecodeDeltas(prefix, encoded, count)
			require.NoError(t, err)
			require.Empty(t, rest)
			require.Equal(t, expected[:len(prefix)], prefix)
			_, err = DecodeDeltas(actual, encoded[:len(encoded)-1], count)
			require.ErrorIs(t, err, ErrMalformed)
		}
	}
}
