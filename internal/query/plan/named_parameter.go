package plan

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// ParseNamedParameter returns the value of a parameter that a client gave as JSON text.
func ParseNamedParameter(text string) (value.Value, error) {
	switch {
	case text == "null":
		return value.Value{}, nil
	case text == "true" || text == "false":
		return value.NewBool(text == "true"), nil
	case strings.HasPrefix(text, `"`):
		var decoded string
		err := json.Unmarshal([]byte(text), &decoded)
		return value.NewString(decoded), err
	}
	if number, isNumber := parseNumberLiteral(text); isNumber {
		return number, nil
	}
	return value.Value{}, fmt.Errorf("the value is %.40s; expected a string, a finite number, a boolean or null", text)
}

func parseNumberLiteral(text string) (number value.Value, isNumber bool) {
	number, isNumber = value.ParseNumber(text)
	if exact, isShort := value.ReadNumber(text); isShort {
		number = exact // An integer past 64 bits keeps its digits, so it equals only the string that ingest stores for it.
	}
	return number, isNumber
}

// isParameter reports whether node, a Field, is written as a parameter.
func (b *binder) isParameter(node *sql.Node) bool {
	return !node.IsQuoted && (sql.ParseParameterNumber(node.Text) > 0 || b.request.HasNamedParameters && len(node.Text) > 1 && node.Text[0] == '$')
}

// bindNamedParameter returns the constant that a literal of the parameter's value would be. REQUIRES: node satisfies isParameter.
func (b *binder) bindNamedParameter(node *sql.Node) *Expression {
	text, isBound := b.request.NamedParameters[node.Text[len("$"):]]
	if !isBound {
		panic(sql.Errorf(node.Offset, `"params" has no value for %.60s; for a field of that name, write %.60q`, node.Text, node.Text))
	}
	b.meter.Charge(len(text))
	constant, err := ParseNamedParameter(text)
	if err != nil {
		panic(sql.Errorf(node.Offset, "parameter %.60s: %v", node.Text, err))
	}
	return newConstant(constant, node.Offset)
}
