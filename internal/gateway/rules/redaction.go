package rules

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const numberCharacters = "0123456789.-"

// redaction is one redact rule on its way through one batch.
type redaction struct {
	*rule
	input *Input
	// getSentRows describes input.Events.
	getSentRows func() rowsByName
	meter       *function.Meter
	// selected has the rows that the rule's search matches, and dropped those that need no redaction.
	selected, dropped batch.RowSet
	remainingBytes    *int
}

func (r *redaction) isRowSelected(row uint32) bool {
	return !r.dropped.Contains(int(row)) && (r.selection == nil || r.selected.Contains(int(row)))
}

// redactBatch returns events itself if the rule changes nothing.
//
// Invariant: the result for a row is the same in every batch that has the row.
func (r *redaction) redactBatch(events *batch.Batch) *batch.Batch {
	// columns is nil until a value changes.
	var columns []batch.Column
	hasRepeatedColumns := false
	for index := range events.Columns {
		parts := r.redactColumn(&events.Columns[index])
		switch {
		case parts != nil && columns == nil:
			columns = append(slices.Clone(events.Columns[:index]), parts...)
		case parts != nil:
			columns = append(columns, parts...)
		case columns != nil:
			columns = append(columns, events.Columns[index])
		}
		hasRepeatedColumns = hasRepeatedColumns || parts != nil && !events.Columns[index].Kind.HasDictionary()
	}
	isChanged := columns != nil
	if !isChanged {
		columns = events.Columns
	}
	if r.Field == "" {
		if renamed := r.redactNames(columns); renamed != nil {
			columns, isChanged, hasRepeatedColumns = renamed, true, true
		}
	}
	if !isChanged {
		return events
	} else if hasRepeatedColumns {
		columns = r.mergeColumns(columns)
	}
	return &batch.Batch{RowCount: events.RowCount, Times: events.Times, Columns: columns}
}

// redactColumn returns the columns that replace column, or nil if no value changes.
func (r *redaction) redactColumn(column *batch.Column) []batch.Column {
	switch redact, isSelected := r.selectValues(column); {
	case redact == nil:
		return nil
	case column.Kind.HasDictionary():
		return r.redactTextColumn(column, redact, isSelected)
	default:
		return r.redactNumberColumn(column, isSelected)
	}
}

func (r *redaction) redactText(text string) string {
	redacted, isValid := r.replacer.ReplaceMatches(r.meter, text)
	if !isValid {
		vector.AbortOnError(batch.ErrTooLarge)
	} else if redacted != text {
		r.chargeBytes(len(redacted))
	}
	return redacted
}

func (r *redaction) chargeBytes(byteCount int) {
	if *r.remainingBytes -= byteCount; *r.remainingBytes < 0 {
		vector.AbortOnError(batch.ErrTooLarge)
	}
}

