package search

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// ExpandEventFunction returns the expression over fields that a call such as event_level() stands for, or nil for any other name.
func ExpandEventFunction(name string, offset int, version Version) *sql.Node {
	p := parser{version: version, baseOffset: offset}
	suffix, hasPrefix := strings.CutPrefix(name, "event_")
	if attribute := convention.FindAttribute(suffix); hasPrefix && attribute != nil {
		return p.readAttribute(attribute)
	}
	return nil
}

// isLevelName reports whether the last part of name is, in any case, a conventional name of the level.
func isLevelName(name string) bool {
	lastPart := name[strings.LastIndexByte(name, '.')+1:]
	return slices.ContainsFunc(convention.Level.Fields, func(field string) bool { return strings.EqualFold(field, lastPart) })
}

func (p *parser) newFieldNodes(names []string) (fields []*sql.Node) {
	for _, name := range names {
		fields = append(fields, p.newNode(sql.Field, name))
	}
	return fields
}

// readAttribute returns the equivalent of [convention.Attribute.Resolve].
func (p *parser) readAttribute(attribute *convention.Attribute) *sql.Node {
	return p.newSearchCall(function.NormalizeAttribute, p.findAttribute(attribute), attribute.Name)
}

// findAttribute returns the value of attribute as the event spells it.
func (p *parser) findAttribute(attribute *convention.Attribute) *sql.Node {
	var lines, statuses []*sql.Node
	name := attribute.Name
	if attribute == convention.Level {
		name = p.markVersion(name)
		for _, status := range p.newFieldNodes(convention.StatusFields) {
			statuses = append(statuses, p.newCall(function.MatchFailureStatus, status))
		}
	}
	for _, line := range p.newFieldNodes(convention.LineFields) {
		lines = append(lines, p.newSearchCall(function.FindLineAttribute, line, name))
	}
	if p.version < Version2 {
		return p.newCall("coalesce", slices.Concat(p.newFieldNodes(attribute.Fields), lines, statuses)...)
	}
	return p.newCall("coalesce", slices.Concat(p.newFieldNodes(attribute.Fields), statuses, lines)...)
}

// matchLevels returns the term for the levels in names, which are separated by spaces, of the field name. The field level stands for
// the event's level, whichever field has that.
func (p *parser) matchLevels(name, names, written string) *sql.Node {
	switch field := p.newNode(sql.Field, name); {
	case p.version < Version2:
		return p.matchLevelsOrText(name, names, written)
	case name != convention.Level.Name:
		return p.matchField(name, function.TermLevel, names, "")
	default:
		// This equals its last operand. The first lets a row group in which every event has the field skip the rest.
		return p.newCall("or", p.newSearchCall(function.IsLevel, field, names),
			p.newCall("and", p.newCall("is null", field), p.newSearchCall(function.HasLevel, p.readAttribute(convention.Level), names)))
	}
}

// isOneLevelTerm reports whether a term of the field name reads the event's one level, and so no text that mentions a level.
func (p *parser) isOneLevelTerm(name string) bool {
	return p.version >= Version2 && name == convention.Level.Name
}

// matchLevelsOrText is matchLevels in Version1.
func (p *parser) matchLevelsOrText(name, names, written string) *sql.Node {
	term := p.matchField(name, function.TermLevel, names, written)
	if name != convention.Level.Name {
		return term
	}
	// An event without a level field also matches as it does for any other name. HasLevel has already parsed its line.
	elsewhere := []*sql.Node{p.newTermCall(function.SearchOutsideLines, p.newNode(sql.Star, ""), function.TermLevel, names, name, written)}
	if written != "" {
		for _, line := range p.newFieldNodes(convention.LineFields) {
			elsewhere = append(elsewhere, p.newTermCall(function.SearchValue, line, function.TermWords, written))
		}
	}
	// The alternatives for an event without the field keep their first element, by which the planner recognizes them.
	alternatives := term.Arguments[1].Arguments[1]
	alternatives.Arguments = []*sql.Node{
		alternatives.Arguments[0],
		p.newSearchCall(function.HasLevel, p.readAttribute(convention.Level), names),
		p.newCall("and", p.newCall("is null", p.newCall("coalesce", p.newFieldNodes(convention.Level.Fields)...)), p.joinTerms("or", elsewhere)),
	}
	return term
}

// matchTraceID returns the term for the events of the trace with the ID text, in any of its spellings. An event without the field
// trace_id also matches as it does for any other name.
func (p *parser) matchTraceID(text, written string) *sql.Node {
	term, id := p.matchField(convention.TraceID.Name, function.TermExact, text, written), convention.TraceID.Normalize(value.NewString(text))
	if id == "" {
		return term
	}
	term.Arguments[0] = p.newCall("=", p.readAttribute(convention.TraceID), p.newNode(sql.String, id))
	// The files' filters serve these phrases, so only the few events that have one are compared.
	var spellings []*sql.Node
	for _, spelling := range convention.ListTraceIDTokens(id) {
		spellings = append(spellings, p.matchPhrase(spelling))
	}
	return p.newCall("and", p.joinTerms("or", spellings), term)
}
