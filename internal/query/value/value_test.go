package value_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/query/value"
)

func TestSortKeyOrderEqualsCompare(t *testing.T) {
	values := rapid.OneOf(
		rapid.Map(rapid.Bool(), value.NewBool),
		rapid.Map(rapid.Int64(), value.NewInt),
		rapid.Map(rapid.Int64(), value.NewTime),
		rapid.Map(rapid.Float64(), value.NewFloat),
		rapid.Map(rapid.Int64(), func(i int64) value.Value { return value.NewFloat(float64(i)) }),
		rapid.Map(rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1)}), value.NewFloat),
		rapid.Map(rapid.StringOf(rapid.RuneFrom([]rune("\x00a\U0010ffff"))), value.NewString),
		rapid.Map(rapid.SliceOf(rapid.SampledFrom([]byte{0, 'a', 0xFD, 0xFE, 0xFF})), func(text []byte) value.Value { return value.NewString(string(text)) }),
	)
	rapid.Check(t, func(t *rapid.T) {
		items, order := rapid.SliceOfN(values, 20, 20).Draw(t, "items"), value.SortOrder{Descending: rapid.Bool().Draw(t, "descending")}
		for _, a := range items {
			require.Equal(t, binary.BigEndian.Uint64(a.AppendSortKey(nil, order)), a.GetSortPrefix(order))
			for _, b := range items {
				expected := value.Compare(a, b)
				if order.Descending {
					expected = -expected
				}
				require.Equal(t, expected, bytes.Compare(a.AppendSortKey(nil, order), b.AppendSortKey(nil, order)), "%v and %v", a, b)
			}
		}
	})
}

func TestJSONStringDecodesToItsText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SliceOf(rapid.SampledFrom([]string{"a", "plain text", "\"", "\\", "\x00", "\x1f", "\n", " ", "!", "é", "\u0722"})).Draw(t, "parts")
		expected, actual := strings.Join(parts, ""), ""
		require.NoError(t, json.Unmarshal(value.AppendJSONString(nil, expected), &actual))
		require.Equal(t, expected, actual)
	})
}
