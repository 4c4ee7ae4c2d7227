package loki

import (
	"bytes"
	"strconv"
)

// parseLabels calls add for each label of a set such as {app="cart", "k8s.pod"="a"}.
// Quoted text uses Go's escapes, or is taken as written if one is invalid. An empty input has no labels.
func parseLabels(text []byte, add func(name, value []byte)) (isValid bool) {
	rest := bytes.TrimSpace(text)
	if len(rest) == 0 {
		return true
	}
	rest, isValid = cutSymbol(rest, '{')
	for isValid && string(rest) != "}" {
		var name, value []byte
		if name, value, rest, isValid = cutLabel(rest); !isValid {
			break
		}
		add(name, value)
		if rest = bytes.TrimSpace(rest); string(rest) != "}" {
			rest, isValid = cutSymbol(rest, ',')
		}
	}
	return isValid
}

var isNameEnd = [256]bool{'=': true, ',': true, '{': true, '}': true, '"': true, '!': true, '~': true, ' ': true, '\t': true, '\r': true, '\n': true}

func cutLabel(text []byte) (name, value, rest []byte, ok bool) {
	if name, rest, ok = cutQuoted(text); !ok {
		end := 0
		for end < len(text) && !isNameEnd[text[end]] {
			end++
		}
		if end == 0 {
			return nil, nil, nil, false
		}
		name, rest = text[:end], text[end:]
	}
	if rest, ok = cutSymbol(rest, '='); ok {
		value, rest, ok = cutQuoted(rest)
	}
	return name, value, rest, ok
}

// cutSymbol removes a leading symbol and the whitespace around it.
func cutSymbol(text []byte, symbol byte) (rest []byte, ok bool) {
	rest, ok = bytes.CutPrefix(bytes.TrimSpace(text), []byte{symbol})
	return bytes.TrimSpace(rest), ok
}

// cutQuoted removes a leading double-quoted string and returns its value.
func cutQuoted(text []byte) (value, rest []byte, ok bool) {
	if len(text) == 0 || text[0] != '"' {
		return nil, nil, false
	}
	hasEscape := false
	for end := 1; end < len(text); end++ {
		switch {
		case text[end] == '\\':
			hasEscape = true
			end++
		case text[end] != '"':
		case !hasEscape:
			return text[1:end], text[end+1:], true
		default:
			if unquoted, err := strconv.Unquote(string(text[:end+1])); err == nil {
				return []byte(unquoted), text[end+1:], true
			}
			return text[1:end], text[end+1:], true
		}
	}
	return nil, nil, false
}
