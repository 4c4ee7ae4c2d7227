package protocoltest

import (
	"strings"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Attribute is a flattened name and its value, which is a bool, int64, float64, string or batch.Array.
type Attribute struct {
	Name  string
	Value any
}

// EventModel is the reference for how groups of attributes become the fields of one event.
type EventModel map[string][]any

// AddGroup adds attributes. A name that an earlier group has taken gets prefix.
func (m EventModel) AddGroup(prefix string, attributes []Attribute) {
	names := make([]string, len(attributes))
	for index, attribute := range attributes {
		if names[index] = attribute.Name; attribute.Name == batch.TimeName {
			names[index] = batch.RawTimeName
		}
		if m[names[index]] != nil && len(prefix+names[index]) <= batch.MaxNameBytes {
			names[index] = prefix + names[index]
		}
	}
	for index, name := range names {
		m[name] = append(m[name], attributes[index].Value)
	}
}

// BuildEvent returns the event that Decode should give. unixNanos <= 0 means that it has no time.
func (m EventModel) BuildEvent(unixNanos int64) batch.Event {
	event := batch.Event{Time: unixNanos, Fields: map[string]any{}}
	if unixNanos <= 0 {
		event.Time = ReceiptNanos
	}
	for name, values := range m {
		if event.Fields[name] = values[0]; len(values) > 1 {
			event.Fields[name] = FormatArray(values, FormatValue)
		}
	}
	return event
}

// FormatArray returns the array of the JSON texts that format gives.
func FormatArray[Element any](elements []Element, format func(Element) string) batch.Array {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = format(element)
	}
	return batch.Array("[" + strings.Join(texts, ",") + "]")
}

// FormatValue returns the JSON text of the value of an Attribute, or null.
func FormatValue(value any) string {
	var typed batch.Value
	switch value := value.(type) {
	case bool:
		typed = batch.BoolValue(value)
	case int64:
		typed = batch.Value{Kind: batch.KindInt, Int: value}
	case float64:
		typed = batch.Value{Kind: batch.KindFloat, Float: value}
	case string:
		typed = batch.Value{Kind: batch.KindString, Text: []byte(value)}
	case batch.Array:
		return string(value)
	default:
		return "null"
	}
	return string(typed.AppendJSON(nil))
}
