package search

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// maxPrefixCount bounds the leading parts of a dotted name that are tried as the name of an array.
	maxPrefixCount = 16
	// minPastedWordRun is the number of adjacent plain words from which a search may be one pasted line.
	minPastedWordRun = 3
)

var (
	// textNames lists the conventional last parts of the name of an event's text.
	textNames = []string{"message", "msg", "log", "body"}

	namePattern = regexp.MustCompile(`^[^\s:：=<>!()"'‘“”„«「\x60\\]+(?:\([\w-]+\))?`)
	datePattern = regexp.MustCompile(`^\d{4}-\d\d?-\d\d?$`)
	// separatorPattern follows a name. Its group is the operator, unless that is after a colon.
	separatorPattern = regexp.MustCompile(`^(?:\s+:\s+|[:：]\s*|\s*(==|=~|!=|!~|<>|>=|<=|[=<>])\s*)`)
	operatorPattern  = regexp.MustCompile(`^(!=|>=|<=|[=<>])\s*[^\s)]`)
	rangePattern     = regexp.MustCompile(`^([\[{])\s*"?([^\s"]+)"?\s+(?i:TO)\s+"?([^\s"\]}]+)"?\s*([\]}])`)
	// numberRangePattern has the groups of rangePattern.
	numberRangePattern = regexp.MustCompile(`^()(-?\d+(?:\.\d+)?)\.\.(-?\d+(?:\.\d+)?)()\b`)
)

func hasLastPart(name string, candidates []string) bool {
	return slices.Contains(candidates, strings.ToLower(name[strings.LastIndexByte(name, '.')+1:]))
}

// parseFieldTerm parses a name, a separator and a value or a group of values. Otherwise it consumes nothing and returns nil.
func (p *parser) parseFieldTerm() *sql.Node {
	start, name := p.index, namePattern.FindString(p.getRest())
	if p.index += len(name); name == "" && strings.HasPrefix(p.getRest(), `"`) {
		name, _ = p.readText()
	}
	separator := separatorPattern.FindStringSubmatch(p.getRest())
	if name == "" || separator == nil || p.acceptPrefix(separator[0]) && p.isAtGroupEnd() {
		p.index = start
		return nil
	}
	if term := p.parsePatternValue(name); term != nil {
		return term
	}
	if name == "_exists_" {
		name, _ = p.readText()
		p.Fields = append(p.Fields, name)
		return p.matchField(name, function.TermValuePattern, "*", "")
	}
	// Other text after an equals sign, as in err=<nil>, only looks like a comparison, a range or a group.
	isPair := separator[0] == ":" || (separator[0] == "=" || separator[0] == "==") && !strings.ContainsAny(p.getRest()[:1], "<>=!([{")
	if group := pastedGroupPattern.FindString(p.getRest()); !isPair && p.longestWordRun >= minPastedWordRun && isAmbiguousGroup(group) {
		p.index += len(group)
		p.addWarning("%.40q is searched for as text; to exclude a value of a field, write name:(NOT value)", p.source[start:p.index])
		return p.matchPhrase(p.source[start:p.index])
	}
	p.Fields = append(p.Fields, name)
	var term *sql.Node
	if rest := p.getRest(); slices.Contains([]string{"", "="}, separator[1]) && (rest[0] == '(' || strings.HasPrefix(rest, "NOT ")) {
		term = p.parseUnary(name, false)
	} else {
		term = p.parseFieldValue(name, p.source[start:p.index], separator[1])
	}
	switch {
	case name == batch.TimeName:
		return term
	case !isPair && !p.isOneLevelTerm(name):
		return p.allowText(term, p.source[start:p.index]) // As in "error: disk full" and "retries = 3".
	case p.isNegated:
	case p.longestWordRun >= minPastedWordRun || separator[0] != ":" && len(strings.Trim(p.pastedText, "() ")) > p.index-start:
		return p.allowPastedLine(term, p.source[start:p.index])
	}
	return term
}

// parseFieldValue parses what follows label, which is the name as it was written and its separator.
func (p *parser) parseFieldValue(name, label, operator string) *sql.Node {
	start := p.index
	if operator == "=" || operator == "==" {
		operator = "" // Only := is exact.
	} else if match := operatorPattern.FindStringSubmatch(p.getRest()); operator == "" && match != nil {
		operator = match[1]
		p.index += len(operator)
		p.skipSpace()
	}
	for _, pattern := range []*regexp.Regexp{rangePattern, numberRangePattern} {
		if bounds := pattern.FindStringSubmatch(p.getRest()); operator == "" && bounds != nil && p.acceptPrefix(bounds[0]) {
			return p.newCall("and", p.matchBound(name, ">", bounds[2], bounds[1] != "{", label+bounds[0]), p.matchBound(name, "<", bounds[3], bounds[4] != "}", label+bounds[0]))
		}
	}
	text, isQuoted := p.readText()
	written := label + p.source[start:p.index]
	switch operator {
	case "":
		if name != batch.TimeName && !isLevelName(name) && (hasLastPart(name, textNames) || !isScalarOrNetwork(text)) {
			p.addSubstringTerm(label, text, isQuoted)
		}
		return p.matchFieldValue(name, text, isQuoted, written)
	case "!=", "<>":
		return p.negateTerm(p.matchFieldValue(name, text, isQuoted, ""))
	case "=":
		if name == batch.TimeName {
			return p.matchFieldValue(name, text, isQuoted, written)
		}
		return p.matchField(name, function.TermExact, text, written)
	case "=~":
		return p.matchField(name, function.TermRegexp, text, "")
	case "!~":
		return p.negateTerm(p.matchField(name, function.TermRegexp, text, ""))
	}
	return p.matchBound(name, operator[:1], derivePlainSpelling(text, isQuoted), len(operator) > 1, written)
}

