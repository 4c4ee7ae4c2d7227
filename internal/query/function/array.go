package function

import (
	"encoding/json"
	"iter"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// splitArray yields the text of each element of array, which is valid JSON, without allocating. A json.Decoder takes 30 times as long.
func splitArray(meter *Meter, array string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index, start, depth := 0, 0, 0; index < len(array); index++ {
			switch character := array[index]; character {
			case '"':
				for index++; index < len(array) && array[index] != '"'; index++ {
					if array[index] == '\\' {
						index++
					}
				}
			case '[', '{':
				if depth++; depth == 1 {
					start = index + 1
				}
			case ',', ']', '}':
				if meter.Charge(20); depth == 1 {
					if element := strings.TrimSpace(array[start:index]); element != "" && !yield(element) {
						return
					}
					start = index + 1
				}
				if character != ',' {
					depth--
				}
			}
		}
	}
}

// parseElement returns the value of an element from splitArray. A nested array or an object is NULL.
func parseElement(meter *Meter, element string) value.Value {
	switch element[0] {
	case '[', '{', 'n':
		return value.Value{}
	case 't', 'f':
		return value.NewBool(element[0] == 't')
	case '"':
		if strings.IndexByte(element, '\\') < 0 {
			return value.NewString(element[1 : len(element)-1])
		}
		var text string
		if meter.Charge(300 + 5*len(element)); json.Unmarshal(value.ViewBytes(element), &text) != nil {
			return value.Value{}
		}
		return value.NewString(text)
	}
	number, _ := value.ParseNumber(element)
	return number
}

func countElements(meter *Meter, array string) (count int64) {
	for range splitArray(meter, array) {
		count++
	}
	return count
}

// hasElement reports whether isMatch is true for an element of array.
func hasElement(meter *Meter, array string, isMatch func(value.Value) bool) bool {
	for element := range splitArray(meter, array) {
		if isMatch(parseElement(meter, element)) {
			return true
		}
	}
	return false
}
