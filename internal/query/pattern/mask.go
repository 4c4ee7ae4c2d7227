// Package pattern groups log messages by the statement that printed them. Mask works on one message, so workers can group by it.
// Merge then finds the variable words that only several messages reveal.
package pattern

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
)

// A masked line ends with Wildcard at the first of these limits. The word count comes first for ordinary text, so that the end does not
// depend on the lengths of variable words.
const maxWordCount, maxWordBytes, maxLineBytes = 48, 300, 1000

// isSeparator marks the bytes that end a word. Hyphens, dots and colons do not, so an address, a time or a UUID is one word.
var isSeparator = func() (table [256]bool) {
	for _, character := range []byte(" \t\r\v\f\"'`=,;()[]{}<>|/?&") {
		table[character] = true
	}
	return table
}()

// Mask returns the start of the first line of message, with one space for each run of white space, and with Wildcard for each number:
// a word that has a digit, is a hexadecimal ID or names a weekday or month. A code, such as an HTTP status, stays.
// Of a JSON line, it takes the message.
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
	line = strings.TrimRightFunc(line, unicode.IsSpace)
	masked := make([]byte, 0, min(len(line), maxLineBytes)+len(Wildcard))
	for previousWord, wordCount := "", 0; line != ""; {
		length, bareLength := measureWord(line)
		switch word := line[:bareLength]; {
		case len(masked) >= maxLineBytes || length > 0 && wordCount == maxWordCount:
			return value.ViewString(append(masked, Wildcard...))
		case line[0] <= ' ' && length == 0:
			if length = 1; masked[len(masked)-1] != ' ' {
				masked = append(masked, ' ')
			}
		case length == 0:
			masked, length = append(masked, line[0]), 1
		case isNumber(word) && !isCode(previousWord, word):
			masked, previousWord, wordCount = append(append(masked, Wildcard...), line[bareLength:min(length, bareLength+maxWordBytes)]...), "", wordCount+1
		case length > maxWordBytes:
			return string(masked) + strings.ToValidUTF8(line[:maxWordBytes], "") + Wildcard
		default:
			masked, previousWord, wordCount = append(masked, line[:length]...), word, wordCount+1
		}
		line = line[length:]
	}
	return value.ViewString(masked)
}

// CollapseSpaces gives the text of a pattern the white space of a masked line, in which only that of ASCII separates words.
func CollapseSpaces(text string) string {
	isSpace := func(character rune) bool { return character <= ' ' && unicode.IsSpace(character) }
	return strings.Join(strings.FieldsFunc(strings.TrimSpace(text), isSpace), " ")
}

func isNumber(word string) bool {
	// Shorter runs of the letters a to f are often English, as in "decade".
	const minHexadecimalLength = 7
	isHexadecimal := len(word) >= minHexadecimalLength
	for index := range len(word) {
		if word[index]-'0' <= 9 {
			return true
		}
		isHexadecimal = isHexadecimal && word[index]|0x20-'a' <= 'f'-'a'
	}
	return isHexadecimal || word != "" && word[0] <= 'Z' && dateNames[word]
}

// dateNames has the words of a formatted time that have no digit. In lower case several are ordinary words, such as may and sun.
var dateNames = func() map[string]bool {
	names := map[string]bool{"AM": true, "PM": true, "Sept": true}
	for index := range 12 {
		for _, name := range []string{time.Month(index + 1).String(), time.Weekday(index % 7).String()} {
			for _, spelling := range []string{name, name[:3]} {
				names[spelling], names[strings.ToUpper(spelling)] = true, true
			}
		}
	}
	return names
}()

// codeLabels lists how the word before a code ends, as in exit_code=137 and "signal: 9".
var codeLabels = []string{"status", "code", "errno", "signal"}

// isCode reports whether word is a number that may name an outcome. Merge decides whether it does, from the other values in its position.
func isCode(previousWord, word string) bool {
	if len(word) > 3 || !isCodeToken(word) {
		return false
	}
	number, err := strconv.Atoi(word)
	if err != nil {
		return false
	}
	// nginx and Cloudflare add statuses to the registered ones.
	return http.StatusText(number) != "" || number == 444 || number == 499 || number >= 520 && number <= 530 ||
		slices.ContainsFunc(codeLabels, func(label string) bool {
			return len(previousWord) >= len(label) && strings.EqualFold(previousWord[len(previousWord)-len(label):], label)
		})
}
