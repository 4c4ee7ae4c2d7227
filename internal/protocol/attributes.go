package protocol

import "github.com/zorvane/zorvane/internal/batch"

// Attributes is a group of named values, such as the attributes of a resource
// or the labels of a stream, that is written to one or many events.
//
// No value is lost when names collide: if the event already has a name from
// outside the group, the value is stored under RenamePrefix + name. If that is
// taken too, or the group repeats a name, the field holds an array.
type Attributes struct {
	RenamePrefix string
	items        []attribute
	name         []byte
}

type attribute struct {
	// Index 1 is for the renamed field, which is nil until it is needed. Each
	// value caches its own dictionary code, so long text is hashed once.
	fields [2]*batch.Field
	values [2]batch.Value
	target int
}

// Add adds a value, whose text must stay unchanged until Clear. It returns
// [batch.ErrTooManyFields] or an error of [batch.Builder.Field].
func (a *Attributes) Add(builder *batch.Builder, name []byte, value *batch.Value) error {
	if len(a.items) == batch.MaxFieldsPerEvent {
		return batch.ErrTooManyFields
	}
	field, err := builder.Field(name)
	if err != nil {
		return err
	}
	a.items = append(a.items, attribute{})
	item := &a.items[len(a.items)-1]
	item.fields[0], item.values[0] = field, *value
	return nil
}

// Find returns the first value of a name.
func (a *Attributes) Find(name string) (value batch.Value, isFound bool) {
	for i := range a.items {
		if a.items[i].fields[0].Name() == name {
			return a.items[i].values[0], true
		}
	}
	return batch.Value{}, false
}

// Write sets the values in the builder's current row.
func (a *Attributes) Write(builder *batch.Builder) {
	for i := range a.items {
		item := &a.items[i]
		if item.target = 0; builder.IsSet(item.fields[0]) {
			a.rename(builder, item)
		}
	}
	for i := range a.items {
		item := &a.items[i]
		builder.Set(item.fields[item.target&1], &item.values[item.target&1])
	}
}

func (a *Attributes) rename(builder *batch.Builder, item *attribute) {
	if item.fields[1] == nil {
		a.name = append(append(a.name[:0], a.RenamePrefix...), item.fields[0].Name()...)
		field, err := builder.Field(a.name)
		if err != nil {
			return // The name is too long for a prefix, so the value joins an array.
		}
		item.fields[1], item.values[1] = field, item.values[0]
	}
	item.target = 1
}

// Clear removes the values and drops the references to their text.
func (a *Attributes) Clear() {
	clear(a.items)
	a.items = a.items[:0]
}
