package upload

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
)

// maxSharedBytes bounds the members that are copied into each event of an envelope.
const maxSharedBytes = 4 << 10

// envelopeKeyPrefix separates an envelope's member from an event's field with the same name, which the decoder would join with it.
const envelopeKeyPrefix = "envelope."

var (
	recordsKeyPattern = regexp.MustCompile(`(?i)^(records|events|logEvents|logs|entries|items|results|data|value)$`)
	// pagingKeyPattern matches the members that describe the request for a page. Events do not get them.
	pagingKeyPattern = regexp.MustCompile(`(?i)^(next\w*(token|link|cursor|marker|page|offset|url)|@odata\..*|has_?more|searchedLogStreams|ResponseMetadata)$`)
	// Both exports and events have the members of headerKeyPattern and summaryKeyPattern. The latter change as an export grows.
	headerKeyPattern  = regexp.MustCompile(`(?i)^(apiVersion|kind|metadata)$`)
	summaryKeyPattern = regexp.MustCompile(`(?i)^(next|count|total|etag)$`)
	// amountKeyPattern matches the summary members that can be data, such as the total of an order.
	amountKeyPattern = regexp.MustCompile(`(?i)^(count|total)$`)
	// kubernetesListPattern matches the members of a Kubernetes list, whose items have their own with those names.
	kubernetesListPattern = regexp.MustCompile(`^("apiVersion"\s*:\s*"[^"]*"|"kind"\s*:\s*"\w*List"|` +
		`"metadata"\s*:\s*\{(\s*"(resourceVersion|selfLink|continue|remainingItemCount)"\s*:\s*("[^"]*"|\d+)\s*,?)*\s*\})$`)
	// eventKeyPattern matches the members that make an object an event, whatever arrays it has.
	eventKeyPattern = regexp.MustCompile(`(?i)^(message|msg|level|name|span_?id|trace_?id)$`)
)

// envelope is an object that holds the events of an export in one array, such as {"Records":[...]}.
type envelope struct {
	// prefixBytes and suffixBytes are the lengths of the text before and after the array.
	prefixBytes, suffixBytes int
	// isIncomplete reports that the end of the object is unknown, because it is truncated, invalid or larger than an event.
	isIncomplete bool
	// sharedMembers holds the other members that each event gets.
	sharedMembers []envelopeMember
	// notice is the event.notice of its events.
	notice string
}

const omittedSummaryNotice = "an envelope's count, total, etag, next or metadata member is taken to describe the export, and is not stored; " +
	"an object inside an array is stored whole"

// envelopeMember is a member beside the array of events. text has its key and its value.
type envelopeMember struct {
	key         string
	text, value []byte
	// keyPrefix is added to key in every event. fieldNames are the flattened names of a shared member, without keyPrefix.
	keyPrefix  string
	fieldNames []string
}

func (m envelopeMember) describesKubernetesList() bool {
	return kubernetesListPattern.Match(bytes.TrimSpace(m.text))
}

