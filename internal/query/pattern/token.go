package pattern

import "strings"

// The wildcards of a pattern, each of which stands for one word. Each includes the next.
const (
	// Wildcard stands for any word. In the result of Mask, it has the meaning of maskedWildcard.
	Wildcard = "<*>"
	// numberWildcard stands for a word that Mask replaces, or a code.
	numberWildcard = "<#>"
	// maskedWildcard stands for a word that Mask replaces.
	maskedWildcard = "<?>"
)

// HasWildcard reports whether text has a wildcard of patterns.
func HasWildcard(text string) bool {
	return strings.Contains(text, Wildcard) || strings.Contains(text, numberWildcard) || strings.Contains(text, maskedWildcard)
}

func isWildcard(token string) bool {
	return token == Wildcard || token == numberWildcard || token == maskedWildcard
}

// measureWord returns the length of the word that starts text, with and without the punctuation of a sentence at its end.
func measureWord(text string) (length, bareLength int) {
	for ; length < len(text) && !isSeparator[text[length]]; length++ {
		if text[length] != ':' && text[length] != '.' {
			bareLength = length + 1
		}
	}
	return length, bareLength
}

// cutToken splits text, which is not empty, after its first token: a wildcard, a word, the punctuation after a word, or a separator.
// If isMasked is set, text is a result of Mask, and its wildcards become maskedWildcard.
func cutToken(text string, isMasked bool) (token, rest string) {
	if prefix := text[:min(len(text), len(Wildcard))]; isWildcard(prefix) {
		if isMasked {
			return maskedWildcard, text[len(prefix):]
		}
		return prefix, text[len(prefix):]
	}
	length, bareLength := measureWord(text)
	if bareLength > 0 {
		length = bareLength
	}
	return text[:max(length, 1)], text[max(length, 1):]
}

func splitTokens(text string, isMasked bool) (tokens []string) {
	for text != "" {
		var token string
		token, text = cutToken(text, isMasked)
		tokens = append(tokens, token)
	}
	return tokens
}

// isWord reports whether token is a word or a wildcard.
func isWord(token string) bool {
	last := token[len(token)-1]
	return isWildcard(token) || !isSeparator[last] && last != ':' && last != '.'
}

// isCodeToken reports whether token is a code. A masked line has no other digits.
func isCodeToken(token string) bool { return token[len(token)-1]-'0' <= 9 }

// getParent returns the narrowest wildcard that includes token and differs from it, or "" if there is none.
func getParent(token string) string {
	switch {
	case token == Wildcard || !isWord(token):
		return ""
	case token == maskedWildcard || isCodeToken(token):
		return numberWildcard
	}
	return Wildcard
}

// includesToken reports whether general stands for every word that token does.
func includesToken(general, token string) bool {
	for ; token != ""; token = getParent(token) {
		if token == general {
			return true
		}
	}
	return false
}
