package convention

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// Levels lists the spellings of each log level, by ascending severity. The first is the level's normal form. The numbers are those of
// pino, bunyan and Monolog, and the names with a digit those of OpenTelemetry.
var Levels = [][]string{
	{"trace", "trc", "10", "trace2", "trace3", "trace4"}, {"debug", "dbg", "dbug", "20", "100", "debug2", "debug3", "debug4"},
	{"info", "inf", "information", "30", "200", "info2", "info3", "info4"}, {"notice", "250"},
	{"warn", "wrn", "warning", "40", "300", "warn2", "warn3", "warn4"}, {"error", "err", "severe", "50", "400", "error2", "error3", "error4"},
	{"dpanic"}, {"critical", "crit", "500"}, {"fatal", "ftl", "60", "fatal2", "fatal3", "fatal4"},
	{"panic"}, {"alert", "550"}, {"emergency", "emerg", "600"},
}

var levelIndexes = func() map[string]int {
	indexes := map[string]int{}
	for index, spellings := range Levels {
		for _, spelling := range spellings {
			indexes[spelling] = index
		}
	}
	return indexes
}()

// FindLevel returns the index in Levels of the level with the given name, or -1. A spelling with a digit is no name of its level.
func FindLevel(name string) int {
	if index, isFound := levelIndexes[strings.ToLower(name)]; isFound && !strings.ContainsAny(name, "0123456789") {
		return index
	}
	return -1
}

// normalizeLevel also reads a spelling with decoration, as in [ERROR], daemon.err and a colour code. A name such as error-prone is no level.
func normalizeLevel(content value.Value) string {
	const maxLevelBytes = 100
	if content.Kind == value.Array || len(content.Text) > maxLevelBytes {
		return ""
	}
	text := strings.ToLower(content.Normalize().String())
	if index, isFound := levelIndexes[text]; isFound {
		return Levels[index][0]
	} else if content.Kind != value.String || strings.Trim(text, "0123456789.-") == "" {
		return ""
	}
	isSeparator := func(character rune) bool { return character != '-' && !token.IsJoining(character) }
	for word := range strings.FieldsFuncSeq(string(token.AppendUnescaped(nil, []byte(text))), isSeparator) {
		if index, isFound := levelIndexes[word]; isFound {
			return Levels[index][0]
		}
	}
	return ""
}

// ClassifyLevel returns "error" for that level and higher ones, "warn" for that level, and otherwise "".
func ClassifyLevel(level string) string {
	if FindLevel(level) >= FindLevel("error") {
		return "error"
	} else if level == "warn" {
		return level
	}
	return ""
}

// StatusFields lists the fields in which FailureStatus, in any case, marks a failed span.
var StatusFields = []string{"status.code", "status"}

// FailureStatus is the status of a failed span, and its level if it has no other.
const FailureStatus = "error"

// IsFailureStatus reports whether content, a value of one of StatusFields, marks a failure.
func IsFailureStatus(content value.Value) bool { return strings.EqualFold(content.Text, FailureStatus) }

// HasFailed reports whether the span whose fields getField returns has FailureStatus.
func HasFailed(getField func(name string) value.Value) bool {
	return slices.ContainsFunc(StatusFields, func(name string) bool { return IsFailureStatus(getField(name)) })
}
