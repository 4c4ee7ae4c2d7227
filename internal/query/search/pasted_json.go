package search

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
)

const scalarSyntax = `(?:"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*|true|false)`

var (
	scalarPattern = regexp.MustCompile(scalarSyntax)
	// memberPattern matches the name of a JSON member, and its value if that is a scalar or an array of them.
	memberPattern = regexp.MustCompile(`"([^"\\]+)"\s*:\s*(?:(` + scalarSyntax + `|\[(?:\s*` + scalarSyntax + `\s*,?)+\])|null|[\[{])`)
)

// timeNames lists the fields that _time replaces at ingest.
var timeNames = []string{"_time", "timestamp", "@timestamp", "time", "ts", "date"}

// matchPastedJSON returns nil unless the source is a fragment of JSON. The term matches events that have each of its members at any
// depth, since the fragment lacks the names of the enclosing objects, and a flattened event lacks its text.
func (p *parser) matchPastedJSON() *sql.Node {
	if len(p.source) > maxAllowedTextSize || strings.Trim(memberPattern.ReplaceAllString(p.source, ""), "{}[], \t\r\n") != "" {
		return nil
	}
	var terms []*sql.Node
	members := memberPattern.FindAllStringSubmatch(p.source, -1)
	for _, member := range members {
		name := member[1]
		if slices.Contains(timeNames, name) && len(members) > 1 {
			p.addWarning("the member %q is not compared, because it is usually stored as _time", name)
			continue
		}
		for _, scalar := range scalarPattern.FindAllString(member[2], -1) {
			text := scalar
			if scalar[0] == '"' && json.Unmarshal([]byte(scalar), &text) != nil {
				return nil
			}
			// Unlike a term, a member also matches at a greater depth in an event that has the field.
			terms = append(terms, p.newCall("or", p.matchField(name, function.TermExact, text, ""),
				p.newSearchCall(function.SearchMembers, p.newNode(sql.Star, ""), function.TermExact, text, "", "."+name),
				p.newSearchCall(function.SearchNested, p.newNode(sql.Star, ""), function.TermExact, text, name, "")))
		}
	}
	if terms == nil {
		return nil
	}
	return p.joinTerms("and", terms)
}
