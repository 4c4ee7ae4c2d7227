package function

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/query/value"
)

func TestArrayElementsAgreeWithPackageJSON(t *testing.T) {
	elements := []string{
		`null`, `true`, `false`, `0`, `-12`, `1.50`, `1e3`, `""`, `"a"`, `" é "`, `"\\"`, `"\""`, `"\\\",]"`, `"\u0037\n"`, `"[{,"`,
		`[]`, `{}`, `[1,[2,"]"]]`, `{"a":[1,{"}":","}],"b":2}`,
	}
	rapid.Check(t, func(t *rapid.T) {
		space := rapid.SampledFrom([]string{"", " \n"}).Draw(t, "space")
		array := "[" + space + strings.Join(rapid.SliceOfN(rapid.SampledFrom(elements), 0, 6).Draw(t, "elements"), space+","+space) + "]"
		var decoded []any
		require.NoError(t, json.Unmarshal([]byte(array), &decoded))
		var expected, actual []value.Value
		for _, element := range decoded {
			var converted value.Value
			switch element := element.(type) {
			case string:
				converted = value.NewString(element)
			case bool:
				converted = value.NewBool(element)
			case float64:
				converted = value.NewFloat(element).Normalize()
			}
			expected = append(expected, converted)
		}
		require.False(t, hasElement(new(Meter), array, func(element value.Value) bool {
			actual = append(actual, element.Normalize())
			return false
		}))
		require.Equal(t, expected, actual, array)
		require.EqualValues(t, len(decoded), countElements(new(Meter), array), array)
	})
}