// redactTextColumn returns nil if no value changes. It redacts each distinct value once.
func (r *redaction) redactTextColumn(column *batch.Column, redact func(string) string, isSelected func(row uint32) bool) []batch.Column {
	data := value.ViewString(column.Dictionary.Data)
	isJSON := column.Kind == batch.KindArray || strings.HasSuffix(column.Name, protocol.OverflowName)
	if r.meter.Charge(len(data) / 16); !r.replacer.MayMatchWithin(data) && (!isJSON || !strings.Contains(data, `\`)) {
		return nil
	}
	var changed map[uint32]string
	var isVisited batch.RowSet
	r.meter.Charge(2 * len(column.Codes))
	for index, code := range column.Codes {
		if isVisited.Contains(int(code)) || !isSelected(column.Rows[index]) {
			continue
		}
		isVisited.Add(int(code))
		text := value.ViewString(column.Dictionary.Value(code))
		if redacted := redact(text); redacted != text {
			if changed == nil {
				changed = map[uint32]string{}
			}
			changed[code] = redacted
		}
	}
	if changed == nil {
		return nil
	}
	builder := batch.NewTextColumnBuilder(column.Name, column.Kind)
	for index, code := range column.Codes {
		text, isChanged := changed[code]
		if !isChanged || !isSelected(column.Rows[index]) {
			text = value.ViewString(column.Dictionary.Value(code))
		}
		builder.AddValue(column.Rows[index], text)
		r.meter.Charge(30 + len(text)/8)
	}
	return []batch.Column{builder.Column}
}

// redactArray redacts each string, member name and number in the JSON text of an array. A number that changes becomes a string.
func (r *redaction) redactArray(text string) string {
	var output bytes.Buffer
	encoder := json.NewEncoder(&output)
	encoder.SetEscapeHTML(false)
	copiedSize := 0
	for start := 0; start < len(text); start++ {
		if character := text[start]; character != '"' && character != '-' && (character < '0' || character > '9') {
			continue
		}
		element := gjson.Parse(text[start:])
		original := element.Str
		if element.Type == gjson.Number {
			original = element.Raw
		}
		if redacted := r.redactText(original); redacted != original {
			output.WriteString(text[copiedSize:start])
			_ = encoder.Encode(redacted) // A string always encodes, with a line feed.
			output.Truncate(output.Len() - 1)
			copiedSize = start + len(element.Raw)
		}
		start += len(element.Raw) - 1
	}
	if copiedSize == 0 {
		return text
	}
	return output.String() + text[copiedSize:]
}

// redactMembers is redactArray for only the values at memberPath in the JSON text of an array. Arrays add nothing to a value's path.
func (r *redaction) redactMembers(text, memberPath string) string {
	var output strings.Builder
	copiedSize := 0
	var visitValue func(parent gjson.Result, path string)
	visitValue = func(parent gjson.Result, path string) {
		if parent.Type != gjson.JSON {
			return
		}
		r.meter.Charge(20 + len(parent.Raw))
		for name, child := range parent.ForEach {
			if parent.IsArray() {
				visitValue(child, path)
			} else if rest, isNested := cutParentName(path, name.Str); isNested {
				visitValue(child, rest)
			} else if isWithinField(name.Str, path) {
				output.WriteString(text[copiedSize:child.Index])
				output.WriteString(r.redactArray(child.Raw))
				copiedSize = child.Index + len(child.Raw)
			}
		}
	}
	visitValue(gjson.Parse(text), memberPath)
	return output.String() + text[copiedSize:]
}

// redactNumberColumn returns a column of strings for the numbers that change and one of the other numbers, or nil if none changes.
func (r *redaction) redactNumberColumn(column *batch.Column, isSelected func(row uint32) bool) []batch.Column {
	if column.Kind == batch.KindBool || !r.replacer.MayMatchCharacters(numberCharacters) {
		return nil
	}
	var buffer []byte
	var texts *batch.TextColumnBuilder
	for index, row := range column.Rows {
		if !isSelected(row) {
			continue
		}
		if r.meter.Charge(50); column.Kind == batch.KindInt {
			buffer = strconv.AppendInt(buffer[:0], column.Ints[index], 10)
		} else {
			buffer = strconv.AppendFloat(buffer[:0], column.Floats[index], 'f', -1, 64)
		}
		if redacted := r.redactText(value.ViewString(buffer)); redacted != string(buffer) {
			if texts == nil {
				texts = batch.NewTextColumnBuilder(column.Name, batch.KindString)
			}
			texts.AddValue(row, strings.Clone(redacted)) // redacted can be a suffix of buffer.
		}
	}
	if texts == nil {
		return nil
	} else if len(texts.Rows) == len(column.Rows) {
		return []batch.Column{texts.Column}
	}
	unchanged := slices.DeleteFunc(appendCells(nil, column), func(c cell) bool {
		_, isChanged := slices.BinarySearch(texts.Rows, c.getRow())
		return isChanged
	})
	return []batch.Column{texts.Column, r.buildColumn(columnKey{column.Name, column.Kind}, unchanged)}
}
