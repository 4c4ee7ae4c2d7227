package eventreader

import (
	"bytes"
	"fmt"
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

const (
	// wholeObjectPath is the Options.RecordsPath that makes each object one event.
	wholeObjectPath = "."
	// maxSharedBytes bounds the members that are copied into each event of an envelope.
	maxSharedBytes = 4 << 10
	// envelopeKeyPrefix keeps an envelope's member from changing a field of an event, or dating it.
	envelopeKeyPrefix = "envelope."
)

var (
	// The arrays of eventsKeyPattern hold events. Those of resultsKeyPattern may also be a part of one.
	eventsKeyPattern  = regexp.MustCompile(`(?i)^(records|events|logEvents|logs|entries)$`)
	resultsKeyPattern = regexp.MustCompile(`(?i)^(items|results|data|value)$`)
	// pagingKeyPattern matches the members that describe a page of a reply. Events do not get them.
	pagingKeyPattern = regexp.MustCompile(`(?i)^(next(\w*(token|link|cursor|marker|page|offset|url))?|etag|@odata\..*|has_?more|searchedLogStreams|ResponseMetadata)$`)
	// countKeyPattern matches the names for the number of records.
	countKeyPattern = regexp.MustCompile(`(?i)^(count|total|(total|num|(record|result|item|event|row)s?)_?(count|size|records|results|items|events|rows|entries|elements))$`)
	// Both exports and events have the members of headerKeyPattern.
	headerKeyPattern = regexp.MustCompile(`(?i)^(apiVersion|kind|metadata|count|total)$`)
	// messageKeyPattern matches the members that make an object an event, whatever arrays it has. So do those of identityKeyPattern.
	messageKeyPattern  = regexp.MustCompile(`(?i)^(message|msg|level)$`)
	identityKeyPattern = regexp.MustCompile(`(?i)^(name|span_?id|trace_?id)$`)
	// searchReplyKeyPattern matches the other members of a reply of Elasticsearch.
	searchReplyKeyPattern = regexp.MustCompile(`^(took|timed_out|terminated_early|num_reduce_phases|_shards|_clusters|_scroll_id|pit_id|hits\.(total|max_score))$`)
)

// envelope is an object that holds the events of an export, such as {"Records":[...]}.
type envelope struct {
	records []envelopeRecord
	// isIncomplete reports that the object ends, or becomes invalid, before its closing brace.
	isIncomplete bool
	// sharedMembers holds the other members that each event gets.
	sharedMembers []envelopeMember
	notice        string
}

// envelopeRecord has the offsets of one event in its envelope.
type envelopeRecord struct {
	start, end int
	// addCells is set for a row of a query reply, which is an array.
	addCells func(event *objectBuilder, cells []gjson.Result)
}

// envelopeMember is a member of an envelope. text has its key and its value.
type envelopeMember struct {
	// keyPrefix precedes the key in each event.
	keyPrefix, key string
	text, value    []byte
	// records has the elements of value, if isArrayOfEvents.
	records         []envelopeRecord
	isArrayOfEvents bool
	// fieldNames are the flattened names of a shared member, without keyPrefix.
	fieldNames []string
}

// scanMembers appends the complete members of the object at start, and those of the objects on the way to path. An array of events
// is at path or, if that is empty, has a known name. It is appended even if it is incomplete.
func scanMembers(members []envelopeMember, scanner *jsonscan.Scanner, start int, keyPrefix, path string) (_ []envelopeMember, next int) {
	var scratch []byte
	next, hasMember := scanner.ScanOpening(start, '{')
	for ; hasMember; next, hasMember = scanner.ScanSeparator(next, '}') {
		if scanner.Peek(next) == '}' {
			return members, next + 1 // A comma follows the last member.
		}
		memberStart := next
		key, valueStart := scanner.ScanKey(next)
		if valueStart = scanner.SkipSpace(valueStart); valueStart == jsonscan.Failed {
			return members, jsonscan.Failed
		}
		member := envelopeMember{keyPrefix: keyPrefix, key: string(key)}
		switch name, first := keyPrefix+member.key, scanner.Peek(valueStart); {
		case first == '{' && strings.HasPrefix(path, name+"."):
			if members, next = scanMembers(members, scanner, valueStart, name+".", path); next == jsonscan.Failed {
				return members, next
			}
			continue
		case first == '[' && (name == path || path == "" && scanner.Peek(scanner.SkipSpace(valueStart+1)) == '{' &&
			(eventsKeyPattern.MatchString(name) || resultsKeyPattern.MatchString(name))):
			member.records, next = scanRecords(scanner, valueStart)
			member.isArrayOfEvents = path != "" || len(member.records) > 0
		default:
			if scratch, next = scanner.AppendValue(scratch[:0], valueStart, protocol.MaxDepth); next == jsonscan.Failed {
				return members, next
			}
			member.text, member.value = scanner.Data[memberStart:next], scanner.Data[valueStart:next]
		}
		if members = append(members, member); next == jsonscan.Failed {
			break
		}
	}
	return members, next
}

// scanRecords scans an array. It only delimits the objects in it, so that an invalid one does not affect the others.
func scanRecords(scanner *jsonscan.Scanner, start int) (records []envelopeRecord, next int) {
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
		records = append(records, envelopeRecord{start: recordStart, end: next})
	}
	return records, next
}

