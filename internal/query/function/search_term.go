package function

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// The operators of a search term, besides <, <=, > and >=.
const (
	// TermWords matches a phrase in any string or member name, and TermWordsPattern one with wildcards.
	TermWords        = "words"
	TermWordsPattern = "words like"
	// TermValue and TermValuePattern differ from those in that an identifier must match as a whole.
	TermValue        = "value"
	TermValuePattern = "value like"
	// TermExact matches the whole string, in its case.
	TermExact = "="
	// TermLevel is TermValue for each spelling of a log level.
	TermLevel = "level"
	// TermNetwork is TermValue for a CIDR prefix, and also matches each address in it, with or without a port.
	TermNetwork = "network"
	// TermPlainNumber matches every number and the text of one.
	TermPlainNumber = "plain number"
	// TermRegexp matches a regular expression in any string.
	TermRegexp = "~"
)

// Version2Suffix follows each operator in a search of version 2. Such a term matches an address or a dotted name only as a whole, and
// never a spelling that lacks the tokens of its constraint. The suffix also gives its plan another cache key.
const Version2Suffix = "/2"

// searchTerm is a predicate on a string, a number or a boolean.
//
// Invariant: the token sets and the finder of the constraint also hold for JSON text that has a matching value.
type searchTerm struct {
	constraint  Constraint
	matchString func(meter *Meter, text string) bool
	// matchScalar decides the other kinds in constraint.Kinds.
	matchScalar func(value.Value) bool
	// alternatives, if set, takes the place of a finder: a matching value has one of them.
	alternatives []*phrase
	// matchesNames applies matchString to the member names in an array too.
	matchesNames bool
	isVersion2   bool
	// integerPart, unless empty, is the part before the decimal point of the number that the term matches, without its sign.
	integerPart string
	// hasOtherSpellings is set if the term matches that number in a line that has none of the token sets, as 12500000.0 does 1.25E7.
	hasOtherSpellings bool
}

// mayMatchWithin reports whether line may hold a matching value. It costs less than parsing line.
func (t *searchTerm) mayMatchWithin(meter *Meter, line string) bool {
	meter.Charge(len(t.alternatives) * (20 + len(line)/8))
	return t.alternatives == nil || slices.ContainsFunc(t.alternatives, func(p *phrase) bool { return p.matchString(meter, line, false) })
}

func (t *searchTerm) matchValue(meter *Meter, v value.Value) bool {
	if v.Kind == value.String {
		return t.matchString(meter, v.Text)
	}
	return t.constraint.AllowsKind(v.Kind) && t.matchScalar(v)
}

func newSearchTerm(kernel *Kernel, operator, text string) (*searchTerm, error) {
	operator, isVersion2 := strings.CutSuffix(operator, Version2Suffix)
	term, err := newOperatorTerm(kernel, operator, text, isVersion2)
	if err != nil {
		return nil, err
	}
	term.isVersion2 = isVersion2
	return term, nil
}

func newOperatorTerm(kernel *Kernel, operator, text string, keepsNames bool) (*searchTerm, error) {
	kernel.PreparationCost += 8000 + 100*len(text)
	switch operator {
	case TermWords, TermValue:
		if number, suffixes := splitQuantity(text); operator == TermWords && suffixes != nil {
			kernel.PreparationCost += 500 * len(suffixes)
			return newQuantityTerm(number, suffixes).addScalars(text, true), nil
		}
		return newPhraseTerm(text, operator == TermValue, false, keepsNames).addScalars(text, operator == TermWords), nil
	case TermWordsPattern, TermValuePattern:
		return newPatternTerm(text, operator == TermValuePattern, keepsNames), nil
	case TermExact:
		term := &searchTerm{matchString: func(_ *Meter, other string) bool { return other == text }}
		term.constraint = Constraint{Kinds: 1 << value.String, TokenSets: [][]uint64{hashTokens(text)}, Finder: newTokenFinder(text)}
		return term.addScalars(text, false), nil
	case TermLevel:
		kernel.PreparationCost += 2000 * len(text)
		return newLevelTerm(text), nil
	case TermNetwork:
		return newNetworkTerm(text, keepsNames)
	case TermPlainNumber:
		return newPlainNumberTerm(), nil
	case TermRegexp:
		expression, err := kernel.compileRegexp(text, "")
		return &searchTerm{constraint: Constraint{Kinds: 1 << value.String}, matchString: expression.matchString}, err
	}
	if comparison, fieldUnit, _ := strings.Cut(operator, BoundUnitSeparator); MirroredOperators[comparison] != "" {
		return newBoundTerm(*Find(comparison).Accepts, text, fieldUnit), nil
	}
	return nil, fmt.Errorf("unknown operator %.40q", operator)
}

