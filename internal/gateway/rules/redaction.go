package rules

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const numberCharacters = "0123456789.-"

// redaction is one redact rule on its way through one batch.
type redaction struct {
	*rule
	meter *function.Meter
	// selected has the rows that the rule's search matches, and dropped those that need no redaction.
	selected, dropped batch.RowSet
	remainingBytes    *int
}

// textValue is the text of a column in one row.
type textValue struct {
	row  uint32
	text string
}

func (r *redaction) isRowSelected(row uint32) bool {
	return !r.dropped.Contains(int(row)) && (r.selection == nil || r.selected.Contains(int(row)))
}

// redactBatch returns events itself if the rule changes nothing.
func (r *redaction) redactBatch(events *batch.Batch) *batch.Batch {
	columns, isChanged := events.Columns, false
	setColumn := func(index int, column batch.Column) {
		if !isChanged {
			columns, isChanged = slices.Clone(columns), true
		}
		columns[index] = column
	}
	redactedNumbers, newNames := map[string][]textValue{}, map[string]string{}
	for index := range events.Columns {
		column := &events.Columns[index]
		redact := r.redactText
		if column.Kind == batch.KindArray {
			redact = r.redactArray
		}
		if r.Field == "" {
			if name := r.redactText(column.Name); name != column.Name && slices.ContainsFunc(column.Rows, r.isRowSelected) {
				newNames[column.Name] = name
				setColumn(index, *column)
			}
		} else if memberPath, isNested := cutParentName(r.Field, column.Name); isNested && column.Kind == batch.KindArray {
			redact = func(text string) string { return r.redactMembers(text, memberPath) }
		} else if !isWithinField(column.Name, r.Field) {
			continue
		}
		if column.Kind.HasDictionary() {
			if redacted := r.redactTextColumn(column, redact); redacted != nil {
				setColumn(index, *redacted)
			}
		} else if rest, texts := r.redactNumberColumn(column); texts != nil {
			setColumn(index, rest)
			redactedNumbers[column.Name] = append(redactedNumbers[column.Name], texts...)
		}
	}
	if !isChanged {
		return events
	}
	columns = slices.DeleteFunc(addStrings(columns, redactedNumbers), func(column batch.Column) bool { return len(column.Rows) == 0 })
	renameColumns(columns, newNames)
	return &batch.Batch{RowCount: events.RowCount, Times: events.Times, Columns: columns}
}

// cutParentName returns the part of name after parent and a dot.
func cutParentName(name, parent string) (rest string, isNested bool) {
	if rest, isNested = strings.CutPrefix(name, parent); !isNested {
		return "", false
	}
	return strings.CutPrefix(rest, ".")
}

// isWithinField reports whether name is field, or is nested in it.
func isWithinField(name, field string) bool {
	_, isNested := cutParentName(name, field)
	return isNested || name == field
}

func (r *redaction) redactText(text string) string {
	redacted, isValid := r.replacer.ReplaceMatches(r.meter, text)
	if redacted != text {
		if *r.remainingBytes -= len(redacted); !isValid || *r.remainingBytes < 0 {
			vector.AbortOnError(batch.ErrTooLarge)
		}
	}
	return redacted
}

// redactTextColumn returns nil if no value changes. It redacts each distinct value once.
func (r *redaction) redactTextColumn(column *batch.Column, redact func(string) string) *batch.Column {
	data := value.ViewString(column.Dictionary.Data)
	if r.meter.Charge(len(data) / 16); !r.replacer.MayMatchWithin(data) && (column.Kind == batch.KindString || !strings.Contains(data, `\`)) {
		return nil
	}
	var changed map[uint32]string
	var isVisited batch.RowSet
	r.meter.Charge(2 * len(column.Codes))
	for index, code := range column.Codes {
		if isVisited.Contains(int(code)) || !r.isRowSelected(column.Rows[index]) {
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
		if !isChanged || !r.isRowSelected(column.Rows[index]) {
			text = value.ViewString(column.Dictionary.Value(code))
		}
		builder.AddValue(column.Rows[index], text)
		r.meter.Charge(30 + len(text)/8)
	}
	return &builder.Column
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

// redactNumberColumn returns the redacted text of the numbers that match, and the column without them.
func (r *redaction) redactNumberColumn(column *batch.Column) (rest batch.Column, texts []textValue) {
	if column.Kind == batch.KindBool || !r.replacer.MayMatchCharacters(numberCharacters) {
		return rest, nil
	}
	var buffer []byte
	for index, row := range column.Rows {
		if !r.isRowSelected(row) {
			continue
		}
		if r.meter.Charge(50); column.Kind == batch.KindInt {
			buffer = strconv.AppendInt(buffer[:0], column.Ints[index], 10)
		} else {
			buffer = strconv.AppendFloat(buffer[:0], column.Floats[index], 'f', -1, 64)
		}
		if redacted := r.redactText(value.ViewString(buffer)); redacted != string(buffer) {
			texts = append(texts, textValue{row, strings.Clone(redacted)}) // redacted can be a suffix of buffer.
		}
	}
	rest = batch.Column{Name: column.Name, Kind: column.Kind}
	for index, removed := 0, texts; texts != nil && index < len(column.Rows); index++ {
		if len(removed) > 0 && removed[0].row == column.Rows[index] {
			removed = removed[1:]
		} else if rest.Rows = append(rest.Rows, column.Rows[index]); column.Kind == batch.KindInt {
			rest.Ints = append(rest.Ints, column.Ints[index])
		} else {
			rest.Floats = append(rest.Floats, column.Floats[index])
		}
	}
	return rest, texts
}

// addStrings adds the values of each name to its column of strings. It leaves the columns that it replaces empty.
func addStrings(columns []batch.Column, valuesByName map[string][]textValue) []batch.Column {
	for index := range columns {
		if column := &columns[index]; column.Kind == batch.KindString && valuesByName[column.Name] != nil {
			for valueIndex, row := range column.Rows {
				valuesByName[column.Name] = append(valuesByName[column.Name], textValue{row, value.ViewString(column.Dictionary.Value(column.Codes[valueIndex]))})
			}
			*column = batch.Column{}
		}
	}
	for name, values := range valuesByName {
		slices.SortFunc(values, func(a, b textValue) int { return cmp.Compare(a.row, b.row) })
		builder := batch.NewTextColumnBuilder(name, batch.KindString)
		for _, added := range values {
			builder.AddValue(added.row, added.text)
		}
		columns = append(columns, builder.Column)
	}
	return columns
}

// renameColumns gives the columns their newNames. A name that another field has gets the suffix _2, _3 and so on.
func renameColumns(columns []batch.Column, newNames map[string]string) {
	if len(newNames) == 0 {
		return
	}
	const maxSuffixBytes = 8
	// useCounts has the last suffix of each name that is taken.
	useCounts, assigned := map[string]int{batch.TimeName: 1}, map[string]string{}
	for _, column := range columns {
		useCounts[column.Name] = 1
	}
	for index := range columns {
		oldName := columns[index].Name
		base, isRenamed := newNames[oldName]
		if !isRenamed {
			continue
		}
		if _, isAssigned := assigned[oldName]; !isAssigned {
			base = strings.ToValidUTF8(base[:min(len(base), batch.MaxNameBytes-maxSuffixBytes)], "")
			name := base
			for useCounts[name] > 0 {
				useCounts[base]++
				name = fmt.Sprint(base, "_", useCounts[base])
			}
			useCounts[name], assigned[oldName] = 1, name
		}
		columns[index].Name = assigned[oldName]
	}
}
