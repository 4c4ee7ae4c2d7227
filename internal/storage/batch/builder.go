package batch

import (
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"
)

// Limits that a [Builder] enforces.
const (
	// MaxNameBytes is the limit on a flattened field name.
	MaxNameBytes = 1024
	// MaxFieldsPerEvent is the limit on the values of one event.
	MaxFieldsPerEvent = 10_000
	// MaxBytes is the limit on the size of a batch: valueOverheadBytes for each
	// value, plus the distinct strings, plus the distinct names with
	// NameOverheadBytes each. It exists because flattening and OTLP resource
	// attributes can expand a request body by orders of magnitude.
	MaxBytes = 256 << 20
	// NameOverheadBytes is the size charged for the state kept for one name.
	NameOverheadBytes = 256

	valueOverheadBytes = 8
	// reservedRowCount is the number of rows after which large slices get room for as many more.
	reservedRowCount = 4096
	// maxRetainedBytes bounds the caches and buffers of a reusable Builder.
	maxRetainedBytes = 8 << 20
)

// Errors for exceeded limits.
var (
	ErrNameTooLong   = fmt.Errorf("a field name exceeds the limit of %d bytes", MaxNameBytes)
	ErrTooManyFields = fmt.Errorf("an event exceeds the limit of %d fields", MaxFieldsPerEvent)
	ErrTooLarge      = fmt.Errorf("the flattened events exceed the limit of %d bytes; split the request", MaxBytes)
)

// RawTimeName receives the values of a field named [TimeName].
const RawTimeName = "_time_raw"

// Field is a handle for one name. It is valid for the lifetime of the [Builder]
// that returned it, across batches.
type Field struct {
	// rowSerial is the Builder.rowSerial of the last row that set the field.
	rowSerial uint64
	// columns holds the field's columns in the current batch.
	columns [KindCount]*columnBuilder
	name    string
	// successors holds the last two fields that were looked up after this one.
	successors [2]*Field
	// repeatedIndex is 1 + the field's index in Builder.repeated, or 0.
	repeatedIndex int
	// tableShift is log2 of the initial size of the hash table over minTableSlots.
	tableShift uint8
}

// Name returns the flattened name.
func (f *Field) Name() string { return f.name }

// Builder accumulates rows into a [Batch]: call the Set methods for the values
// of one event, then EndRow, and Finish after the last event.
//
// Invariants:
//  1. Only names survive Reset. Values are reachable only through the columns
//     in use, which Reset truncates, so one Builder can serve many tenants.
//  2. A name that is set more than once in a row gets one array of its values.
//  3. Invalid UTF-8 in names and values becomes U+FFFD, one for each byte.
//  4. Time and memory are linear in the input, however many names it has.
//
// A Builder is not safe for concurrent use.
type Builder struct {
	// rowSerial identifies the current row among all rows of all batches.
	rowSerial     uint64
	row           uint32
	rowFieldCount int
	sizeBytes     int
	cacheBytes    int
	maxBytes      int

	fields    map[string]*Field
	lastField *Field
	// columns[:columnCount] are in use; the others keep their buffers for reuse.
	columns     []*columnBuilder
	columnCount int
	repeated    []repeatedField
	batch       Batch
}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder {
	return &Builder{rowSerial: 1, maxBytes: MaxBytes, fields: map[string]*Field{}, lastField: &Field{}}
}

// SetMaxBytes replaces [MaxBytes] as the size past which b returns ErrTooLarge. REQUIRES: maxBytes <= MaxBytes.
func (b *Builder) SetMaxBytes(maxBytes int) { b.maxBytes = maxBytes }

// Field returns the handle for name, or ErrNameTooLong or ErrTooLarge.
// [TimeName] returns the handle for [RawTimeName].
func (b *Builder) Field(name []byte) (*Field, error) {
	successors := &b.lastField.successors
	field := successors[0]
	if field == nil || field.name != string(name) {
		if field = successors[1]; field == nil || field.name != string(name) {
			if field = b.fields[string(name)]; field == nil {
				return b.addField(name)
			}
			successors[0], successors[1] = field, successors[0]
		}
	}
	b.lastField = field
	return field, nil
}

// MustField returns the handle for a constant name. It panics if name exceeds a limit.
func (b *Builder) MustField(name string) *Field {
	field, err := b.Field([]byte(name))
	if err != nil {
		panic(err)
	}
	return field
}

