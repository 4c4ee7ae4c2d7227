// Package batch defines the typed, dictionary-encoded columnar form of one
// ingest request, the [Builder] that every protocol uses to produce it, and
// the queue record that carries it from the gateway to the writer.
package batch

// TimeName is the name of the event time. It is never the name of a [Column].
const TimeName = "_time"

// Kind is the type of the values in a [Column]. The numeric values are part of
// the queue record format.
type Kind uint8

// The kinds of values.
const (
	KindBool Kind = iota
	KindInt
	KindFloat
	KindString
	// KindArray is the compact JSON text of an array.
	KindArray

	// KindCount is the number of kinds.
	KindCount = 5
)

// String returns the lowercase name of the kind.
func (k Kind) String() string {
	if k >= KindCount {
		return "invalid"
	}
	return [KindCount]string{"bool", "int", "float", "string", "array"}[k]
}

// HasDictionary reports whether values of the kind are stored as dictionary codes.
func (k Kind) HasDictionary() bool { return k == KindString || k == KindArray }

// Dictionary holds the distinct values of a column, in order of first use.
// Entry i is Data[Offsets[i]:Offsets[i+1]]; Offsets[0] is 0.
type Dictionary struct {
	Data    []byte
	Offsets []uint32
}

// Len returns the number of entries.
func (d *Dictionary) Len() int { return max(len(d.Offsets)-1, 0) }

// Value returns the entry with the given code. The result aliases d.Data.
func (d *Dictionary) Value(code uint32) []byte { return d.Data[d.Offsets[code]:d.Offsets[code+1]] }

// Column holds the values of one (Name, Kind) pair.
//
// Rows is strictly ascending and not empty. Value i belongs to row Rows[i] and
// is stored in the one slice that Kind selects; the other slices are empty.
type Column struct {
	Name string
	Kind Kind
	Rows []uint32
	// Ints holds KindInt values, and KindBool values as 0 or 1.
	Ints []int64
	// Floats holds KindFloat values.
	Floats []float64
	// Codes holds KindString and KindArray values as indexes into Dictionary.
	// Every dictionary entry is valid UTF-8 and is used by at least one row.
	Codes      []uint32
	Dictionary Dictionary
}

// Value returns value index as a bool, int64, float64, string or [Array]. It
// allocates, so it is for tests and tools.
func (c *Column) Value(index int) any {
	switch c.Kind {
	case KindBool:
		return c.Ints[index] != 0
	case KindInt:
		return c.Ints[index]
	case KindFloat:
		return c.Floats[index]
	case KindString:
		return string(c.Dictionary.Value(c.Codes[index]))
	default:
		return Array(c.Dictionary.Value(c.Codes[index]))
	}
}

// Batch holds the events of one request.
//
// Invariants:
//  1. len(Times) == RowCount.
//  2. Each (Name, Kind) pair occurs once in Columns, in no particular order.
//  3. A row has at most one value per Name, over all kinds.
//
// A producer reuses the slices of a Batch, so a consumer copies what it keeps.
// Column names are ordinary immutable strings and may be kept.
type Batch struct {
	RowCount int
	// Times holds each row's event time in Unix nanoseconds.
	Times   []int64
	Columns []Column
}

// Array is the JSON text of a [KindArray] value in an [Event].
type Array string

// Event is one row in a form that is convenient for tests and tools.
type Event struct {
	// Time is in Unix nanoseconds.
	Time int64
	// Fields holds bool, int64, float64, string and [Array] values by flattened name.
	Fields map[string]any
}

// Events returns a copy of the batch in row form.
func (b *Batch) Events() []Event {
	events := make([]Event, b.RowCount)
	for row := range events {
		events[row] = Event{Time: b.Times[row], Fields: map[string]any{}}
	}
	for i := range b.Columns {
		column := &b.Columns[i]
		for index, row := range column.Rows {
			events[row].Fields[column.Name] = column.Value(index)
		}
	}
	return events
}
