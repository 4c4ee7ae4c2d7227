package convention

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// maxSourcePrefixBytes bounds the text in which sourcePrefixPattern is matched.
const maxSourcePrefixBytes = 512

var (
	// letterLevelPattern is the first word of a line of klog, glog or logcat. Its letter is a key of letterLevels.
	letterLevelPattern = regexp.MustCompile(`^[IWEF](?:[01]\d[0-3]\d$|/)`)
	letterLevels       = map[byte]string{'I': "info", 'W': "warn", 'E': "error", 'F': "fatal"}
	// sourcePrefixPattern is a header that names a host or a program in plain words: that of RFC 3164, RFC 5424, rsyslog or Docker Compose.
	sourcePrefixPattern = regexp.MustCompile(`^(?:<\d{1,3}>)?(?:[A-Z][a-z]{2} +\d\d? [\d:.]+ \S+ \S+:|1 \d{4}-\S+(?: \S+){4}|\d\S+ \S+ \S+\[\d+\]:|\S+ +\|)`)
	// headerWords lists the words without a digit that timestamps and container runtimes write.
	headerWords = strings.Fields("Mon Tue Wed Thu Fri Sat Sun Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec AM PM UTC GMT stdout stderr F P")
)

// FindInLine is FindFieldInLine, except that it returns an empty string for a Level that line only mentions, as
// "cannot set level=debug" does. It also does so for a level that is spelled with other tokens, such as 5e1, which a token
// filter would not find.
func (a *Attribute) FindInLine(line string) value.Value {
	found := a.FindFieldInLine(line)
	if a != Level || found.Kind == value.Null {
		return found
	}
	if !embedded.IsObject(line) && !isLevelOfLine(line, normalizeLevel(found)) || !hasLevelTokens(line, found) {
		return value.NewString("")
	}
	return found
}

// hasLevelTokens reports false if found, a field of line, is a level whose token line lacks.
func hasLevelTokens(line string, found value.Value) bool {
	if found.Kind == value.String && !token.MayHaveEscapes(value.ViewBytes(line)) {
		return true
	}
	text := value.ViewBytes(line)
	if written := value.ViewBytes(found.Normalize().String()); token.IsPlain(written) && token.ContainsAtBoundaries(text, written) {
		return true
	}
	level := FindLevel(normalizeLevel(found))
	return level < 0 || token.ContainsHashes(text, HashLevelSpellings(level))
}

// HashLevelSpellings returns the token hashes of each spelling of Levels[level].
func HashLevelSpellings(level int) (sets [][]uint64) {
	for _, spelling := range Levels[level] {
		sets = append(sets, token.AppendHashes(nil, []byte(spelling)))
	}
	return sets
}

// isLevelOfLine reports whether level, the normal form of a field of line, is the level of line itself. The text before that field must
// state no other level. It must also consist of a header and pairs, unless the header states the same level.
func isLevelOfLine(line, level string) bool {
	if contradictsPriority(line, level) {
		return false
	}
	// hasProse is set by a plain word, and reset at the end of the brackets that have it.
	var isStated, isInBrackets, hasProse bool
	wordCount, prefixWordCount := 0, -1
	for word := range embedded.ListWords(line) {
		wordCount++
		if strings.HasPrefix(word, `{"`) {
			object := line[max(strings.Index(line, "{"), 0):]
			return isStated || !hasProse && embedded.IsObject(object) && normalizeLevel(Level.FindFieldInLine(object)) == level
		}
		header, isInBracketsAfter := word, isInBrackets
		if index := strings.LastIndexAny(word, "[]"); index >= 0 && !strings.Contains(word, `"`) {
			isInBrackets, isInBracketsAfter = isInBrackets || word[0] == '[', word[index] == '['
		}
		if key, text := embedded.SplitPair(word); key != "" {
			if _, isLevelField := Level.fieldRanks[strings.TrimLeft(key, "[({")]; isLevelField {
				// A pair such as severity=high states no level, so it does not contradict a later one.
				if other := normalizeLevel(value.NewString(text)); other != "" || level == "" {
					return other == level && (isStated || !hasProse)
				}
			}
			header = key[:strings.LastIndexAny(key, ":]|")+1]
		}
		switch stated, isMarked := findStatedLevel(header, level); {
		case stated != "" && stated != level:
			return false
		case stated != "":
			isStated = isStated || isMarked && !hasProse
		case isProse(header):
			if prefixWordCount < 0 {
				prefixWordCount = len(strings.Fields(sourcePrefixPattern.FindString(line[:min(len(line), maxSourcePrefixBytes)])))
			}
			if hasProse = wordCount > prefixWordCount; hasProse && !isInBrackets {
				return isStated
			}
		}
		isInBrackets, hasProse = isInBracketsAfter, hasProse && isInBracketsAfter
	}
	return isStated
}

// contradictsPriority reports whether line starts with a syslog priority of a warning or an error, and level is less severe.
// Forwarders give a lower priority to any line, so that one contradicts nothing.
func contradictsPriority(line, level string) bool {
	const severityCount, warningSeverity = 8, 4
	rest, hasBracket := strings.CutPrefix(line, "<")
	if !hasBracket {
		return false
	}
	digits, _, _ := strings.Cut(rest, ">")
	priority, err := strconv.ParseUint(digits, 10, 8)
	return err == nil && priority%severityCount <= warningSeverity && ClassifyLevel(level) == ""
}

// findStatedLevel returns a level that a run of letters in word spells, as in production.ERROR and [core:error], or "". It prefers one
// other than expected. isMarked is set if the level is in upper case or is all that brackets enclose, and so is no word of a sentence.
func findStatedLevel(word, expected string) (level string, isMarked bool) {
	if word != "" && letterLevels[word[0]] != "" && letterLevelPattern.MatchString(word) {
		return letterLevels[word[0]], true
	}
	for name := range strings.FieldsFuncSeq(word, func(character rune) bool { return !unicode.IsLetter(character) }) {
		if len(name) < len("err") {
			continue
		}
		if index := FindLevel(name); index >= 0 {
			if level, isMarked = Levels[index][0], name == strings.ToUpper(name) || word == "["+name+"]"; level != expected {
				break
			}
		}
	}
	return level, isMarked
}

// isProse reports whether word may be part of a sentence. The words of a header, such as times and process IDs, are ASCII and have a digit.
func isProse(word string) bool {
	return strings.ContainsFunc(word, unicode.IsLetter) && (!token.IsASCII(word) || !strings.ContainsAny(word, "0123456789")) &&
		!slices.Contains(headerWords, strings.Trim(word, "[],"))
}
