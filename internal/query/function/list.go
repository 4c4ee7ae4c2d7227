package function

import (
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
)

func registerListFunctions() {
	register("list_extract,list_element,array_extract", Function{Signature: "xx", evaluate: evaluateSubscript})
	register("string_split,str_split,string_to_array,split", Function{Signature: "ss", CanFail: true, evaluate: func(meter *Meter, a []value.Value) value.Value {
		var elements []byte
		for part := range strings.SplitSeq(a[0].Text, a[1].Text) {
			meter.Charge(20 + len(part))
			if elements = value.AppendJSONString(append(elements, ','), part); len(elements) > maxStringSize {
				return newSizeError()
			}
		}
		return newArray(elements)
	}})
}

// evaluateSubscript returns an element of an array or a character of a string, counted from 1 or from the end, or a member of an object.
func evaluateSubscript(meter *Meter, a []value.Value) value.Value {
	meter.Charge(100 + 5*len(a[0].Text))
	switch subscript := a[1].AsNumber().Normalize(); {
	case a[0].Kind == value.String && a[1].Kind == value.String:
		return embedded.FindField(a[0].Text, a[1].Text)
	case subscript.Kind != value.Int:
	case a[0].Kind == value.String:
		position := clampLength(subscript.Bits)
		if position < 0 {
			position += countRunes(a[0].Text) + 1
		}
		return value.NewString(sliceRunes(a[0].Text, position-1, position))
	case a[0].Kind == value.Array && subscript.Bits != 0:
		step := jsonStep{index: int(clampLength(subscript.Bits)), hasIndex: true}
		if step.index > 0 {
			step.index--
		}
		return embedded.ConvertJSON(step.selectChild(gjson.Parse(a[0].Text)))
	}
	return value.Value{}
}
