// Package embedded reads the fields of a log line that is itself a JSON object or logfmt.
package embedded

import (
	"iter"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/value"
)

// maxDepth bounds the recursion over nested objects. It equals the nesting limit of ingest.
const maxDepth = 100

// ListFields yields the fields of line in order. Nested JSON objects flatten to dotted names, and null is absent, as at ingest.
// A logfmt value is a string. An object after text, as console encoders and container runtimes write it, is read too.
func ListFields(line string) iter.Seq2[string, value.Value] {
	return func(yield func(string, value.Value) bool) {
		if IsObject(line) {
			visitMembers(gjson.Parse(strings.TrimSpace(line)), "", 0, yield)
			return
		}
		for name, text := range ListLogfmtPairs(line) {
			if !yield(name, value.NewString(text)) {
				return
			}
		}
		if start := strings.Index(line, `{"`); start > 0 && line[start-1] != '=' && line[start-1] != '"' {
			visitMembers(gjson.Parse(line[start:]), "", 0, yield)
		}
	}
}

// IsObject reports whether [ListFields] reads all of line as one JSON object.
func IsObject(line string) bool {
	trimmed := strings.TrimSpace(line)
	return strings.HasPrefix(trimmed, "{") && strings.HasSuffix(trimmed, "}")
}

// FindField returns the first field of line with the name, or NULL.
func FindField(line, name string) value.Value {
	for candidate, content := range ListFields(line) {
		if candidate == name {
			return content
		}
	}
	return value.Value{}
}

func visitMembers(object gjson.Result, prefix string, depth int, yield func(string, value.Value) bool) bool {
	for key, member := range object.ForEach {
		if member.IsObject() {
			if depth < maxDepth && !visitMembers(member, prefix+key.Str+".", depth+1, yield) {
				return false
			}
		} else if content := ConvertJSON(member); content.Kind != value.Null && !yield(prefix+key.Str, content) {
			return false
		}
	}
	return true
}