func newPaddedPhrase(text string, hasWildcards bool) *phrase {
	p := newPhrase(text, hasWildcards)
	if !hasWildcards || !strings.Contains(text, "*") {
		p.allowPadding()
	}
	return p
}

// newWrittenTerm matches text, a field's term as it was written, in any string. With keepsNames, its value must end where a name does.
func newWrittenTerm(text string, keepsNames bool) *searchTerm {
	p := newPaddedPhrase(text, true)
	if keepsNames {
		p = p.requireWholeNames(text, noName, fieldValue)
	}
	return &searchTerm{constraint: p.getConstraint(), matchString: func(meter *Meter, other string) bool { return p.matchString(meter, other, false) }}
}

func newPhraseTerm(text string, keepsIdentifiers, hasWildcards, keepsNames bool) *searchTerm {
	p := newPaddedPhrase(text, hasWildcards)
	// valuePhrase replaces p for a value that is no sentence.
	var valuePhrase *phrase
	if keepsNames {
		if p = p.requireWholeNames(text, noName, noName); keepsIdentifiers {
			valuePhrase = p.requireWholeNames(text, fieldValue, fieldValue)
		}
	}
	return &searchTerm{
		constraint: p.getConstraint(),
		matchString: func(meter *Meter, other string) bool {
			switch isWhole := keepsIdentifiers && (other == "" || isIdentifier(other, text)); {
			case valuePhrase == nil || isWhole && !isWholeName(other):
				return p.matchString(meter, other, isWhole)
			case !p.matchString(meter, other, false):
				return false
			case isWholeName(other):
				return p.matchString(meter, other, true) || p.matchString(meter, findSimpleName(other), true)
			}
			return isSentence(other) || valuePhrase.matchString(meter, other, false)
		},
	}
}

var (
	// unitSuffixes lists what may follow a number in its token. Each costs a probe of the token filters.
	unitSuffixes = []string{"", "ns", "us", "µs", "ms", "s", "m", "h", "kb", "mb", "gb", "kib", "mib", "gib"}
	// quantityPattern excludes longer numbers, which are usually IDs.
	quantityPattern = regexp.MustCompile(`^(\d{1,6}(?:\.\d{1,9})?)(?: ?(\pL{1,3}))?$`)
)

// splitQuantity returns the number in text and the suffixes with which it matches: any unit for 1532, and "ms" or " ms" for 1532ms.
// suffixes is nil if text is no quantity.
func splitQuantity(text string) (number string, suffixes []string) {
	switch match := quantityPattern.FindStringSubmatch(text); {
	case match == nil || !slices.Contains(unitSuffixes, strings.ToLower(match[2])):
		return "", nil
	case match[2] == "":
		return match[1], unitSuffixes
	default:
		return match[1], []string{match[2], " " + match[2]}
	}
}

// newQuantityTerm matches the phrase of number and one of suffixes. The finders of number serve them all.
func newQuantityTerm(number string, suffixes []string) *searchTerm {
	p := newPhrase(number, false)
	p.readings, p.tokenSets, p.commonPrefix = nil, nil, number
	for _, suffix := range suffixes {
		p.readings = append(p.readings, []string{string(token.AppendNormalized(nil, []byte(number+suffix)))})
		p.tokenSets = append(p.tokenSets, hashTokens(number+suffix))
	}
	return &searchTerm{
		constraint:  p.getConstraint(),
		matchString: func(meter *Meter, other string) bool { return p.matchString(meter, other, false) },
	}
}

// isIdentifier reports whether text, which is not empty, is a name such as cart-api, a number, version or address such as 1.2.3 or v1.2
// or, if the search term is one too, an absolute path. One that has another as a part identifies something else.
func isIdentifier(text, term string) bool {
	punctuation := "-"
	if text[0] == '/' && strings.HasPrefix(term, "/") {
		return !strings.ContainsAny(text, " ?")
	} else if '0' <= text[0] && text[0] <= '9' || text[0] == '-' || isPrefixedVersion(text, term) {
		punctuation = "-."
	}
	return !strings.ContainsFunc(text, func(character rune) bool {
		return !token.IsJoining(character) && !strings.ContainsRune(punctuation, character)
	})
}

// isPrefixedVersion reports whether text is a version such as v1.2.3 or, if the search term starts like one too, v1.2.3-rc1.
func isPrefixedVersion(text, term string) bool {
	if !hasVersionPrefix(text) {
		return false
	}
	suffix := strings.TrimLeft(text[1:], "0123456789.")
	return suffix == "" || suffix[0] == '-' && hasVersionPrefix(term)
}

