package plan

import (
	"encoding/json"
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// parameterForm is the PostgreSQL type that the text of a parameter spells. Most drivers declare no type.
type parameterForm uint8

const (
	stringForm parameterForm = iota
	// timestampForm is a timestamp with a UTC offset.
	timestampForm
	arrayForm
	byteaForm
)

var (
	offsetTimePattern = regexp.MustCompile(`^[-\d]+[T ][:.\d]+(Z| UTC| ?[-+][:\d]+)$`)
	// numberParameterPattern matches the spellings in which drivers send a number, the infinities included.
	numberParameterPattern = regexp.MustCompile(`^(-?(\d+(\.\d+)?|\.\d+)([eE][-+]?\d{1,3})?|-?Infinity|[-+]Inf)$`)
	byteaPattern           = regexp.MustCompile(`^\\x([0-9a-f]{2})+$`)
)

// maxNumberParameterSize admits every float without an exponent.
const maxNumberParameterSize = 400

func mayBeNumberParameter(text string, isDeclaredScalar bool) bool {
	return len(text) <= maxNumberParameterSize && (isDeclaredScalar || numberParameterPattern.MatchString(text) && function.IsExponentInRange(text))
}

// cutDateOffset returns the date in text if that is a date with a UTC offset, as which JDBC sends a java.sql.Date.
func cutDateOffset(text string) (date string, hasOffset bool) {
	_, isDate := value.ParseDate(text)
	_, isTime := value.ParseTime(text)
	date, _, _ = strings.Cut(strings.TrimSpace(text), " ")
	return date, isDate && !isTime
}

func classifyParameter(text string) parameterForm {
	switch _, isTime := value.ParseTime(text); {
	case isTime && offsetTimePattern.MatchString(text):
		return timestampForm
	case strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") && !json.Valid(value.ViewBytes(text)):
		return arrayForm
	case byteaPattern.MatchString(text):
		return byteaForm
	}
	return stringForm
}

// checkParameterTypes refuses an array parameter that is used as a list, and a bytea in a test for equality. As text, they match nothing.
func checkParameterTypes(name string, arguments []*Expression) {
	for index, argument := range arguments {
		isList := index == 0 && (strings.HasPrefix(name, "list_") || strings.HasPrefix(name, "array_")) ||
			index == 1 && len(arguments) == 2 && (name == "in" || name == "has_value")
		if argument.textForm == arrayForm && isList {
			panic(sql.Errorf(argument.offset, "a parameter cannot be an array; pass one parameter for each element or, for a string, cast it to TEXT"))
		} else if argument.textForm == byteaForm && readingCombiners[name] != "" {
			panic(sql.Errorf(argument.offset, "a parameter cannot be a bytea; pass a string or, if this is one, cast it to TEXT"))
		}
	}
}
