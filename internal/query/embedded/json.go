package embedded

import (
	"encoding/json"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/value"
)

// ConvertJSON returns the SQL value of a JSON value. An object, or an integer past 64 bits, is the string of its text.
func ConvertJSON(element gjson.Result) value.Value {
	switch element.Type {
	case gjson.Null:
		return value.Value{}
	case gjson.True, gjson.False:
		return value.NewBool(element.Bool())
	case gjson.String:
		return value.NewString(element.Str)
	case gjson.Number:
		if number, ok := value.ParseNumber(element.Raw); ok && (number.Kind == value.Int || strings.ContainsAny(element.Raw, ".eE")) {
			return number
		}
	case gjson.JSON:
		// The text of an Array is copied into replies, so it must be valid.
		if element.IsArray() && json.Valid(value.ViewBytes(element.Raw)) {
			return value.Value{Kind: value.Array, Text: value.ViewString(value.AppendCanonicalEscapes(nil, CompactJSON(element)))}
		}
	}
	return value.NewString(element.Raw)
}

// CompactJSON returns the text of element without insignificant white space.
func CompactJSON(element gjson.Result) string {
	if element.Type != gjson.JSON {
		return element.Raw
	}
	return element.Get("@ugly").Raw
}