// hasVersionPrefix reports whether text starts like v1.2.
func hasVersionPrefix(text string) bool {
	if text == "" || text[0] != 'v' && text[0] != 'V' {
		return false
	}
	rest := strings.TrimLeft(text[1:], "0123456789")
	return len(rest) < len(text)-1 && len(rest) > 1 && rest[0] == '.' && '0' <= rest[1] && rest[1] <= '9'
}

// addScalars makes t match the number or boolean that text spells. With ignoresSign, 5 matches -5, as it does in a string.
func (t *searchTerm) addScalars(text string, ignoresSign bool) *searchTerm {
	var scalars []value.Value
	if lower := strings.ToLower(text); lower == "true" || lower == "false" {
		scalars = append(scalars, value.NewBool(lower == "true"))
	} else if number, ok := value.ReadNumber(text); ok {
		scalars = append(scalars, number)
		if negative, ok := value.ReadNumber("-" + text); ok && ignoresSign {
			scalars = append(scalars, negative)
		}
		// JSON text may spell the fraction differently.
		shortest := string(number.Normalize().AppendJSON(nil))
		integerPart, _, _ := strings.Cut(shortest, ".")
		t.hasOtherSpellings = integerPart != text
		if strings.ContainsAny(shortest, "eE") {
			integerPart, _, _ = strings.Cut(strconv.FormatFloat(number.Float(), 'f', -1, 64), ".")
		}
		if t.hasOtherSpellings {
			t.constraint.Finder, t.constraint.PlainFinder = nil, nil
		}
		if integerPart != text {
			t.constraint.TokenSets = append(t.constraint.TokenSets, hashTokens(integerPart))
		}
		t.integerPart = strings.TrimPrefix(integerPart, "-")
	}
	contains, constraint := newValueSet(scalars)
	t.constraint.Kinds |= constraint.Kinds
	t.matchScalar, t.constraint.MayMatchBetween = contains, constraint.MayMatchBetween
	return t
}

// newPatternTerm also matches the text of numbers and booleans.
func newPatternTerm(pattern string, keepsIdentifiers, keepsNames bool) *searchTerm {
	term, literals := newPhraseTerm(pattern, keepsIdentifiers, true, keepsNames), strings.Split(strings.ToLower(pattern), "*")
	if strings.Trim(pattern, "*") == "" {
		term.constraint.TokenSets, term.matchString = nil, func(*Meter, string) bool { return true }
	}
	if strings.Trim(pattern, "*0123456789.-") == "" {
		term.constraint.Kinds |= getClassBits(value.Int)
	}
	if matchLiteralsInOrder("true", literals) || matchLiteralsInOrder("false", literals) {
		term.constraint.Kinds |= 1 << value.Bool
	}
	term.matchScalar = func(v value.Value) bool {
		var buffer [32]byte
		return matchLiteralsInOrder(value.ViewString(v.AppendJSON(buffer[:0])), literals)
	}
	return term
}

func newNetworkTerm(text string, keepsNames bool) (*searchTerm, error) {
	network, err := netip.ParsePrefix(text)
	literal := newPhraseTerm(text, true, false, keepsNames)
	return &searchTerm{constraint: Constraint{Kinds: 1 << value.String}, matchString: func(meter *Meter, other string) bool {
		meter.Charge(200 + len(other))
		address, err := netip.ParseAddr(other)
		if err != nil {
			endpoint, _ := netip.ParseAddrPort(other) // No network contains the zero address.
			address = endpoint.Addr()
		}
		return network.Contains(address.Unmap()) || literal.matchString(meter, other)
	}}, err
}

// newLevelTerm takes the names of levels, separated by spaces.
func newLevelTerm(names string) *searchTerm {
	var spellings []*searchTerm
	var candidates []value.Value
	var alternatives []*phrase
	for name := range strings.FieldsSeq(names) {
		for _, spelling := range convention.Levels[max(convention.FindLevel(name), 0)] {
			spellings, candidates = append(spellings, newPhraseTerm(spelling, true, false, false)), append(candidates, value.NewString(spelling))
			alternatives = append(alternatives, newPhrase(spelling, false))
			if number, ok := value.ReadNumber(spelling); ok {
				candidates = append(candidates, number)
			}
		}
	}
	contains, constraint := newValueSet(candidates)
	constraint.HasVersion1Tokens = false
	return &searchTerm{constraint: *constraint, alternatives: alternatives, matchScalar: contains, matchString: func(meter *Meter, text string) bool {
		meter.Charge(len(spellings) * (20 + len(text)))
		return slices.ContainsFunc(spellings, func(term *searchTerm) bool { return term.matchString(meter, text) })
	}}
}
