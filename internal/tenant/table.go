package tenant

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unique"

	"github.com/fxamacker/cbor/v2"
)

// MaxTableNameLength is the maximum length of a table's name in bytes.
const MaxTableNameLength = 63

// Table identifies one of a tenant's tables by its name. It is comparable, and as large as a pointer. The zero value is [Logs].
type Table struct {
	name unique.Handle[string]
}

// The built-in tables, which every tenant has.
var (
	Logs   = Table{}
	Spans  = Table{unique.Make("spans")}
	Events = Table{unique.Make("events")}
)

// BuiltinTables lists the built-in tables by their [Table.Code]. [Tenant.ListTables] returns all tables of a tenant.
var BuiltinTables = [...]Table{Logs, Spans, Events}

// NamedTableCode is the [Table.Code] of every table that is not built in. Stored formats have the table's name after it.
const NamedTableCode = byte(len(BuiltinTables))

var tableNamePattern = regexp.MustCompile(fmt.Sprintf(`^[a-z][a-z0-9_]{0,%d}$`, MaxTableNameLength-1))

// ParseTable returns the table with the given name, whether or not any tenant has it. Resolve a user's input with [Tenant.FindTable].
func ParseTable(name string) (Table, error) {
	for _, table := range BuiltinTables {
		if table.String() == name {
			return table, nil
		}
	}
	if !tableNamePattern.MatchString(name) {
		return Table{}, fmt.Errorf("table name %.100q does not match %s", name, strings.Trim(tableNamePattern.String(), "^$"))
	}
	return Table{unique.Make(name)}, nil
}

// DecodeTable returns the table with the given [Table.Code]. It calls readName only for [NamedTableCode].
func DecodeTable(code byte, readName func() string) (Table, error) {
	switch {
	case code < NamedTableCode:
		return BuiltinTables[code], nil
	case code == NamedTableCode:
		return ParseTable(readName())
	default:
		return Table{}, fmt.Errorf("table code is %d: expected 0 to %d", code, NamedTableCode)
	}
}

// String returns the name of the table as used in URLs and SQL.
func (t Table) String() string {
	if t == Logs {
		return "logs"
	}
	return t.name.Value()
}

// FormatSQL returns the name for a generated statement. That of a named table is quoted, because it may be a keyword.
func (t Table) FormatSQL() string {
	if t.IsBuiltin() {
		return t.String()
	}
	return `"` + t.String() + `"`
}

// Code returns the number that stands for the table in stored formats.
func (t Table) Code() byte {
	if index := slices.Index(BuiltinTables[:], t); index >= 0 {
		return byte(index)
	}
	return NamedTableCode
}

// IsBuiltin reports whether every tenant has the table.
func (t Table) IsBuiltin() bool {
	return t.Code() != NamedTableCode
}

// Compare orders the built-in tables by their codes, and the others after them by name.
func (t Table) Compare(other Table) int {
	if t == other {
		return 0
	}
	return cmp.Or(cmp.Compare(t.Code(), other.Code()), strings.Compare(t.String(), other.String()))
}

// AppendName appends the length of the name in one byte, and the name. For a built-in table it appends nothing.
func (t Table) AppendName(dst []byte) []byte {
	if t.IsBuiltin() {
		return dst
	}
	return append(append(dst, byte(len(t.String()))), t.String()...)
}

// AppendIdentity appends the table's code and [Table.AppendName]. No table's identity is a prefix of another's.
func (t Table) AppendIdentity(dst []byte) []byte {
	return t.AppendName(append(dst, t.Code()))
}

// MarshalText implements encoding.TextMarshaler. The text is the table's name.
func (t Table) MarshalText() ([]byte, error) {
	return []byte(t.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Table) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTable(string(text))
	return err
}

// MarshalCBOR encodes a built-in table as its code, which nodes of every version read, and another table as its name.
func (t Table) MarshalCBOR() ([]byte, error) {
	if t.IsBuiltin() {
		return []byte{t.Code()}, nil // CBOR encodes an integer below 24 as that byte.
	}
	return cbor.Marshal(t.String())
}

// UnmarshalCBOR is the inverse of [Table.MarshalCBOR].
func (t *Table) UnmarshalCBOR(data []byte) error {
	if len(data) == 1 && data[0] < NamedTableCode {
		*t = BuiltinTables[data[0]]
		return nil
	}
	var name string
	if err := cbor.Unmarshal(data, &name); err != nil {
		return fmt.Errorf("decode table: %w", err)
	}
	return t.UnmarshalText([]byte(name))
}
