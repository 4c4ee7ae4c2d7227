package function

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/value"
)

// jsonStep selects the member key of an object if hasKey is set, and the element index of an array if hasIndex is set.
// A negative index counts from the end.
type jsonStep struct {
	key              string
	index            int
	hasKey, hasIndex bool
}

var (
	jsonStepPattern      = regexp.MustCompile(`^(?:\."([^"]*)"|\.([^.\["*][^.\[]*)|\[#?(-\d+)\]|\[(\d+)\])`)
	jsonPointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")
)

// parseJSONPath reads DuckDB's forms of a path: JSONPath without wildcards, a JSON pointer, one key, or one index.
// A key that spells a whole number is an index in an array.
func parseJSONPath(path value.Value) (steps []jsonStep, _ error) {
	switch {
	case path.Kind == value.Int:
		return []jsonStep{{index: int(path.Bits), hasIndex: true}}, nil
	case path.Kind != value.String:
		return nil, fmt.Errorf("the path is of kind %s; expected a string such as '$.a.b[0]'", path.Kind)
	case strings.HasPrefix(path.Text, "/"):
		for part := range strings.SplitSeq(path.Text[1:], "/") {
			index, err := strconv.Atoi(part)
			steps = append(steps, jsonStep{jsonPointerUnescaper.Replace(part), index, true, err == nil && index >= 0})
		}
		return steps, nil
	case !strings.HasPrefix(path.Text, "$"):
		index, err := strconv.Atoi(path.Text)
		return []jsonStep{{path.Text, index, true, err == nil}}, nil
	}
	for rest := path.Text[1:]; rest != ""; {
		match := jsonStepPattern.FindStringSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf("unsupported path at %.40q; expected .key, .\"key\" or [index]", rest)
		}
		index, err := strconv.Atoi(match[3] + match[4])
		steps, rest = append(steps, jsonStep{match[1] + match[2], index, rest[0] == '.', err == nil}), rest[len(match[0]):]
	}
	return steps, nil
}

// selectChild returns the zero Result, which does not exist, if parent has no such child.
func (s jsonStep) selectChild(parent gjson.Result) gjson.Result {
	isObject := parent.IsObject()
	if isObject && !s.hasKey || !isObject && (!s.hasIndex || !parent.IsArray()) {
		return gjson.Result{}
	}
	if !isObject && s.index < 0 {
		s.index += int(parent.Get("#").Int())
	}
	for key, child := range parent.ForEach {
		if isObject && key.Str == s.key || !isObject && int(key.Num) == s.index {
			return child
		}
	}
	return gjson.Result{}
}
