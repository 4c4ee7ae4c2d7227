package protocol

import "github.com/zorvane/zorvane/internal/storage/batch"

const (
	// OverflowName follows [Attributes.RenamePrefix] in the name of the JSON object of the attributes that exceed a limit on events.
	// Agents drop or resend a refused request whole, so one such event must not fail its request.
	OverflowName = "_overflow"
	// maxAttributeCount leaves room in an event for the overflow fields, and for the standard fields that are set after a group.
	maxAttributeCount = batch.MaxFieldsPerEvent - 8
)

// overflowItem is an attribute without a field of its own.
type overflowItem struct {
	name  string
	value batch.Value
}

func (a *Attributes) addOverflow(builder *batch.Builder, name []byte) (*batch.Value, error) {
	if err := builder.ChargeCache(len(name) + batch.NameOverheadBytes); err != nil {
		return nil, err
	}
	a.overflow = append(a.overflow, overflowItem{name: string(name)})
	return &a.overflow[len(a.overflow)-1].value, nil
}

// writeOverflow sets the overflow field to items and a.overflow. cached keeps the encoded object for later rows.
func (a *Attributes) writeOverflow(builder *batch.Builder, items []batch.Assignment, cached **batch.Assignment) error {
	if *cached == nil {
		field, err := builder.Field([]byte(a.RenamePrefix + OverflowName))
		if err != nil {
			return err
		}
		var text []byte
		appendMember := func(name string, value *batch.Value) {
			text = value.AppendJSON(append(batch.AppendJSONString(append(text, ','), []byte(name)), ':'))
		}
		for i := range items {
			appendMember(items[i].Field.Name(), &items[i].Value)
		}
		for i := range a.overflow {
			appendMember(a.overflow[i].name, &a.overflow[i].value)
		}
		text[0] = '{'
		*cached = &batch.Assignment{Field: field, Value: batch.Value{Kind: batch.KindString, Text: append(text, '}')}}
	}
	builder.Set((*cached).Field, &(*cached).Value)
	return nil
}
