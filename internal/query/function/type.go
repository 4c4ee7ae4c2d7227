package function

// Type is what is known of an expression's values before any is computed. It decides how a literal beside it is read.
type Type uint8

// The values of Type.
const (
	// Unknown is the type of a field, which may hold any stored kind.
	Unknown Type = iota
	// Instant is a time or a date.
	Instant
	// LocalTime is the reading of a clock in some time zone, held as the UTC time with the same digits.
	LocalTime
	// Duration is an interval.
	Duration
	// Arithmetic is a number, a time or an interval, and never a string.
	Arithmetic
	// UntypedText is a value from inside a string, such as a logfmt value, which may be the text of a number.
	UntypedText
)

// IsTime reports whether t is Instant or LocalTime.
func (t Type) IsTime() bool { return t == Instant || t == LocalTime }

// GetCastType returns the type of a cast to typeName.
func GetCastType(typeName string) Type {
	switch typeName {
	case "timestamptz":
		return Instant
	case "date", "datetime", "timestamp", "timestamp_ns":
		return LocalTime
	case "interval":
		return Duration
	}
	return Unknown
}