// findRecords returns nil unless object has exactly one array of events, whose name is key.
func findRecords(object []byte, path string) (found *envelope, key string, others []envelopeMember) {
	var scanner jsonscan.Scanner
	scanner.Reset(object)
	members, end := scanMembers(nil, &scanner, 0, "", path)
	isArray := func(m envelopeMember) bool { return m.isArrayOfEvents }
	index := slices.IndexFunc(members, isArray)
	if index < 0 || slices.ContainsFunc(members[index+1:], isArray) {
		return nil, "", members
	}
	return &envelope{records: members[index].records, isIncomplete: end == jsonscan.Failed}, members[index].key, slices.Concat(members[:index], members[index+1:])
}

// parseEnvelope returns nil if object, which may be incomplete, is one event, and an error if it has both readings. path is Options.RecordsPath.
func parseEnvelope(object []byte, path string, settings eventtime.Settings) (*envelope, error) {
	found, key, members := findRecords(object, path)
	hasKey := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(members, func(m envelopeMember) bool { return pattern.MatchString(m.key) })
	}
	switch {
	case found == nil && path == "" && slices.ContainsFunc(members, func(m envelopeMember) bool { return m.key == "took" }):
		return parseSearchReply(object), nil
	case found == nil || path == "" && (hasKey(messageKeyPattern) || hasKey(identityKeyPattern)):
		return nil, nil
	}
	isPage := hasKey(pagingKeyPattern)
	isKubernetesList := gjson.GetBytes(object, "apiVersion").Exists() && strings.HasSuffix(gjson.GetBytes(object, "kind").Str, "List")
	var hasTimedMetadata, hasAmount bool
	var dataMembers [][]byte
	sharedBytes := 0
	for _, member := range members {
		isCount, isHeader := countKeyPattern.MatchString(member.key), headerKeyPattern.MatchString(member.key)
		if pagingKeyPattern.MatchString(member.key) || isCount && string(member.value) == strconv.Itoa(len(found.records)) || isKubernetesList && isHeader {
			continue
		}
		asObject := slices.Concat([]byte("{"), member.text, []byte("}"))
		isTimed := hasOwnTime(asObject, settings)
		if hasTimedMetadata, hasAmount = hasTimedMetadata || isTimed, hasAmount || isCount; !isHeader {
			dataMembers = append(dataMembers, member.text)
		}
		if isTimed || isCount && isHeader {
			member.keyPrefix = envelopeKeyPrefix + member.keyPrefix
		}
		if member.fieldNames = appendFieldNames(nil, "", gjson.ParseBytes(asObject)); sharedBytes+len(member.text) <= maxSharedBytes {
			found.sharedMembers, sharedBytes = append(found.sharedMembers, member), sharedBytes+len(member.text)
		} else {
			found.notice = "the other members of this envelope exceed 4 KiB, and those that do not fit are not stored"
		}
	}
	if path != "" || len(found.sharedMembers) == 0 && found.notice == "" {
		return found, nil
	}
	data, hasData := slices.Concat([]byte("{"), bytes.Join(dataMembers, []byte(",")), []byte("}")), len(dataMembers) > 0
	switch holdsEvents := isEvent(object[found.records[0].start:found.records[0].end], settings); {
	case hasData && (!holdsEvents || len(data) > maxSharedBytes || hasOwnTime(data, settings)):
		return nil, nil
	case holdsEvents && eventsKeyPattern.MatchString(key):
	case hasTimedMetadata, !isPage && (!holdsEvents || strings.EqualFold(key, "items") && (hasData || hasAmount)):
		return nil, fmt.Errorf("this object may be one event, or an envelope of the events in %q, so nothing from here on was sent. "+
			"Use --records %[1]s for one event per element, or --records %s for one per object", key, wholeObjectPath)
	}
	return found, nil
}

