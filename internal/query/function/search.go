package function

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// The functions that the search syntax is translated into. Each takes a subject, and the operator and the text of a term.
const (
	// SearchValue is true if the term matches the subject or, at any depth, a value in it.
	SearchValue = "search value"
	// SearchMembers is SearchValue for the fields whose names start with a further argument, and end with an optional last one.
	SearchMembers = "search members"
	// SearchNested takes a name and a text too. It is true if the term matches a member with that name in an array, or in a string
	// of JSON or logfmt, or if a string has the text, which may be empty or have wildcards.
	SearchNested = "search nested"
	// SearchNestedAtAnyDepth is SearchNested in which the member of a string may also be inside any of its objects.
	SearchNestedAtAnyDepth = "search nested at any depth"
)

// maxSearchDepth bounds the recursion over JSON. It is above the nesting limit of ingest.
const maxSearchDepth = 128

func registerSearchFunctions() {
	register(SearchValue+","+SearchMembers, Function{Signature: "xss|ss", prepare: prepareSearchValue})
	register(SearchNested, Function{Signature: "xssss", prepare: prepareSearchNested})
	register(SearchNestedAtAnyDepth, Function{Signature: "xssss", prepare: func(kernel *Kernel, a []value.Value) error {
		return prepareNestedMatch(kernel, a, (*searchTerm).matchEmbeddedAtAnyDepth)
	}})
}

func prepareSearchValue(kernel *Kernel, a []value.Value) error {
	term, err := newSearchTerm(kernel, a[1].Text, a[2].Text)
	if err != nil {
		return err
	}
	operator := strings.TrimSuffix(a[1].Text, Version2Suffix)
	term.matchesNames = operator == TermWords || operator == TermWordsPattern
	constraint := term.constraint
	constraint.Kinds |= 1 << value.Array
	constraint.CoversArrays, constraint.NamePrefix = true, getOptional(a, 3, value.Value{}).Text
	constraint.NameSuffix = getOptional(a, 4, value.Value{}).Text
	kernel.Constraint = &constraint
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		return value.NewBool(term.matchAnyValue(meter, a[0], ""))
	}
	return nil
}

// matchAnyValue reports whether t matches v or a value in it. Unless name is empty, that must be within a member with the name.
func (t *searchTerm) matchAnyValue(meter *Meter, v value.Value, name string) bool {
	if v.Kind != value.Array {
		return name == "" && t.matchValue(meter, v)
	} else if name != "" {
		name = "." + name + "."
	}
	return t.constraint.Finder.mayMatch(v.Text) && t.matchJSON(meter, gjson.Parse(v.Text), ".", name, 0)
}

// matchJSON is matchAnyValue for the element at path. Both path and requiredPart, unless it is empty, start and end with a dot.
func (t *searchTerm) matchJSON(meter *Meter, element gjson.Result, path, requiredPart string, depth int) bool {
	if meter.Charge(50 + len(element.Raw) + len(path)); strings.Contains(path, requiredPart) {
		requiredPart = ""
	}
	switch {
	case element.Type == gjson.Number && strings.ContainsAny(element.Raw, "eE"):
		return requiredPart == "" && t.matchString(meter, element.Raw) // A token filter has only this spelling.
	case element.Type == gjson.Number && t.isVersion2 && t.integerPart != "" && !hasIntegerPart(element.Raw, t.integerPart):
		return false // It is equal at most after rounding, and has other tokens.
	case element.Type != gjson.JSON:
		return requiredPart == "" && t.matchValue(meter, embedded.ConvertJSON(element))
	}
	for key, member := range element.ForEach {
		if t.matchesNames && key.Type == gjson.String && t.matchString(meter, key.Str) {
			return true
		}
		memberPath := path
		if requiredPart != "" && key.Type == gjson.String {
			memberPath += key.Str + "."
		}
		if depth < maxSearchDepth && t.matchJSON(meter, member, memberPath, requiredPart, depth+1) {
			return true
		}
	}
	return false
}

func hasIntegerPart(number, digits string) bool {
	integerPart, _, _ := strings.Cut(strings.TrimPrefix(number, "-"), ".")
	return integerPart == digits
}

// matchEmbedded reports whether t matches the field name of line, which may be JSON or logfmt.
func (t *searchTerm) matchEmbedded(meter *Meter, line, name string) bool {
	meter.Charge(100 + 3*len(line))
	for candidate, content := range embedded.ListFields(line) {
		if rest, isInside := cutNamePrefix(name, candidate); isInside && t.matchAnyValue(meter, content, rest) {
			return true
		} else if rest, isMember := cutNamePrefix(candidate, name); isMember && rest != "" && t.matchAnyValue(meter, content, "") {
			return true
		}
	}
	return false
}

