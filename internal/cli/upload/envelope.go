package upload

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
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
	// pagingKeyPattern matches the members that describe the request for a page. Events do not get them.
	pagingKeyPattern = regexp.MustCompile(`(?i)^(next\w*(token|link|cursor|marker|page|offset|url)|@odata\..*|has_?more|searchedLogStreams|ResponseMetadata)$`)
	// Both exports and events have the members of headerKeyPattern and summaryKeyPattern. The latter change as an export grows.
	headerKeyPattern  = regexp.MustCompile(`(?i)^(apiVersion|kind|metadata)$`)
	summaryKeyPattern = regexp.MustCompile(`(?i)^(next|count|total|etag)$`)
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
	// sharedMembers holds the other members that each event gets, each followed by a comma.
	sharedMembers []byte
	// notice is the event.notice of its events.
	notice string
}

const omittedSummaryNotice = "an envelope's count, total, etag or next member is taken to describe the export, and is not stored; " +
	"an object inside an array is stored whole"

// envelopeMember is a member beside the array of events. text has its key and its value.
type envelopeMember struct {
	key         string
	text, value []byte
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
		case isSummary && (hasTimedRecord || string(member.value) == strconv.Itoa(recordCount)):
			found.notice = omittedSummaryNotice
		default:
			found.sharedMembers = append(append(found.sharedMembers, member.text...), ',')
		}
	}
	return found, len(found.sharedMembers) == 0 || len(found.sharedMembers) <= maxSharedBytes && !hasOwnTime(found.addMembers([]byte("{}")))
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
