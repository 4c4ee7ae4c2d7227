package function

import (
	"encoding/json"
	"iter"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
)

func registerJSONFunctions() {
	register("json_extract,json_extract_path", newJSONFunction("xx", UntypedText, renderJSON))
	register("json_extract_string,json_extract_path_text", newJSONFunction("xx", UntypedText, func(element gjson.Result) value.Value {
		if element.Type == gjson.String || element.Type == gjson.Null {
			return embedded.ConvertJSON(element)
		}
		return renderJSON(element)
	}))
	register("json_value", newJSONFunction("xx", UntypedText, func(element gjson.Result) value.Value {
		if element.Type == gjson.JSON || element.Type == gjson.Null {
			return value.Value{}
		}
		return renderJSON(element)
	}))
	register("json_exists", newJSONFunction("xx", Boolean, func(element gjson.Result) value.Value { return value.NewBool(element.Exists()) }))
	register("json_type", newJSONFunction("x|x", Unknown, getJSONType))
	register("json_keys", newJSONFunction("x|x", Unknown, listJSONKeys))
	register("json_array_length", newJSONFunction("x|x", Unknown, func(element gjson.Result) value.Value {
		if !element.Exists() {
			return value.Value{}
		} else if !element.IsArray() {
			return value.NewInt(0)
		}
		return value.NewInt(element.Get("#").Int())
	}))
	register("json_valid", Function{Signature: "x", Result: Boolean, evaluate: func(meter *Meter, a []value.Value) value.Value {
		return value.NewBool(isValidJSON(meter, a[0].String()))
	}})
	register("logfmt_extract", Function{Signature: "ss", Result: UntypedText, evaluate: func(meter *Meter, a []value.Value) value.Value {
		meter.Charge(200 + 5*len(a[0].Text))
		for key, text := range embedded.ListLogfmtPairs(a[0].Text) {
			if key == a[1].Text {
				return value.NewString(text)
			}
		}
		return value.Value{}
	}})
	register("line_field", Function{Signature: "ss", Result: UntypedText, evaluate: func(meter *Meter, a []value.Value) value.Value {
		meter.Charge(200 + 5*len(a[0].Text))
		return embedded.FindField(a[0].Text, a[1].Text)
	}})
	register("line_field_names", Function{Signature: "s", CanFail: true, evaluate: func(meter *Meter, a []value.Value) value.Value {
		var names []byte
		for name := range embedded.ListFields(a[0].Text) {
			meter.Charge(200 + len(name))
			// Flattening repeats a long prefix for each nested member.
			if names = value.AppendJSONString(append(names, ','), name); len(names) > maxFieldNameBytes {
				return value.Errorf("the field names of one line are larger than the limit of %d bytes", maxFieldNameBytes)
			}
		}
		return newArray(names)
	}})
}

const maxFieldNameBytes = 16 << 20

func isValidJSON(meter *Meter, text string) bool {
	meter.Charge(50 + 5*len(text))
	// gjson is faster, but recurses without a limit on the depth.
	if maxDepth := 10_000; len(text) <= maxDepth {
		return gjson.Valid(text)
	}
	return json.Valid(value.ViewBytes(text))
}

// newJSONFunction returns a function of a JSON text and a path, which applies convert to the element at the path, also if that does
// not exist. Text that is not JSON gives NULL, because the lines of one stream seldom all are.
func newJSONFunction(signature string, result Type, convert func(gjson.Result) value.Value) Function {
	return Function{Signature: signature, Result: result, prepare: func(kernel *Kernel, a []value.Value) error {
		steps, err := parseJSONPath(getOptional(a, 1, value.NewString("$")))
		kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
			text := a[0].String()
			if !isValidJSON(meter, text) {
				return value.Value{}
			}
			element := gjson.Parse(text)
			for _, step := range steps {
				meter.Charge(20 + len(element.Raw))
				element = step.selectChild(element)
			}
			return convert(element)
		}
		return err
	}}
}

func renderJSON(element gjson.Result) value.Value {
	if !element.Exists() {
		return value.Value{}
	}
	return value.NewString(embedded.CompactJSON(element))
}

func getJSONType(element gjson.Result) value.Value {
	name := "UBIGINT"
	switch {
	case !element.Exists():
		return value.Value{}
	case element.Type == gjson.Null:
		name = "NULL"
	case element.Type == gjson.String:
		name = "VARCHAR"
	case element.IsBool():
		name = "BOOLEAN"
	case element.IsObject():
		name = "OBJECT"
	case element.IsArray():
		name = "ARRAY"
	case strings.ContainsAny(element.Raw, ".eE"):
		name = "DOUBLE"
	case element.Raw[0] == '-':
		name = "BIGINT"
	}
	return value.NewString(name)
}

func listJSONKeys(element gjson.Result) value.Value {
	if !element.Exists() {
		return value.Value{}
	}
	var keys []byte
	if element.IsObject() {
		for key := range element.ForEach {
			keys = value.AppendJSONString(append(keys, ','), key.Str)
		}
	}
	return newArray(keys)
}

// ListElements yields the elements of an array, or of a string that holds a JSON array. Any other value but NULL is its own
// only element, because a name that occurs once in an event is stored without an array.
func ListElements(meter *Meter, list value.Value) iter.Seq[value.Value] {
	return func(yield func(value.Value) bool) {
		if list.Kind == value.Array || strings.HasPrefix(list.Text, "[") && isValidJSON(meter, list.Text) {
			gjson.Parse(list.Text).ForEach(func(_, element gjson.Result) bool {
				meter.Charge(50 + len(element.Raw))
				return yield(embedded.ConvertJSON(element))
			})
		} else if list.Kind != value.Null {
			yield(list)
		}
	}
}

// newArray returns the Array of elements, each of which is JSON text after a comma.
func newArray(elements []byte) value.Value {
	return value.Value{Kind: value.Array, Text: "[" + strings.TrimPrefix(value.ViewString(elements), ",") + "]"}
}