// matchEmbeddedAtAnyDepth is matchEmbedded for a member of any object in line.
func (t *searchTerm) matchEmbeddedAtAnyDepth(meter *Meter, line, name string) bool {
	meter.Charge(100 + 3*len(line))
	for candidate, content := range embedded.ListFields(line) {
		parent, hasSuffix := strings.CutSuffix(candidate, name)
		if hasSuffix && (parent == "" || strings.HasSuffix(parent, ".")) && t.matchAnyValue(meter, content, "") || t.matchAnyValue(meter, content, name) {
			return true
		}
	}
	return false
}

// cutNamePrefix reports whether the dotted name equals prefix or is inside it, and returns its remaining parts.
func cutNamePrefix(name, prefix string) (rest string, isFound bool) {
	if rest, isFound = strings.CutPrefix(name, prefix); !isFound || rest == "" {
		return "", isFound
	}
	return strings.CutPrefix(rest, ".")
}

func prepareSearchNested(kernel *Kernel, a []value.Value) error {
	return prepareNestedMatch(kernel, a, (*searchTerm).matchEmbedded)
}

func prepareNestedMatch(kernel *Kernel, a []value.Value, matchLine func(t *searchTerm, meter *Meter, line, name string) bool) error {
	term, err := newSearchTerm(kernel, a[1].Text, a[2].Text)
	if err != nil {
		return err
	}
	name, text, nameFinder := a[3].Text, a[4].Text, newTokenFinder(a[3].Text)
	// text contains both the name and the term, so either finder serves it too.
	constraint := &Constraint{Kinds: 1<<value.String | 1<<value.Array, CoversArrays: true, Finder: cmp.Or(term.constraint.Finder, nameFinder)}
	var nameHashes []uint64
	for part := range strings.SplitSeq(name, ".") {
		nameHashes = append(nameHashes, hashTokens(part)...)
	}
	for _, set := range term.constraint.TokenSets {
		constraint.TokenSets = append(constraint.TokenSets, slices.Concat(nameHashes, set))
	}
	if constraint.TokenSets == nil || term.hasOtherSpellings {
		constraint.TokenSets = [][]uint64{nameHashes}
	}
	textTerm := newWrittenTerm(text, term.isVersion2)
	if text != "" {
		constraint.TokenSets = append(constraint.TokenSets, textTerm.constraint.TokenSets...)
	}
	// The text app=cart is a phrase of the line app=cart-api, but an identifier must match whole. Punctuation after a value is no part of it.
	isPair, termText := strings.HasPrefix(text, name+"="), a[2].Text
	hasIdentifierField := func(line value.Value) bool {
		content := embedded.FindField(line.Text, name).Text
		return line.Kind == value.String && content != "" && !strings.HasSuffix(content, ".") && !strings.ContainsAny(content, `,;)"`) &&
			(isIdentifier(content, termText) || term.isVersion2 && isWholeName(content))
	}
	// Parsing a line can yield tokens that its text lacks, as 5e1 is 50 and \u0061 is a, and it removes one more level of escapes than a
	// reading does. A token filter would skip such a line.
	hasTokens := func(meter *Meter, line string) bool {
		if !term.isVersion2 || !strings.Contains(line, `\u00`) && !strings.Contains(line, `\\`) &&
			(term.integerPart == "" || term.hasOtherSpellings || token.ContainsAtBoundaries(value.ViewBytes(line), value.ViewBytes(term.integerPart))) {
			return true
		}
		meter.Charge(20 * len(line))
		return token.ContainsHashes(value.ViewBytes(line), constraint.TokenSets)
	}
	kernel.Constraint = constraint
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		if a[0].Kind != value.String && a[0].Kind != value.Array || !nameFinder.mayMatch(a[0].Text) || !constraint.Finder.mayMatch(a[0].Text) {
			return value.NewBool(false)
		}
		return value.NewBool(a[0].Kind == value.String && term.mayMatchWithin(meter, a[0].Text) && matchLine(term, meter, a[0].Text, name) && hasTokens(meter, a[0].Text) ||
			term.matchAnyValue(meter, a[0], name) || text != "" && textTerm.matchAnyValue(meter, a[0], "") && (!isPair || !hasIdentifierField(a[0]) || containsDelimitedPair(meter, a[0].Text, text)))
	}
	return nil
}

// containsDelimitedPair reports whether line has pair, in any case, other than as a part of a URL or of a longer name or value.
func containsDelimitedPair(meter *Meter, line, pair string) bool {
	const delimiters = " \t\r\n\"'()[]{},;\\"
	meter.Charge(5 * len(line))
	line, pair = " "+strings.ToLower(line)+" ", strings.ToLower(pair)
	for {
		start := 1 + strings.Index(line[1:len(line)-1], pair)
		if start == 0 {
			return false
		}
		end := start + len(pair)
		if strings.Contains(delimiters, line[start-1:start]) && strings.Contains(delimiters, strings.TrimLeft(line[end:], ".:")[:1]) {
			return true
		}
		line = line[end-1:]
	}
}
