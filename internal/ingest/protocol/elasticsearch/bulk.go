// Package elasticsearch decodes requests of Elasticsearch's bulk API, and renders their replies.
package elasticsearch

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	jsonprotocol "github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// maxActionCount bounds the memory of the results of one request.
const maxActionCount = 100_000

var errInvalidAction = errors.New(`expected an action such as {"index":{}}`)

// action is a parsed action line. Consecutive equal lines share one.
type action struct {
	name string
	// members holds the JSON members _index and _id, if the action has them, each followed by a comma.
	members string
	// hasExactID is false for an _id with a fraction or an exponent: it is stored as a float, so 1.1 would equal 1.10.
	hasExactID bool
}

type item struct {
	*action
	// err is why the item is not stored, or nil.
	err error
}

// Bulk is one request. Each document becomes an event, with the fields _index and _id of its action.
type Bulk struct {
	// DefaultIndex is the index in the request's path, or empty.
	DefaultIndex string
	items        []item
}

// Decode is a [protocol.DecodeFunc], but not for concurrent use. An invalid document fails only its item.
func (b *Bulk) Decode(body []byte, options protocol.Options) (*protocol.Result, error) {
	documents, err := b.splitItems(body)
	if err != nil {
		return nil, err
	}
	if result, err := decodeDocuments(b.items, documents, options); err == nil || apierror.HasCode(err, protocol.CodeTooLarge) {
		return result, err
	}
	for index := range b.items {
		result, err := decodeDocuments(b.items[index:index+1], documents[index:], options)
		if apierror.HasCode(err, protocol.CodeTooLarge) {
			return nil, err
		} else if err != nil {
			b.items[index].err = err
			continue
		}
		result.Release()
	}
	return decodeDocuments(b.items, documents, options)
}

// splitItems sets b.items, and returns the document of each.
func (b *Bulk) splitItems(body []byte) (documents [][]byte, _ error) {
	b.items = nil
	var current *action
	var actionLine []byte
	lineNumber, expectsDocument := 0, false
	for line := range bytes.Lines(bytes.TrimPrefix(body, []byte("\ufeff"))) {
		lineNumber++
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		} else if expectsDocument {
			documents[len(documents)-1], expectsDocument = line, false
			continue
		}
		if !bytes.Equal(line, actionLine) {
			if actionLine, current = line, b.parseAction(line); current == nil {
				return nil, protocol.NewError(protocol.CodeInvalidJSON, fmt.Sprint("line ", lineNumber), errInvalidAction)
			}
		}
		if len(b.items) == maxActionCount {
			return nil, apierror.New(apierror.TooLarge, protocol.CodeTooLarge, "the request exceeds the limit of %d actions", maxActionCount)
		}
		next := item{action: current}
		if current.name == "update" || current.name == "delete" {
			next.err = fmt.Errorf("the action %s is not supported, because events are immutable", current.name)
		}
		b.items, documents, expectsDocument = append(b.items, next), append(documents, nil), current.name != "delete"
	}
	return documents, nil
}

// parseAction returns nil if line is no action.
func (b *Bulk) parseAction(line []byte) *action {
	if !json.Valid(line) {
		return nil
	}
	for name, parameters := range gjson.ParseBytes(line).ForEach {
		if !parameters.IsObject() || !slices.Contains([]string{"index", "create", "update", "delete"}, name.Str) {
			break
		}
		parsed := &action{name: name.Str}
		if index := parameters.Get("_index"); index.Type == gjson.String {
			parsed.members = `"_index":` + index.Raw + ","
		} else if b.DefaultIndex != "" {
			parsed.members = string(gjson.AppendJSONString([]byte(`"_index":`), b.DefaultIndex)) + ","
		}
		if id := parameters.Get("_id"); id.Type == gjson.String || id.Type == gjson.Number {
			parsed.members += `"_id":` + id.Raw + ","
			parsed.hasExactID = id.Type == gjson.String || !strings.ContainsAny(id.Raw, ".eE")
		}
		return parsed
	}
	return nil
}

// decodeDocuments decodes the documents of the items without an error.
func decodeDocuments(items []item, documents [][]byte, options protocol.Options) (*protocol.Result, error) {
	errNotOneObject := errors.New("the document is not one JSON object")
	size, eventCount := 0, 0
	for index, it := range items {
		size += len(it.members) + len(documents[index]) + 1
	}
	lines := make([]byte, 0, size)
	var createdRows batch.RowSet
	for index, it := range items {
		if it.err != nil {
			continue
		}
		members, isObject := bytes.CutPrefix(documents[index], []byte("{"))
		// In JSON, "{" can follow "}" only at the top level. So no document continues in the next, and RowCount reveals a line with two.
		if !isObject || !bytes.HasSuffix(members, []byte("}")) {
			return nil, errNotOneObject
		}
		if lines = append(append(lines, '{'), it.members...); it.members != "" && string(bytes.TrimSpace(members)) == "}" {
			lines = lines[:len(lines)-len(",")]
		}
		if it.name == "create" && it.hasExactID {
			createdRows.Add(eventCount)
		}
		lines, eventCount = append(append(lines, members...), '\n'), eventCount+1
	}
	result, err := jsonprotocol.Decode(lines, options)
	if err != nil {
		return nil, err
	}
	if result.Batch.RowCount != eventCount {
		result.Release()
		return nil, errNotOneObject
	}
	result.ContentKeys, result.CreatedRows = protocol.ContentKeysOfCreatedDocuments, createdRows
	return result, nil
}

// WriteReply writes the reply to a request that was decoded and stored.
func (b *Bulk) WriteReply(w io.Writer) error {
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, `{"took":0,"errors":%t,"items":[`, slices.ContainsFunc(b.items, func(it item) bool { return it.err != nil }))
	for index, it := range b.items {
		text := out.AvailableBuffer()
		if index > 0 {
			text = append(text, ',')
		}
		if text = fmt.Appendf(text, `{"%s":{%s`, it.name, it.members); it.err == nil {
			text = append(text, `"_version":1,"result":"created","status":201}}`...)
		} else {
			text = append(text, `"status":400,"error":{"type":"document_parsing_exception","reason":`...)
			text = append(gjson.AppendJSONString(text, it.err.Error()), "}}}"...)
		}
		if _, err := out.Write(text); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, "]}")
	return out.Flush()
}
