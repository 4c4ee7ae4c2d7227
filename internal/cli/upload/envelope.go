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
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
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
	// lengthKeyPattern matches the other names for the number of events, such as totalCount.
	lengthKeyPattern = regexp.MustCompile(`(?i)^(total|num|(record|result|item|event|row)s?)_?(count|size|records|results|items|events|rows|entries|elements)$`)
	// kubernetesListPattern matches the members of a Kubernetes list, whose items have their own with those names.
	kubernetesListPattern = regexp.MustCompile(`^("apiVersion"\s*:\s*"[^"]*"|"kind"\s*:\s*"\w*List"|` +
		`"metadata"\s*:\s*\{(\s*"(resourceVersion|selfLink|continue|remainingItemCount)"\s*:\s*("[^"]*"|\d+)\s*,?)*\s*\})$`)
	// eventKeyPattern matches the members that make an object an event, whatever arrays it has.
	eventKeyPattern = regexp.MustCompile(`(?i)^(message|msg|level|name|span_?id|trace_?id)$`)
)

// envelope is an object that holds the events of an export in one array, such as {"Records":[...]}.
//
// Invariants:
//  1. An object with a member of eventKeyPattern, or with a time outside the array and outside metadata, is no envelope.
//  2. Each other member is shared, causes a notice, or has a name that only describes a reply (pagingKeyPattern, searchReplyKeys).
//  3. An object that is cut short is not split, unless it reaches maxFragmentBytes (objectSplitter.streamEnvelope).
type envelope struct {
	// arrayOffset is that of the opening bracket in the object, and records has the elements.
	arrayOffset int
	records     []byteRange
	// isIncomplete reports that the object ends, or becomes invalid, inside the array.
	isIncomplete bool
	// sharedMembers holds the other members that each event gets.
	sharedMembers []envelopeMember
	// notice is the event.notice of its events.
	notice string
}

// byteRange has the offsets of a value in an envelope.
type byteRange struct{ start, end int }

const omittedSummaryNotice = "an envelope's count, total, etag, next or metadata member is taken to describe the export, and is not stored; " +
	"an object inside an array is stored whole, as is each line with --format mixed"

// envelopeMember is a member beside the array of events. text has its key and its value.
type envelopeMember struct {
	key         string
	text, value []byte
	valueOffset int
	// records has the elements of value, if that is an array of events.
	records []byteRange
	// keyPrefix is added to key in every event. fieldNames are the flattened names of a shared member, without keyPrefix.
	keyPrefix  string
	fieldNames []string
}

func (m envelopeMember) describesKubernetesList() bool {
	return kubernetesListPattern.Match(bytes.TrimSpace(m.text))
}

// scanMembers returns the members of the object at start. If that is incomplete, the last one extends to the end of input.
// It returns none if the object has a member of eventKeyPattern.
func scanMembers(input []byte, start int) (members []envelopeMember, isIncomplete bool) {
	var scanner jsonscan.Scanner
	var scratch []byte
	scanner.Reset(input)
	offset, hasMember := scanner.ScanOpening(start, '{')
	for ; hasMember; offset, hasMember = scanner.ScanSeparator(offset, '}') {
		memberStart := offset
		key, valueStart := scanner.ScanKey(offset)
		if valueStart = scanner.SkipSpace(valueStart); valueStart == jsonscan.Failed || eventKeyPattern.Match(key) {
			return nil, false
		}
		member := envelopeMember{key: string(key), valueOffset: valueStart}
		if scanner.Peek(valueStart) == '[' && scanner.Peek(scanner.SkipSpace(valueStart+1)) == '{' && (start > 0 || recordsKeyPattern.Match(key)) {
			member.records, offset = scanRecords(&scanner, valueStart)
		} else {
			scratch, offset = scanner.AppendValue(scratch[:0], valueStart, protocol.MaxDepth)
		}
		if offset == jsonscan.Failed {
			member.text, member.value = input[memberStart:], input[valueStart:]
			return append(members, member), true
		}
		member.text, member.value = input[memberStart:offset], input[valueStart:offset]
		members = append(members, member)
	}
	return members, offset == jsonscan.Failed
}

// scanRecords scans an array. It only delimits the objects in it, so that an invalid one does not affect the others.
func scanRecords(scanner *jsonscan.Scanner, start int) (records []byteRange, next int) {
	next, hasElement := scanner.ScanOpening(start, '[')
	for ; hasElement; next, hasElement = scanner.ScanSeparator(next, ']') {
		recordStart := next
		if scanner.Peek(next) == ']' {
			return records, next + 1 // A comma follows the last element.
		} else if scanner.Peek(next) != '{' {
			_, next = scanner.AppendValue(nil, next, protocol.MaxDepth)
		} else if length, isClosed := measureObject(scanner.Data[next:]); isClosed {
			next += length
		} else {
			next = jsonscan.Failed
		}
		if next == jsonscan.Failed {
			break
		}
		records = append(records, byteRange{recordStart, next})
	}
	return records, next
}

