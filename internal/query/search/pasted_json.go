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
	scalarPattern      = regexp.MustCompile(scalarSyntax)
	objectStartPattern = regexp.MustCompile(`^\{\s*"`)
	// memberPattern matches the name of a JSON member, and its value if that is a scalar or an array of them.
	memberPattern = regexp.MustCompile(`"([^"\\]+)"\s*:\s*(?:(` + scalarSyntax + `|\[(?:\s*` + scalarSyntax + `\s*,?)+\])|null|[\[{])`)
)

// timeNames lists the fields that _time replaces at ingest.
var timeNames = []string{"_time", "timestamp", "@timestamp", "time", "ts", "date"}

// parsePastedObject parses a JSON object that is one of several terms, or an operand. Otherwise it consumes nothing and returns nil.
func (p *parser) parsePastedObject() *sql.Node {
	rest := p.getRest()
	if !objectStartPattern.MatchString(rest) {
		return nil
	} else if len(p.source) > maxAllowedTextSize {
		p.addWarning("in a search of more than %d bytes, JSON is searched for as text; paste fewer members to match them as fields", maxAllowedTextSize)
		return nil
	}
	var object json.RawMessage
	if json.NewDecoder(strings.NewReader(rest)).Decode(&object) != nil || string(object) == strings.TrimSpace(p.source) {
		return nil
	}
	if following := rest[len(object):]; following != "" && !strings.ContainsAny(following[:1], " \t\r\n") && (following[0] != ')' || p.groupDepth == 0) {
		return nil
	}
	members := p.matchPastedJSON(string(object))
	if members == nil {
		return nil
	}
	p.index += len(object)
	return p.allowText(members, string(object))
}

// matchPastedJSON returns nil unless fragment is a part of JSON. The term matches events that have each of its members at any
// depth, since the fragment lacks the names of the enclosing objects, and a flattened event lacks its text.
func (p *parser) matchPastedJSON(fragment string) *sql.Node {
	if len(fragment) > maxAllowedTextSize || strings.Trim(memberPattern.ReplaceAllString(fragment, ""), "{}[], \t\r\n") != "" {
		return nil
	}
	var terms []*sql.Node
	members := memberPattern.FindAllStringSubmatch(fragment, -1)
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
				p.newTermCall(function.SearchMembers, p.newNode(sql.Star, ""), function.TermExact, text, "", "."+name),
				p.newTermCall(function.SearchNestedAtAnyDepth, p.newNode(sql.Star, ""), function.TermExact, text, name, "")))
		}
	}
	if terms == nil {
		return nil
	}
	return p.joinTerms("and", terms)
}
