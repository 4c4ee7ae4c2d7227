package convention

import (
	"regexp"
	"strings"
	"unicode"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

var (
	// klogHeaderPattern is the first word of a line of klog or glog. Its letter is a key of klogLevels.
	klogHeaderPattern = regexp.MustCompile(`^[IWEF][01]\d[0-3]\d$`)
	klogLevels        = map[byte]string{'I': "info", 'W': "warn", 'E': "error", 'F': "fatal"}
)

// FindInLine is FindFieldInLine, except that it returns an empty string for the Level of a line whose header states another one, as
// "ERROR failed with level=debug" does. It also does so for a level that is spelled with other tokens, such as 5e1, which a token
// filter would not find.
func (a *Attribute) FindInLine(line string) value.Value {
	found := a.FindFieldInLine(line)
	if a != Level || found.Kind == value.Null {
		return found
	}
	if header := findHeaderLevel(line); header != "" && header != normalizeLevel(found) || !hasLevelTokens(line, found) {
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

// findHeaderLevel returns the level that the words before the first field of line state, or "". Such a word is in upper case, has
// brackets or a colon, or follows no other word of letters.
func findHeaderLevel(line string) string {
	const maxHeaderBytes = 256
	header := line[:min(len(line), maxHeaderBytes)]
	if index := strings.IndexAny(header, "={"); index >= 0 {
		header = header[:strings.LastIndexAny(header[:index], " \t")+1]
	}
	if strings.Contains(header, "\x1b") {
		header = string(token.AppendUnescaped(nil, []byte(header)))
	}
	isInSentence := false
	for word := range strings.FieldsFuncSeq(header, func(character rune) bool { return unicode.IsSpace(character) || character == '|' }) {
		if len(word) == len("I0102") && klogHeaderPattern.MatchString(word) {
			return klogLevels[word[0]]
		}
		name := strings.Trim(word, "[]()<>:,-")
		if end := strings.IndexAny(name, ":[]"); end >= 0 { // As in ERROR:root:failed.
			name = name[:end]
		}
		if name == "" || strings.ContainsFunc(name, func(character rune) bool { return !unicode.IsLetter(character) }) {
			continue
		}
		if level := FindLevel(name); level >= 0 && (!isInSentence || name != word || name == strings.ToUpper(name)) {
			return Levels[level][0]
		}
		isInSentence = isInSentence || name == word
	}
	return ""
}