// parseSearchReply returns nil unless object is a reply of Elasticsearch. An object with any other member is an event.
func parseSearchReply(object []byte) *envelope {
	found, _, members := findRecords(object, "hits.hits")
	if found == nil || len(found.records) == 0 || !gjson.GetBytes(object[found.records[0].start:found.records[0].end], "_source").IsObject() {
		return nil
	}
	for _, member := range members {
		if name := member.keyPrefix + member.key; name == "aggregations" || name == "suggest" || name == "profile" {
			found.notice = "only the hits of a reply of Elasticsearch are stored, without its aggregations, suggest or profile member"
		} else if !searchReplyKeyPattern.MatchString(name) {
			return nil
		}
	}
	return found
}

// isEvent reports whether record has a time, a message or a level.
func isEvent(record []byte, settings eventtime.Settings) bool {
	return hasOwnTime(record, settings) || slices.ContainsFunc(appendFieldNames(nil, "", gjson.ParseBytes(record)), messageKeyPattern.MatchString)
}

// hasOwnTime reports whether the server finds a time in object, with settings or without.
func hasOwnTime(object []byte, settings eventtime.Settings) bool {
	result, err := json.Decode(object, protocol.Options{ReceiptTime: time.Now(), TimeSettings: settings})
	if err != nil {
		return false
	}
	defer result.Release()
	return result.UntimedRows.CountRows() == 0 || settings != (eventtime.Settings{}) && hasOwnTime(object, eventtime.Settings{})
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

// buildEvent converts record, whose bytes are text. A shared member that has a field name in common with it gets envelopeKeyPrefix.
func (e *envelope) buildEvent(text []byte, record envelopeRecord) (data []byte, isText bool) {
	switch {
	case record.addCells != nil:
		built := objectBuilder("{")
		record.addCells(&built, gjson.ParseBytes(text).Array())
		return append(built, '}'), false
	case !hasPrefix(text, "{"):
		return bytes.Trim(text, ", \t\r\n"), true
	case len(e.sharedMembers) == 0:
		return text, false
	}
	recordNames, merged := appendFieldNames(nil, "", gjson.ParseBytes(text)), []byte("{")
	for _, member := range e.sharedMembers {
		prefix := member.keyPrefix
		for slices.ContainsFunc(member.fieldNames, func(name string) bool { return slices.Contains(recordNames, prefix+name) }) {
			prefix = envelopeKeyPrefix + prefix
		}
		keyStart := bytes.IndexByte(member.text, '"') + 1
		merged = append(append(merged, member.text[:keyStart]...), prefix...)
		merged = append(append(merged, member.text[keyStart:]...), ',')
	}
	if bytes.TrimSpace(text[1:])[0] == '}' {
		merged = merged[:len(merged)-1]
	}
	return append(merged, text[1:]...), false
}