func (b *Builder) addField(name []byte) (*Field, error) {
	switch {
	case len(name) > MaxNameBytes:
		return nil, ErrNameTooLong
	case string(name) == TimeName:
		return b.Field([]byte(RawTimeName))
	case !utf8.Valid(name):
		return b.Field(appendValidUTF8(nil, name))
	}
	if err := b.ChargeCache(len(name) + NameOverheadBytes); err != nil {
		return nil, err
	}
	field := &Field{name: string(name)}
	b.fields[field.name] = field
	b.lastField = field
	return field, nil
}

// ChargeCache accounts for memory that lives as long as the Builder, such as a
// decoder's cache of key sequences. It returns ErrTooLarge past [MaxBytes].
func (b *Builder) ChargeCache(sizeBytes int) error {
	b.cacheBytes += sizeBytes
	b.sizeBytes += sizeBytes
	return b.checkSize()
}

func (b *Builder) checkSize() error {
	if b.sizeBytes > b.maxBytes {
		return ErrTooLarge
	}
	return nil
}

// IsSet reports whether the current row has a value for field.
func (b *Builder) IsSet(field *Field) bool { return field.rowSerial == b.rowSerial }

// addRow adds the current row to the field's column of the given kind.
// REQUIRES: !b.IsSet(field).
func (b *Builder) addRow(field *Field, kind Kind) *columnBuilder {
	field.rowSerial = b.rowSerial
	b.rowFieldCount++
	column := field.columns[kind]
	if column == nil {
		column = b.openColumn(field, kind)
	}
	column.Rows = append(column.Rows, b.row)
	return column
}

func (b *Builder) openColumn(field *Field, kind Kind) *columnBuilder {
	if b.columnCount == len(b.columns) {
		b.columns = append(b.columns, &columnBuilder{})
	}
	column := b.columns[b.columnCount]
	b.columnCount++
	column.open(field, kind)
	field.columns[kind] = column
	return column
}

// SetBool sets field in the current row.
func (b *Builder) SetBool(field *Field, value bool) {
	bit := boolToInt(value)
	if b.IsSet(field) {
		b.addRepeated(field, &Value{Kind: KindBool, Int: bit})
		return
	}
	column := b.addRow(field, KindBool)
	column.Ints = append(column.Ints, bit)
}

// SetInt sets field in the current row.
func (b *Builder) SetInt(field *Field, value int64) {
	if b.IsSet(field) {
		b.addRepeated(field, &Value{Kind: KindInt, Int: value})
		return
	}
	column := b.addRow(field, KindInt)
	column.Ints = append(column.Ints, value)
}

// SetFloat sets field in the current row. REQUIRES: value is finite.
func (b *Builder) SetFloat(field *Field, value float64) {
	if b.IsSet(field) {
		b.addRepeated(field, &Value{Kind: KindFloat, Float: value})
		return
	}
	column := b.addRow(field, KindFloat)
	column.Floats = append(column.Floats, value)
}

// SetString sets field in the current row to a copy of value. It returns the
// code for SetCode, or ok false if the row had already set the field.
func (b *Builder) SetString(field *Field, value []byte) (code uint32, ok bool) {
	if b.IsSet(field) {
		b.addRepeated(field, &Value{Kind: KindString, Text: value})
		return 0, false
	}
	column := b.addRow(field, KindString)
	code = column.intern(value, &b.sizeBytes)
	column.Codes = append(column.Codes, code)
	return code, true
}

// SetCode sets field to a string that it has in an earlier row.
// REQUIRES: !b.IsSet(field), and SetString returned code for field in this batch.
func (b *Builder) SetCode(field *Field, code uint32) {
	field.rowSerial = b.rowSerial
	b.rowFieldCount++
	column := field.columns[KindString]
	column.Rows = append(column.Rows, b.row)
	column.Codes = append(column.Codes, code)
}

// SetArray sets field in the current row to a copy of the compact JSON text of an array.
func (b *Builder) SetArray(field *Field, text []byte) {
	b.Set(field, &Value{Kind: KindArray, Text: text})
}

// Set sets field in the current row. It stores the dictionary code in value,
// so setting the same Value in later rows of this batch does not read its text.
func (b *Builder) Set(field *Field, value *Value) {
	if b.IsSet(field) {
		b.addRepeated(field, value)
		return
	}
	column := b.addRow(field, value.Kind)
	switch value.Kind {
	case KindString, KindArray:
		if value.column != column {
			value.column, value.code = column, column.intern(value.Text, &b.sizeBytes)
		}
		column.Codes = append(column.Codes, value.code)
	case KindFloat:
		column.Floats = append(column.Floats, value.Float)
	default:
		column.Ints = append(column.Ints, value.Int)
	}
}

