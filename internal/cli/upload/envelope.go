package upload

import (
	"bytes"
	"regexp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
)

// maxSharedBytes bounds the members that are copied into each event of an envelope.
const maxSharedBytes = 4 << 10

var (
	recordsKeyPattern = regexp.MustCompile(`(?i)^(records|events|logEvents|logs|entries|items|results|data|value)$`)
	// pagingKeyPattern matches the members that describe the export and not its events.
	pagingKeyPattern = regexp.MustCompile(`(?i)^(next\w*|@odata\..*|count|total|has_?more|searchedLogStreams|ResponseMetadata|apiVersion|kind|metadata|etag)$`)
	// eventKeyPattern matches the members that make an object an event, whatever arrays it has.
	eventKeyPattern = regexp.MustCompile(`(?i)^(message|msg|level|name|span_?id|trace_?id)$`)
)

// envelope is an object that holds the events of an export in one array, such as {"Records":[...]}.
type envelope struct {
	// prefixBytes and suffixBytes are the lengths of the text before and after the array.
	prefixBytes, suffixBytes int
	// isIncomplete reports that the end of the object is unknown, because it is truncated, invalid or larger than an event.
	isIncomplete bool
	// sharedMembers holds the other members that each event gets, each followed by a comma.
	sharedMembers []byte
}

// parseEnvelope reports whether object, which may be incomplete, has one array of objects under a common name, and either nothing
// else but paging members, or no time of its own while the first element has one.
func parseEnvelope(object []byte) (found envelope, isEnvelope bool) {
	if found, isEnvelope = parseSearchReply(object); isEnvelope {
		return found, true
	}
	var scanner jsonscan.Scanner
	var firstRecord, scratch []byte
	scanner.Reset(object)
	offset, hasMember := scanner.ScanOpening(0, '{')
	for ; hasMember; offset, hasMember = scanner.ScanSeparator(offset, '}') {
		memberStart := offset
		key, valueStart := scanner.ScanKey(offset)
		if eventKeyPattern.Match(key) {
			return envelope{}, false
		}
		valueStart = scanner.SkipSpace(valueStart)
		isPaging, isRecords := pagingKeyPattern.Match(key), firstRecord == nil && recordsKeyPattern.Match(key)
		if isRecords && scanner.Peek(valueStart) == '[' && scanner.Peek(scanner.SkipSpace(valueStart+1)) == '{' {
			firstRecord, offset = scanRecords(&scanner, valueStart)
			found.prefixBytes, found.suffixBytes = valueStart, len(object)-offset
		} else if scratch, offset = scanner.AppendValue(scratch[:0], valueStart, protocol.MaxDepth); !isPaging && offset != jsonscan.Failed {
			found.sharedMembers = append(append(found.sharedMembers, object[memberStart:offset]...), ',')
		}
	}
	if found.isIncomplete = offset == jsonscan.Failed; found.isIncomplete {
		found.suffixBytes = 0
	}
	return found, firstRecord != nil && (len(found.sharedMembers) == 0 ||
		len(found.sharedMembers) <= maxSharedBytes && hasOwnTime(firstRecord) && !hasOwnTime(found.addMembers([]byte("{}"))))
}

// parseSearchReply is parseEnvelope for a reply of Elasticsearch, whose hits are one level deeper.
func parseSearchReply(object []byte) (found envelope, isEnvelope bool) {
	hits := gjson.GetBytes(object, "hits.hits")
	if !hits.IsArray() || !hits.Get("0._source").IsObject() || !gjson.GetBytes(object, "took").Exists() {
		return envelope{}, false
	}
	suffixBytes := len(object) - hits.Index - len(hits.Raw)
	return envelope{prefixBytes: hits.Index, suffixBytes: suffixBytes, isIncomplete: suffixBytes == 0}, true
}

// scanRecords scans an array, and fails at an element that is not an object.
func scanRecords(scanner *jsonscan.Scanner, start int) (firstRecord []byte, next int) {
	var record []byte
	next, hasElement := scanner.ScanOpening(start, '[')
	for ; hasElement; next, hasElement = scanner.ScanSeparator(next, ']') {
		if scanner.Peek(next) != '{' {
			return firstRecord, scanner.FailExpected(next, "an object")
		}
		if record, next = scanner.AppendValue(record[:0], next, protocol.MaxDepth); firstRecord == nil {
			firstRecord = bytes.Clone(record)
		}
	}
	return firstRecord, next
}

func hasOwnTime(object []byte) bool {
	summary, err := summarizeBody(object, json.Decode, protocol.Options{ReceiptTime: time.Now()})
	return err == nil && summary.untimedCount == 0
}

// addMembers returns record with the shared members.
func (e *envelope) addMembers(record []byte) []byte {
	members := e.sharedMembers
	if len(members) == 0 {
		return record
	}
	if bytes.TrimSpace(record[1:])[0] == '}' {
		members = members[:len(members)-1]
	}
	return slices.Concat(record[:1], members, record[1:])
}
