package convention

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// The lengths of IDs, in hexadecimal digits. A 64-bit trace ID has the length of a span ID.
const traceIDLength, spanIDLength, uuidLength = 32, 16, 36

const zeroID = "00000000000000000000000000000000"

var (
	uuidPattern = regexp.MustCompile(`^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$`)
	// wrappedIDPattern matches a W3C traceparent, and a resource name of Google Cloud Trace.
	wrappedIDPattern = regexp.MustCompile(`^(?:[\da-f]{2}-([\da-f]{32})-[\da-f]{16}-[\da-f]{2}|projects/[^/]+/traces/([\da-f]{32}))$`)
)

func formatID(content value.Value) string {
	if content.Kind != value.String && content.Kind != value.Int {
		return ""
	}
	return strings.ToLower(strings.TrimSpace(content.String()))
}

func isHexadecimal(text string) bool {
	for index := range len(text) {
		if text[index]-'0' > 9 && text[index]-'a' > 'f'-'a' {
			return false
		}
	}
	return true
}

// padID returns a hexadecimal id with the given length if it has no leading zero or spanIDLength digits, "" if it is zero, which
// stands for no ID, and any other id unchanged. Each result thus has few spellings, which a lookup can probe in the files' filters.
func padID(id string, length int) string {
	switch {
	case strings.TrimLeft(id, "0") == "":
		return ""
	case len(id) < length && (id[0] != '0' || len(id) == spanIDLength) && isHexadecimal(id):
		return zeroID[:length-len(id)] + id
	}
	return id
}

func normalizeSpanID(content value.Value) string { return padID(formatID(content), spanIDLength) }

func normalizeTraceID(content value.Value) string {
	id := formatID(content)
	if len(id) == uuidLength && uuidPattern.MatchString(id) {
		id = strings.ReplaceAll(id, "-", "")
	} else if len(id) > uuidLength {
		if match := wrappedIDPattern.FindStringSubmatch(id); match != nil {
			id = match[1] + match[2]
		}
	}
	return padID(id, traceIDLength)
}

// ListTraceIDTokens returns texts of which each value with the normal form id has at least one, as whole tokens.
func ListTraceIDTokens(id string) []string {
	if len(id) != traceIDLength || !isHexadecimal(id) {
		return []string{id}
	}
	uuid := id[:8] + "-" + id[8:12] + "-" + id[12:16] + "-" + id[16:20] + "-" + id[20:]
	return slices.Compact([]string{id, strings.TrimPrefix(id, zeroID[:spanIDLength]), strings.TrimLeft(id, "0"), uuid})
}
