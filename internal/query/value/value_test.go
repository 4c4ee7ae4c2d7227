package value_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/query/value"
)

func TestSortKeyOrderEqualsCompareInOrder(t *testing.T) {
	values := rapid.OneOf(
		rapid.Map(rapid.Bool(), value.NewBool),
		rapid.Map(rapid.Int64(), value.NewInt),
		rapid.Map(rapid.Int64(), value.NewTime),
		rapid.Map(rapid.Float64(), value.NewFloat),
		rapid.Map(rapid.Int64(), func(i int64) value.Value { return value.NewFloat(float64(i)) }),
		rapid.Map(rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1)}), value.NewFloat),
		rapid.Map(rapid.Int64Range(-2, 2), func(i int64) value.Value { return value.NewInt(1<<53 + i) }),
		rapid.Map(rapid.Int64Range(-2, 2), func(i int64) value.Value { return value.NewString(fmt.Sprint(1<<53 + i)) }),
		rapid.Map(rapid.StringMatching(`-?[01]{1,2}(\.[05])?|1844674407370955161[4-7]|3[01]{2}0{36}[01]`), value.NewString),
		rapid.Map(rapid.StringMatching(`[09ae]{16}|0{14}[09a]{18}`), value.NewString),
		rapid.SampledFrom([]value.Value{{}, value.NewInt(1), value.NewFloat(0.5), {Kind: value.Array, Text: "[]"}, {Kind: value.Array, Text: "[1,2,3,4,5]"}}),
		rapid.Map(rapid.StringOf(rapid.RuneFrom([]rune("\x00a\U0010ffff"))), value.NewString),
		rapid.Map(rapid.SliceOf(rapid.SampledFrom([]byte{0, 'a', 0xFD, 0xFE, 0xFF})), func(text []byte) value.Value { return value.NewString(string(text)) }),
	)
	rapid.Check(t, func(t *rapid.T) {
		items, order := rapid.SliceOfN(values, 20, 20).Draw(t, "items"), value.SortOrder{Descending: rapid.Bool().Draw(t, "descending"), NullsFirst: rapid.Bool().Draw(t, "nullsFirst")}
		for _, a := range items {
			require.Equal(t, binary.BigEndian.Uint64(a.AppendSortKey(nil, order)), a.GetSortPrefix(order))
			for _, b := range items {
				expected := value.CompareInOrder(a, b, order)
				require.Equal(t, expected, bytes.Compare(a.AppendSortKey(nil, order), b.AppendSortKey(nil, order)), "%v and %v", a, b)
			}
		}
	})
}

func TestHexadecimalIDsOfOneSizeSortByTheirBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, order := rapid.SampledFrom([]int{16, 32}).Draw(t, "size"), value.SortOrder{Descending: rapid.Bool().Draw(t, "descending")}
		// Long runs of zeros and nines reach the ends of both halves, and an e among digits looks like an exponent.
		ids := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"0", "1", "9", "e", "a", "F", "0000000", "00000000", "9999999", "12345678"}), size, size),
			func(parts []string) string { return strings.Join(parts, "")[:size] })
		items := rapid.SliceOfN(ids, 30, 30).Draw(t, "items")
		for _, a := range items {
			for _, b := range items {
				expected := strings.Compare(a, b)
				if order.Descending {
					expected = -expected
				}
				require.Equal(t, expected, bytes.Compare(value.NewString(a).AppendSortKey(nil, order), value.NewString(b).AppendSortKey(nil, order)), "%s and %s", a, b)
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