// parseEnvelope reports whether object, which may be incomplete, has one array of objects under a common name, and either nothing
// else but paging, header and summary members, or no time of its own while the first element has one.
func parseEnvelope(object []byte) (found envelope, isEnvelope bool) {
	if found, isEnvelope = parseSearchReply(object); isEnvelope {
		return found, true
	}
	var scanner jsonscan.Scanner
	var firstRecord, scratch []byte
	var members []envelopeMember
	var recordCount int
	scanner.Reset(object)
	offset, hasMember := scanner.ScanOpening(0, '{')
	for ; hasMember; offset, hasMember = scanner.ScanSeparator(offset, '}') {
		memberStart := offset
		keyBytes, valueStart := scanner.ScanKey(offset)
		key := string(keyBytes)
		if eventKeyPattern.MatchString(key) {
			return envelope{}, false
		}
		valueStart = scanner.SkipSpace(valueStart)
		isRecords := firstRecord == nil && recordsKeyPattern.MatchString(key)
		if isRecords && scanner.Peek(valueStart) == '[' && scanner.Peek(scanner.SkipSpace(valueStart+1)) == '{' {
			firstRecord, recordCount, offset = scanRecords(&scanner, valueStart)
			found.prefixBytes, found.suffixBytes = valueStart, len(object)-offset
		} else if scratch, offset = scanner.AppendValue(scratch[:0], valueStart, protocol.MaxDepth); offset != jsonscan.Failed && !pagingKeyPattern.MatchString(key) {
			members = append(members, envelopeMember{key: key, text: object[memberStart:offset], value: object[valueStart:offset]})
		}
	}
	if firstRecord == nil {
		return envelope{}, false
	}
	if found.isIncomplete = offset == jsonscan.Failed; found.isIncomplete {
		found.suffixBytes = 0
	}
	isKubernetesList := slices.ContainsFunc(members, func(m envelopeMember) bool { return m.key == "apiVersion" }) &&
		slices.ContainsFunc(members, func(m envelopeMember) bool { return m.key == "kind" && m.describesKubernetesList() })
	hasTimedRecord := len(members) > 0 && hasOwnTime(firstRecord)
	for _, member := range members {
		switch isSummary := summaryKeyPattern.MatchString(member.key); {
		case !hasTimedRecord && !isSummary && !headerKeyPattern.MatchString(member.key):
			return envelope{}, false
		case isKubernetesList && member.describesKubernetesList():
		case isSummary && (hasTimedRecord || !amountKeyPattern.MatchString(member.key) || string(member.value) == strconv.Itoa(recordCount)):
			found.notice = omittedSummaryNotice
		default:
			if isSummary {
				member.keyPrefix = envelopeKeyPrefix
			}
			member.fieldNames = appendFieldNames(nil, "", gjson.Parse("{"+string(member.text)+"}"))
			found.sharedMembers = append(found.sharedMembers, member)
		}
	}
	if hasTimedRecord && !found.canShareMembers() {
		found.sharedMembers = slices.DeleteFunc(found.sharedMembers, func(m envelopeMember) bool { return strings.EqualFold(m.key, "metadata") })
		found.notice = omittedSummaryNotice
	}
	return found, found.canShareMembers()
}

// canShareMembers reports whether sharedMembers are within maxSharedBytes and have no time.
func (e *envelope) canShareMembers() bool {
	object := e.addMembers([]byte("{}"))
	return len(e.sharedMembers) == 0 || len(object)-len("{") <= maxSharedBytes && !hasOwnTime(object)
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
func scanRecords(scanner *jsonscan.Scanner, start int) (firstRecord []byte, recordCount, next int) {
	var record []byte
	next, hasElement := scanner.ScanOpening(start, '[')
	for ; hasElement; next, hasElement = scanner.ScanSeparator(next, ']') {
		if scanner.Peek(next) != '{' {
			return firstRecord, recordCount, scanner.FailExpected(next, "an object")
		}
		if record, next = scanner.AppendValue(record[:0], next, protocol.MaxDepth); firstRecord == nil {
			firstRecord = bytes.Clone(record)
		}
		recordCount++
	}
	return firstRecord, recordCount, next
}

func hasOwnTime(object []byte) bool {
	summary, err := summarizeBody(object, json.Decode, protocol.Options{ReceiptTime: time.Now()})
	return err == nil && summary.untimedCount == 0
}

// appendFieldNames appends the dotted name of each value in object that is not an object.
func appendFieldNames(names []string, prefix string, object gjson.Result) []string {
	for key, value := range object.ForEach {
		if value.IsObject() && strings.Count(prefix, ".") < protocol.MaxDepth {
			names = appendFieldNames(names, prefix+key.Str+".", value)
		} else {
			names = append(names, prefix+key.Str)
		}
	}
	return names
}

// addMembers returns record with the shared members. A member that has a field name in common with record gets envelopeKeyPrefix.
func (e *envelope) addMembers(record []byte) []byte {
	if len(e.sharedMembers) == 0 {
		return record
	}
	recordNames, merged := appendFieldNames(nil, "", gjson.ParseBytes(record)), []byte("{")
	for _, member := range e.sharedMembers {
		prefix := member.keyPrefix
		for slices.ContainsFunc(member.fieldNames, func(name string) bool { return slices.Contains(recordNames, prefix+name) }) {
			prefix += envelopeKeyPrefix
		}
		keyStart := bytes.IndexByte(member.text, '"') + 1
		merged = append(append(merged, member.text[:keyStart]...), prefix...)
		merged = append(append(merged, member.text[keyStart:]...), ',')
	}
	if bytes.TrimSpace(record[1:])[0] == '}' {
		merged = merged[:len(merged)-1]
	}
	return append(merged, record[1:]...)
}
