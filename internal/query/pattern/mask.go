// Package pattern groups log messages by the statement that printed them. Mask works on one message, so workers can group by it.
// Merge then finds the variable words that only several messages reveal.
package pattern

import (
	"strings"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
)

const maxPatternBytes = 300

// isSeparator marks the bytes that end a word. Hyphens, dots and colons do not, so an address, a time or a UUID is one word.
var isSeparator = func() (table [256]bool) {
	for _, character := range []byte(" \t\r\"'`=,;()[]{}<>|/?&") {
		table[character] = true
	}
	return table
}()

// Mask returns the start of the first line of message, with Wildcard for each word that has a digit. Of a JSON line, it takes the message.
func Mask(message string) string {
	if strings.HasPrefix(message, "{") {
		for name, content := range embedded.ListFields(message) {
			if (name == "message" || name == "msg") && content.Kind == value.String {
				message = content.Text
				break
			}
		}
	}
	line, _, _ := strings.Cut(strings.TrimSpace(message), "\n")
	masked := make([]byte, 0, min(len(line), maxPatternBytes)+len(Wildcard))
	for start := 0; start < len(line) && len(masked) < maxPatternBytes; {
		end, hasDigit := start, false
		for ; end < len(line) && !isSeparator[line[end]]; end++ {
			hasDigit = hasDigit || line[end]-'0' <= 9
		}
		if hasDigit {
			// Punctuation at the end of the word belongs to the sentence.
			masked, start = append(masked, Wildcard...), len(strings.TrimRight(line[:end], ":."))
		}
		end = min(end+1, len(line))
		masked, start = append(masked, line[start:min(end, start+maxPatternBytes)]...), end
	}
	if len(masked) < maxPatternBytes {
		return value.ViewString(masked)
	}
	return strings.ToValidUTF8(string(masked[:maxPatternBytes]), "") + Wildcard
}
