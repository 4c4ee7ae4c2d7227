package function

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// converter returns its argument in the target type, or false if it has no such value.
type converter func(value.Value) (value.Value, bool)

func registerCasts() {
	// The binder applies this to a Boolean in a numeric aggregate, and to the operands of its comparison with what may be a number.
	register("boolean to integer", Function{Signature: "x", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if boolean := a[0].ReadBeside(value.Bool); boolean.Kind == value.Bool {
			return value.NewInt(boolean.Bits)
		}
		return a[0]
	}})
	register("cast", Function{Signature: "xs", CanFail: true, prepare: func(kernel *Kernel, a []value.Value) error { return prepareCast(kernel, a[1].Text, true) }})
	register("try_cast", Function{Signature: "xs", prepare: func(kernel *Kernel, a []value.Value) error { return prepareCast(kernel, a[1].Text, false) }})
}

func prepareCast(kernel *Kernel, typeName string, isStrict bool) error {
	convert := findConverter(typeName)
	if convert == nil {
		return fmt.Errorf("unknown type %q", typeName)
	}
	kernel.IgnoresFractions = typeName == "date"
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value {
		if result, ok := convert(a[0]); ok {
			return result
		} else if isStrict {
			return value.Errorf("cannot cast the %s %.60q to %s; TRY_CAST gives NULL instead", a[0].Kind, a[0].String(), strings.ToUpper(typeName))
		}
		return value.Value{}
	}
	return nil
}

func findConverter(typeName string) converter {
	name, parameters, _ := strings.Cut(strings.TrimSuffix(typeName, ")"), "(")
	if GetCastType(typeName).IsTime() {
		return func(v value.Value) (value.Value, bool) { return convertToTime(v, name == "date") }
	}
	switch name {
	case "varchar", "text", "string", "char", "json", "jsonb":
		return func(v value.Value) (value.Value, bool) { return value.NewString(v.String()), true }
	case "boolean", "bool":
		return convertToBool
	case "tinyint", "int1":
		return newIntConverter(math.MinInt8, math.MaxInt8)
	case "smallint", "int2":
		return newIntConverter(math.MinInt16, math.MaxInt16)
	case "integer", "int", "int4":
		return newIntConverter(math.MinInt32, math.MaxInt32)
	case "bigint", "int8", "int64", "long", "hugeint":
		return newIntConverter(math.MinInt64, math.MaxInt64)
	case "uinteger":
		return newIntConverter(0, math.MaxUint32)
	case "ubigint":
		return newIntConverter(0, math.MaxInt64)
	case "double", "float8":
		return convertToFloat
	case "float", "real", "float4":
		return func(v value.Value) (value.Value, bool) {
			v, ok := convertToFloat(v)
			// The result is the double with the same shortest decimal form as the single-precision value.
			rounded, err := strconv.ParseFloat(strconv.FormatFloat(float64(float32(v.Float())), 'g', -1, 32), 64)
			return value.NewFloat(rounded), ok && err == nil
		}
	case "number":
		// This is PostgreSQL's NUMERIC without a precision.
		return func(v value.Value) (value.Value, bool) { return convertToNumber(v.AsNumber()) }
	case "decimal", "numeric":
		return newDecimalConverter(parameters)
	case "interval":
		return func(v value.Value) (value.Value, bool) {
			if v.Kind == value.String {
				return value.ParseInterval(v.Text)
			}
			return v, v.Kind == value.Interval
		}
	}
	return nil
}

func convertToNumber(v value.Value) (value.Value, bool) {
	switch v.Kind {
	case value.Bool:
		return value.NewInt(v.Bits), true
	case value.String:
		text := strings.TrimSpace(v.Text)
		if strings.ContainsAny(text, "xX") {
			integer, err := strconv.ParseInt(text, 0, 64)
			return value.NewInt(integer), err == nil
		}
		return value.ParseNumber(text)
	}
	return v, v.Kind.Class() == value.Int
}

func convertToFloat(v value.Value) (value.Value, bool) {
	v, ok := convertToNumber(v)
	return value.NewFloat(v.Float()), ok
}

// newIntConverter rounds a float half to even and a decimal string half away from zero, as DuckDB does.
func newIntConverter(low, high int64) converter {
	return func(v value.Value) (value.Value, bool) {
		number, ok := convertToNumber(v)
		if number.Kind == value.Float && v.Kind == value.String {
			number = roundDecimalText(strings.TrimSpace(v.Text), number.Float())
		} else if number.Kind == value.Float {
			number = value.NewFloat(math.RoundToEven(number.Float())).Normalize()
		}
		return number, ok && number.Kind == value.Int && low <= number.Bits && number.Bits <= high
	}
}

// roundDecimalText rounds text, whose nearest float is approximation, half away from zero. The result is no Int if it overflows.
func roundDecimalText(text string, approximation float64) value.Value {
	const maxExactTextSize = 1000
	if magnitude := math.Abs(approximation); magnitude >= 0x1p32 && magnitude <= 0x1p63 && len(text) <= maxExactTextSize {
		if exact, ok := new(big.Rat).SetString(text); ok {
			rounded, _ := value.ParseNumber(exact.FloatString(0))
			return rounded
		}
	}
	return value.NewFloat(math.Round(approximation)).Normalize()
}

// newDecimalConverter takes "precision,scale", and gives a float rounded to the scale.
func newDecimalConverter(parameters string) converter {
	if parameters == "" {
		parameters = "18,3"
	}
	var precision, scale int
	if _, err := fmt.Sscanf(parameters+",0", "%d,%d", &precision, &scale); err != nil || scale > precision || precision > 38 {
		return nil
	}
	return func(v value.Value) (value.Value, bool) {
		number, ok := convertToNumber(v)
		if !ok {
			return v, false
		}
		number = roundNumber(number, int64(scale))
		return number, math.Abs(number.Float()) < math.Pow10(precision-scale)
	}
}

func convertToBool(v value.Value) (value.Value, bool) {
	if v.Kind == value.String {
		switch strings.ToLower(v.Text) {
		case "true", "t", "1", "yes", "y":
			return value.NewBool(true), true
		case "false", "f", "0", "no", "n":
			return value.NewBool(false), true
		}
		return v, false
	}
	v = ToCondition(v)
	return v, v.Kind == value.Bool
}

func convertToTime(v value.Value, isDate bool) (value.Value, bool) {
	if v.Kind == value.String {
		parse := value.ParseTime
		if isDate {
			parse = value.ParseDate
		}
		if v, _ = parse(v.Text); IsSaturated(v) {
			return v, false
		}
	}
	if midnight, ok := subtractChecked(v.Bits, computeFloorModulo(v.Bits, value.Day)); isDate && ok && !IsSaturated(v) {
		return value.Value{Kind: value.Date, Bits: midnight}, v.Kind.Class() == value.Time
	}
	return value.NewTime(v.Bits), v.Kind.Class() == value.Time
}