// Assignment is a value with its field.
type Assignment struct {
	Field *Field
	Value Value
}

// SetAll calls Set for each assignment, and is faster for cached strings.
func (b *Builder) SetAll(assignments []Assignment) {
	for i := range assignments {
		field, value := assignments[i].Field, &assignments[i].Value
		switch {
		case b.IsSet(field):
			b.addRepeated(field, value)
		case value.column != nil && value.column == field.columns[KindString]:
			b.SetCode(field, value.code)
		default:
			b.Set(field, value)
		}
	}
}

// EndRow completes the current row with its time in Unix nanoseconds. After
// ErrTooManyFields or ErrTooLarge, the next call must be Reset.
func (b *Builder) EndRow(unixNanos int64) error {
	if b.rowFieldCount > MaxFieldsPerEvent {
		return ErrTooManyFields
	}
	if len(b.repeated) > 0 {
		b.flushRepeated()
	}
	b.batch.Times = append(b.batch.Times, unixNanos)
	b.sizeBytes += b.rowFieldCount * valueOverheadBytes
	b.rowFieldCount = 0
	b.rowSerial++
	if b.row++; b.row%reservedRowCount == 0 {
		b.reserveRows()
	}
	return b.checkSize()
}

// reserveRows makes the large slices of a large batch grow by doubling, at no cost to the appends.
func (b *Builder) reserveRows() {
	b.batch.Times = reserve(b.batch.Times, reservedRowCount)
	// Only the first columns are visited, so that the time stays linear however many there are.
	for _, column := range b.columns[:min(b.columnCount, reservedRowCount)] {
		if len(column.Rows) >= reservedRowCount {
			column.reserveRows(reservedRowCount)
		}
	}
}

// RowCount returns the number of completed rows.
func (b *Builder) RowCount() int { return int(b.row) }

// Finish returns the completed rows, or ErrTooLarge. The batch is valid until
// Reset, which must be the next call. REQUIRES: the current row is empty.
func (b *Builder) Finish() (*Batch, error) {
	b.batch.RowCount, b.batch.Columns = int(b.row), reserve(b.batch.Columns, b.columnCount)
	for _, column := range b.columns[:b.columnCount] {
		if len(column.Rows) == 0 {
			continue
		}
		if column.Kind.HasDictionary() && (column.hasRemovedValues || !isValidUTF8(&column.Dictionary)) {
			column.rebuildDictionary(&b.sizeBytes)
		}
		b.batch.Columns = append(b.batch.Columns, column.Column)
	}
	if b.batch.measureRepeatedText() > MaxBytes {
		return &b.batch, ErrTooLarge
	}
	return &b.batch, b.checkSize()
}

// Reset discards all rows. It reports whether the memory that the Builder
// retains is small enough to keep it in a pool.
func (b *Builder) Reset() (isReusable bool) {
	retainedBytes := b.cacheBytes + 8*cap(b.batch.Times)
	for _, column := range b.columns[:b.columnCount] {
		column.close()
	}
	for _, column := range b.columns {
		retainedBytes += column.capacityBytes()
	}
	for _, repeated := range b.repeated {
		repeated.field.repeatedIndex = 0
	}
	clear(b.batch.Columns)
	b.batch = Batch{Times: b.batch.Times[:0], Columns: b.batch.Columns[:0]}
	b.repeated = nil
	b.row, b.rowFieldCount, b.sizeBytes, b.columnCount = 0, 0, 0, 0
	b.rowSerial++
	return retainedBytes <= maxRetainedBytes
}

// FromEvents builds a batch that shares no memory with any other. It is for
// tests and tools: it panics if an event exceeds a limit or holds a value that
// is not nil, bool, int, int64, float64, string or [Array].
func FromEvents(events []Event) *Batch {
	builder := NewBuilder()
	for _, event := range events {
		for _, name := range slices.Sorted(maps.Keys(event.Fields)) {
			field := builder.MustField(name)
			switch value := event.Fields[name].(type) {
			case nil:
			case bool:
				builder.SetBool(field, value)
			case int:
				builder.SetInt(field, int64(value))
			case int64:
				builder.SetInt(field, value)
			case float64:
				builder.SetFloat(field, value)
			case string:
				builder.SetString(field, []byte(value))
			case Array:
				builder.SetArray(field, []byte(value))
			default:
				panic(fmt.Sprintf("field %q has unsupported type %T", name, value))
			}
		}
		if err := builder.EndRow(event.Time); err != nil {
			panic(err)
		}
	}
	result, err := builder.Finish()
	if err != nil {
		panic(err)
	}
	return result
}
