package protocol

import (
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Attributes is a group of named values, such as the attributes of a resource
// or the labels of a stream, that is written to one or many events.
//
// No value is lost when names collide: if the event already has a name from
// outside the group, the value is stored under RenamePrefix + name. If that is
// taken too, or the group repeats a name, the field holds an array.
type Attributes struct {
	RenamePrefix string
	items        []batch.Assignment
	// renamed[i] is items[i] under its prefixed name, or zero until it is needed.
	// It caches its own dictionary code, so long text is hashed once.
	renamed  []batch.Assignment
	overflow []overflowItem
	// encodedOverflow and encodedGroup cache the overflow field without and with items.
	encodedOverflow, encodedGroup *batch.Assignment
	// selected and name are scratch space.
	selected []*batch.Assignment
	name     []byte
}

// Add adds a name and returns its zero value for the caller to fill in. The
// value's text must stay unchanged until Clear. The error is [batch.ErrTooLarge].
func (a *Attributes) Add(builder *batch.Builder, name []byte) (*batch.Value, error) {
	count := len(a.items)
	if count == maxAttributeCount {
		return a.addOverflow(builder, name)
	}
	field, err := builder.Field(name)
	if err != nil {
		if errors.Is(err, batch.ErrNameTooLong) {
			return a.addOverflow(builder, name)
		}
		return nil, err
	}
	a.items = slices.Grow(a.items, 1)[:count+1] // Clear has zeroed the spare capacity.
	item := &a.items[count]
	item.Field = field
	return &item.Value, nil
}

// AddString adds a string. See Add.
func (a *Attributes) AddString(builder *batch.Builder, name, text []byte) error {
	value, err := a.Add(builder, name)
	if err == nil {
		value.Kind, value.Text = batch.KindString, text
	}
	return err
}

// Find returns the first value of a name.
func (a *Attributes) Find(name string) (value batch.Value, isFound bool) {
	for i := range a.items {
		if a.items[i].Field.Name() == name {
			return a.items[i].Value, true
		}
	}
	return batch.Value{}, false
}

// Write sets the values in the builder's current row. The error is [batch.ErrTooLarge].
func (a *Attributes) Write(builder *batch.Builder) error {
	return a.writeWithinLimit(builder, maxAttributeCount)
}

// writeWithinLimit sets only the overflow field if the row would have more than maxFieldCount fields.
func (a *Attributes) writeWithinLimit(builder *batch.Builder, maxFieldCount int) error {
	if len(a.items) > max(maxFieldCount-builder.CountRowFields(), 0) {
		return a.writeOverflow(builder, a.items, &a.encodedGroup)
	}
	if a.writeItems(builder); len(a.overflow) > 0 {
		return a.writeOverflow(builder, nil, &a.encodedOverflow)
	}
	return nil
}

func (a *Attributes) writeItems(builder *batch.Builder) {
	for i := range a.items {
		if builder.IsSet(a.items[i].Field) {
			a.writeRenamed(builder)
			return
		}
	}
	builder.SetAll(a.items)
}

func (a *Attributes) writeRenamed(builder *batch.Builder) {
	a.selected = a.selected[:0]
	a.renamed = append(a.renamed, make([]batch.Assignment, len(a.items)-len(a.renamed))...)
	for i := range a.items {
		item, renamed := &a.items[i], &a.renamed[i]
		if builder.IsSet(item.Field) {
			if renamed.Field == nil {
				*renamed = *item
				// If the name is too long for the prefix, the value joins an array.
				a.name = append(append(a.name[:0], a.RenamePrefix...), item.Field.Name()...)
				if field, err := builder.Field(a.name); err == nil {
					renamed.Field = field
				}
			}
			item = renamed
		}
		a.selected = append(a.selected, item)
	}
	for _, item := range a.selected {
		builder.Set(item.Field, &item.Value)
	}
}

// Clear removes the values and drops the references to their text.
func (a *Attributes) Clear() {
	clear(a.items)
	a.items, a.overflow, a.encodedOverflow, a.encodedGroup = a.items[:0], nil, nil, nil
	if len(a.renamed) > 0 {
		a.renamed, a.selected = slices.Delete(a.renamed, 0, len(a.renamed)), slices.Delete(a.selected, 0, len(a.selected))
	}
}