// findRecords returns the envelope of the only member that has records, and the other members.
func findRecords(members []envelopeMember, isIncomplete bool) (found envelope, others []envelopeMember, isFound bool) {
	hasRecords := func(m envelopeMember) bool { return len(m.records) > 0 }
	index := slices.IndexFunc(members, hasRecords)
	if index < 0 || slices.ContainsFunc(members[index+1:], hasRecords) || isIncomplete && index < len(members)-1 {
		return envelope{}, nil, false
	}
	found = envelope{arrayOffset: members[index].valueOffset, records: members[index].records, isIncomplete: isIncomplete}
	return found, slices.Concat(members[:index], members[index+1:]), true
}

// parseEnvelope reports whether object, which may be incomplete, has one array of objects under a common name, and either nothing
// else but paging, header and summary members, or no time of its own while the first element has one.
func parseEnvelope(object []byte, settings eventtime.Settings) (found envelope, isEnvelope bool) {
	allMembers, isIncomplete := scanMembers(object, 0)
	found, members, isFound := findRecords(allMembers, isIncomplete)
	if !isFound {
		return parseSearchReply(object, allMembers, isIncomplete)
	}
	members = slices.DeleteFunc(members, func(m envelopeMember) bool { return pagingKeyPattern.MatchString(m.key) })
	isKubernetesList := slices.ContainsFunc(members, func(m envelopeMember) bool { return m.key == "apiVersion" }) &&
		slices.ContainsFunc(members, func(m envelopeMember) bool { return m.key == "kind" && m.describesKubernetesList() })
	hasTimedRecord := len(members) > 0 && hasOwnTime(object[found.records[0].start:found.records[0].end], settings)
	for _, member := range members {
		isRecordCount := string(member.value) == strconv.Itoa(len(found.records))
		switch isSummary := summaryKeyPattern.MatchString(member.key); {
		case !hasTimedRecord && !isSummary && !headerKeyPattern.MatchString(member.key):
			return envelope{}, false
		case isKubernetesList && member.describesKubernetesList():
		case isSummary && (hasTimedRecord || !amountKeyPattern.MatchString(member.key) || isRecordCount),
			isRecordCount && lengthKeyPattern.MatchString(member.key):
			found.notice = omittedSummaryNotice
		default:
			if isSummary {
				member.keyPrefix = envelopeKeyPrefix
			}
			member.fieldNames = appendFieldNames(nil, "", gjson.Parse("{"+string(member.text)+"}"))
			found.sharedMembers = append(found.sharedMembers, member)
		}
	}
	if hasTimedRecord && !found.canShareMembers(settings) {
		found.sharedMembers = slices.DeleteFunc(found.sharedMembers, func(m envelopeMember) bool { return strings.EqualFold(m.key, "metadata") })
		found.notice = omittedSummaryNotice
	}
	return found, found.canShareMembers(settings)
}

// canShareMembers reports whether sharedMembers are within maxSharedBytes and have no time.
func (e *envelope) canShareMembers(settings eventtime.Settings) bool {
	object := e.addMembers([]byte("{}"))
	return len(e.sharedMembers) == 0 || len(object)-len("{") <= maxSharedBytes && !hasOwnTime(object, settings)
}

// searchReplyKeys are the members of a reply of Elasticsearch that describe the search, and searchResultKeys those with other results.
var (
	searchReplyKeys  = []string{"took", "timed_out", "terminated_early", "num_reduce_phases", "_shards", "_clusters", "_scroll_id", "pit_id", "total", "max_score"}
	searchResultKeys = []string{"aggregations", "suggest", "profile"}
)

// parseSearchReply is parseEnvelope for a reply of Elasticsearch, whose hits are one level deeper. An object with any other member is an event.
func parseSearchReply(object []byte, members []envelopeMember, isIncomplete bool) (envelope, bool) {
	index := slices.IndexFunc(members, func(m envelopeMember) bool { return m.key == "hits" })
	if index < 0 || !slices.ContainsFunc(members, func(m envelopeMember) bool { return m.key == "took" }) {
		return envelope{}, false
	}
	found, others, isFound := findRecords(scanMembers(object, members[index].valueOffset))
	if !isFound || found.isIncomplete != isIncomplete || !gjson.GetBytes(object[found.records[0].start:found.records[0].end], "_source").IsObject() {
		return envelope{}, false
	}
	for _, member := range slices.Concat(members[:index], members[index+1:], others) {
		if slices.Contains(searchResultKeys, member.key) {
			found.notice = "only the hits of a reply of Elasticsearch are stored, without its aggregations, suggest or profile member"
		} else if !slices.Contains(searchReplyKeys, member.key) {
			return envelope{}, false
		}
	}
	return found, true
}

// hasOwnTime reports whether the server finds a time in object, with settings or without.
func hasOwnTime(object []byte, settings eventtime.Settings) bool {
	summary, err := summarizeBody(object, json.Decode, protocol.Options{ReceiptTime: time.Now(), TimeSettings: settings})
	return err == nil && summary.untimedCount == 0 || settings != (eventtime.Settings{}) && hasOwnTime(object, eventtime.Settings{})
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