func (p *parser) matchFieldValue(name, text string, isQuoted bool, written string) *sql.Node {
	return p.matchSpellings(text, isQuoted, func(spelling string) *sql.Node { return p.matchFieldSpelling(name, spelling, isQuoted, written) })
}

func (p *parser) matchFieldSpelling(name, text string, isQuoted bool, written string) *sql.Node {
	operator := function.TermValue
	switch {
	case text == "*" && !isQuoted:
		// The text "error:" is no evidence of a field, but 10.0.0.1:* is an address with any port.
		if operator = function.TermValuePattern; name[0] < '0' || name[0] > '9' {
			written = ""
		}
	case name == batch.TimeName && datePattern.MatchString(text):
		nextDay := p.newCall("+", p.newNode(sql.String, text), p.newNode(sql.String, "1 day"))
		return p.newCall("and", p.matchBound(name, ">", text, true, written), p.newCall("<", p.newNode(sql.Field, name), nextDay))
	case name == batch.TimeName:
		return p.newCall("=", p.newNode(sql.Field, name), p.newNode(sql.String, text))
	case hasLastPart(name, textNames):
		operator, text = chooseWordsOperator(text, isQuoted)
	case isLevelName(name) && convention.FindLevel(text) >= 0:
		return p.matchLevels(name, convention.Levels[convention.FindLevel(text)][0], written)
	case strings.Contains(text, "*") && !isQuoted:
		operator = function.TermValuePattern
	case name == convention.TraceID.Name:
		return p.matchTraceID(text, written)
	default:
		if _, err := netip.ParsePrefix(text); err == nil {
			operator = function.TermNetwork
		}
	}
	return p.matchField(name, operator, text, written)
}

// matchBound returns the term for the values on one side of bound. direction is < or >.
func (p *parser) matchBound(name, direction, bound string, isInclusive bool, written string) *sql.Node {
	operator := direction
	if isInclusive {
		operator += "="
	}
	switch level := convention.FindLevel(bound); {
	case bound == "*":
		return p.matchField(name, function.TermValuePattern, "*", written)
	case name == batch.TimeName:
		return p.newCall(operator, p.newNode(sql.Field, name), p.newNode(sql.String, bound))
	case level >= 0 && isLevelName(name):
		var names []string
		for index, spellings := range convention.Levels {
			if index == level && isInclusive || index != level && index > level == (direction == ">") {
				names = append(names, spellings[0])
			}
		}
		return p.matchLevels(name, strings.Join(names, " "), written)
	case isLevelName(name) && convention.FindLevel(strings.TrimRight(bound, "234")) >= 0:
		panic(p.newError("a level as a bound must be written without its digit, as in level:>=error"))
	}
	fieldUnit := function.FindFieldUnit(name)
	if p.warnAboutBound(bound, fieldUnit); fieldUnit != "" {
		operator += function.BoundUnitSeparator + fieldUnit
	}
	return p.matchField(name, operator, bound, written)
}

// matchField applies a term to the field name. In an event without that field, it applies to the members of an object with the
// name and to the nested fields with it, and the text as it was written matches too, unless that is empty.
func (p *parser) matchField(name, operator, text, written string) *sql.Node {
	field, anyField := p.newNode(sql.Field, name), p.newNode(sql.Star, "")
	direct, isAbsent := p.newTermCall(function.SearchValue, field, operator, text), p.newCall("is null", field)
	if operator == function.TermValuePattern && text == "*" {
		direct = p.newCall("not", isAbsent)
	}
	if p.isOneLevelTerm(name) {
		written = ""
	}
	fallbacks := []*sql.Node{
		p.newTermCall(function.SearchMembers, anyField, operator, text, name+"."),
		p.newTermCall(function.SearchNested, anyField, operator, text, name, written),
	}
	for index := 1; index < len(name)-1 && len(fallbacks) < 2+maxPrefixCount; index++ {
		if name[index] == '.' {
			fallbacks = append(fallbacks, p.newTermCall(function.SearchNested, p.newNode(sql.Field, name[:index]), operator, text, name[index+1:], ""))
		}
	}
	conditions := []*sql.Node{isAbsent, p.newCall("or", fallbacks...)}
	if p.isOneLevelTerm(name) {
		level := p.findAttribute(convention.Level)
		conditions = append(conditions, p.newCall("or", p.newCall("is null", level), p.newTermCall(function.SearchValue, level, operator, text)))
	}
	return p.newCall("or", direct, p.newCall("and", conditions...))
}
