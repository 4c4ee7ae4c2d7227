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
	// DateOrLocalTime is a CalendarDate or a LocalTime, which only the values show.
	DateOrLocalTime
	// CalendarDate is a LocalTime that is a date. The difference of two is a number of days.
	CalendarDate
	// Duration is an interval.
	Duration
	// Arithmetic is a number, a time or an interval, Difference a number or an interval, and Number a number. A choice of one of
	// these types may also return another stored value. If it is Arithmetic, that is no string with a time.
	Arithmetic
	Difference
	Number
	// ScalarParameterOrStored is a choice between a ScalarParameter and a value of another or an unknown kind.
	ScalarParameterOrStored
	// UntypedText is a value from inside a string, such as a logfmt value, which may be the text of a number.
	UntypedText
	// ScalarParameter is a parameter without a declared type that spells a number or a boolean, or a choice between such and string literals.
	ScalarParameter
	// Boolean is the result of a predicate, or of a choice between one and other values.
	Boolean
)

// IsTime reports whether t is Instant or satisfies IsLocalTime.
func (t Type) IsTime() bool { return t == Instant || t.IsLocalTime() }

// IsLocalTime reports whether t is LocalTime or satisfies MayBeDate.
func (t Type) IsLocalTime() bool { return t == LocalTime || t.MayBeDate() }

// MayBeDate reports whether t is DateOrLocalTime or CalendarDate.
func (t Type) MayBeDate() bool { return t == DateOrLocalTime || t == CalendarDate }

// IsTemporal reports whether t is a time or Duration.
func (t Type) IsTemporal() bool { return t.IsTime() || t == Duration }

// IsArithmetic reports whether t is Arithmetic, Difference or Number.
func (t Type) IsArithmetic() bool { return t == Arithmetic || t == Difference || t == Number }

// MayBeTime reports whether a string beside a value of type t is read as a time.
func (t Type) MayBeTime() bool { return t.IsTime() || t == Arithmetic }

// MayBeInterval reports whether t is Duration, Arithmetic or Difference.
func (t Type) MayBeInterval() bool { return t == Duration || t == Arithmetic || t == Difference }

// GetCastType returns the type of a cast to typeName.
func GetCastType(typeName string) Type {
	switch typeName {
	case "timestamptz":
		return Instant
	case "boolean", "bool":
		return Boolean
	case "date":
		return CalendarDate
	case "datetime", "timestamp", "timestamp_ns":
		return LocalTime
	case "interval":
		return Duration
	}
	return Unknown
}
