package embedded

import (
	"encoding/json"
	"iter"
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

var colorCodePattern = regexp.MustCompile(`\x1b\[[\d;]*m`)

// ListLogfmtPairs yields the key=value pairs of line, up to an unterminated quote. It skips colour codes, empty values and all
// other text. A strict decoder would stop at a quoted message, at = inside a value or at an escape such as \xff.
func ListLogfmtPairs(line string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if !strings.Contains(line, "=") {
			return
		}
		for word := range ListWords(line) {
			if key, text := SplitPair(word); text != "" && !yield(key, text) {
				return
			}
		}
	}
}

// ListWords yields the parts of line between white space that is outside quotes, without colour codes. It ends at an unterminated quote.
func ListWords(line string) iter.Seq[string] {
	return func(yield func(string) bool) {
		rest := line
		if strings.Contains(rest, "\x1b") {
			rest = colorCodePattern.ReplaceAllLiteralString(rest, "")
		}
		for rest != "" {
			size := measureWord(rest)
			if size < 0 || size > 0 && !yield(rest[:size]) {
				return
			}
			rest = rest[min(size+1, len(rest)):]
		}
	}
}

// SplitPair returns the key and the unquoted value of a result of [ListWords], or two empty strings if word is no pair.
func SplitPair(word string) (key, text string) {
	if key, text, isPair := strings.Cut(word, "="); isPair && key != "" && !strings.Contains(key, `"`) {
		return key, unquoteValue(text)
	}
	return "", ""
}

// measureWord returns the index of the first white space of text that is outside quotes, or -1 if a quote is unterminated.
func measureWord(text string) (size int) {
	for size < len(text) && text[size] > ' ' {
		step := 1
		if text[size] == '"' {
			if step = measureQuotedText(text[size:]); step < 0 {
				return -1
			}
		}
		size += step
	}
	return size
}

// measureQuotedText returns the index after the quote that closes the one at text[0], or -1.
func measureQuotedText(text string) int {
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			return index + 1
		}
	}
	return -1
}

// unquoteValue decodes text, whose quotes are balanced, if it starts with one. It keeps the escapes unless all are those of JSON.
func unquoteValue(text string) string {
	if !strings.HasPrefix(text, `"`) {
		return text
	}
	quoted := text[:measureQuotedText(text)]
	if strings.Contains(quoted, `\`) {
		var decoded string
		if json.Unmarshal(value.ViewBytes(quoted), &decoded) == nil {
			return decoded
		}
	}
	return quoted[1 : len(quoted)-1]
}
