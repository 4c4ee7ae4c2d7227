package function

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/zorvane/zorvane/internal/query/value"
)

func registerNumberFunctions() {
	register("+", Function{
		Signature: "xx", CanFail: true, Result: Arithmetic, evaluate: func(_ *Meter, a []value.Value) value.Value { return Add(a[0], a[1]) },
		CombineFloats: func(dst, a, b []float64) { combineFloats(dst, a, b, func(x, y float64) float64 { return x + y }) },
		CombineInts:   func(dst, a, b []int64) bool { return combineInts(dst, a, b, addChecked) },
	})
	register("-", Function{
		Signature: "xx", CanFail: true, Result: Arithmetic, evaluate: func(_ *Meter, a []value.Value) value.Value { return Subtract(a[0], a[1]) },
		CombineFloats: func(dst, a, b []float64) { combineFloats(dst, a, b, func(x, y float64) float64 { return x - y }) },
		CombineInts:   func(dst, a, b []int64) bool { return combineInts(dst, a, b, subtractChecked) },
	})
	register("*", Function{
		Signature: "xx", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value { return multiply(a[0], a[1]) },
		CombineFloats: func(dst, a, b []float64) { combineFloats(dst, a, b, func(x, y float64) float64 { return x * y }) },
		CombineInts:   func(dst, a, b []int64) bool { return combineInts(dst, a, b, multiplyChecked) },
	})
	register("negate", Function{Signature: "x", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value { return multiply(a[0], value.NewInt(-1)) }})
	register("/", Function{
		Signature: "xn", evaluate: func(_ *Meter, a []value.Value) value.Value { return Divide(a[0], a[1]) },
		CombineFloats: func(dst, a, b []float64) { combineFloats(dst, a, b, func(x, y float64) float64 { return x / y }) },
	})
	register("//", Function{Signature: "nn", CanFail: true, evaluate: divideIntegers, CombineInts: func(dst, a, b []int64) bool {
		return combineInts(dst, a, b, func(x, y int64) (int64, bool) { return x / max(y, 1), y > 0 })
	}})
	register("%,mod", Function{Signature: "nn", evaluate: computeRemainder, CombineInts: func(dst, a, b []int64) bool {
		return combineInts(dst, a, b, func(x, y int64) (int64, bool) { return x % max(y, 1), y > 0 })
	}})
	register("pow,power", Function{Signature: "nn", evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewFloat(math.Pow(a[0].Float(), a[1].Float()))
	}})
	register("abs", Function{Signature: "n", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if math.Signbit(a[0].Float()) {
			return multiply(a[0], value.NewInt(-1))
		}
		return a[0]
	}})
	register("sign", Function{Signature: "n", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if math.IsNaN(a[0].Float()) {
			return value.NewInt(0)
		}
		return value.NewInt(int64(cmp.Compare(a[0].Float(), 0)))
	}})
	register("round", Function{Signature: "n|i", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return roundNumber(a[0], getOptional(a, 1, value.NewInt(0)).Bits)
	}})
	register("log", Function{Signature: "n|n", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if len(a) == 2 {
			return value.NewFloat(computeLog10(a[1].Float()) / computeLog10(a[0].Float()))
		}
		return value.NewFloat(computeLog10(a[0].Float()))
	}})
	for name, combine := range map[string]func(x, y int64) int64{
		"&": func(x, y int64) int64 { return x & y }, "|": func(x, y int64) int64 { return x | y }, "xor": func(x, y int64) int64 { return x ^ y },
		">>": shiftRight,
	} {
		register(name, Function{Signature: "ii", evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewInt(combine(a[0].Bits, a[1].Bits)) }})
	}
	register("<<", Function{Signature: "ii", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if shifted := a[0].Bits << uint64(a[1].Bits); min(a[0].Bits, a[1].Bits, shifted) >= 0 && shiftRight(shifted, a[1].Bits) == a[0].Bits {
			return value.NewInt(shifted)
		}
		return value.Errorf("%d << %d is negative or overflows", a[0].Bits, a[1].Bits)
	}})
	register("atan2", Function{Signature: "nn", evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewFloat(math.Atan2(a[0].Float(), a[1].Float()))
	}})
	for name, factor := range map[string]float64{"degrees": 180 / math.Pi, "radians": math.Pi / 180} {
		register(name, Function{Signature: "n", evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewFloat(a[0].Float() * factor) }})
	}
	register("pi", Function{evaluate: func(*Meter, []value.Value) value.Value { return value.NewFloat(math.Pi) }})
	for names, round := range map[string]func(float64) float64{"floor": math.Floor, "ceil,ceiling": math.Ceil, "trunc": math.Trunc} {
		register(names, Function{Signature: "n", evaluate: func(_ *Meter, a []value.Value) value.Value {
			if a[0].Kind == value.Int {
				return a[0]
			}
			return value.NewFloat(round(a[0].Float()))
		}})
	}
	for name, compute := range map[string]func(float64) float64{
		"sqrt": math.Sqrt, "cbrt": math.Cbrt, "exp": math.Exp, "ln": math.Log, "log2": math.Log2, "log10": computeLog10,
		"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
	} {
		register(name, Function{Signature: "n", evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewFloat(compute(a[0].Float())) }})
	}
	for name, test := range map[string]func(float64) bool{
		"isnan":    math.IsNaN,
		"isinf":    func(f float64) bool { return math.IsInf(f, 0) },
		"isfinite": func(f float64) bool { return math.Abs(f) <= math.MaxFloat64 },
	} {
		register(name, Function{Signature: "n", Result: Boolean, evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewBool(test(a[0].Float())) }})
	}
}

// combineFloats and combineInts are inlined, and their operator with them.
func combineFloats(dst, a, b []float64, operator func(x, y float64) float64) {
	for index := range dst {
		dst[index] = operator(a[index], b[index])
	}
}

func combineInts(dst, a, b []int64, operator func(x, y int64) (int64, bool)) (ok bool) {
	for index := range dst {
		if dst[index], ok = operator(a[index], b[index]); !ok {
			return false
		}
	}
	return true
}

// Divide is the operator /, for a divisor that is a number.
func Divide(dividend, divisor value.Value) value.Value {
	if dividend = dividend.AsNumber(); dividend.IsNumber() {
		return value.NewFloat(dividend.Float() / divisor.Float())
	}
	return multiply(dividend, value.NewFloat(1/divisor.Float()))
}

func getOptional(arguments []value.Value, index int, fallback value.Value) value.Value {
	if index < len(arguments) {
		return arguments[index]
	}
	return fallback
}

// computeLog10 is exact for powers of ten, unlike math.Log10, so that floor(log10(1000)) is 3.
func computeLog10(f float64) float64 {
	result := math.Log10(f)
	if whole := math.Round(result); math.Abs(whole) < 300 && math.Pow10(int(whole)) == f {
		return whole
	}
	return result
}

func areInts(a, b value.Value) bool { return a.Kind == value.Int && b.Kind == value.Int }

func areNumbers(a, b value.Value) bool {
	return a.Kind.Class() == value.Int && b.Kind.Class() == value.Int
}

func newOverflowError(a value.Value, operator string, b value.Value) value.Value {
	return value.Errorf("overflow in %s %s %s", a, operator, b)
}

func addChecked(a, b int64) (int64, bool) { return a + b, (a+b > a) == (b > 0) }

func subtractChecked(a, b int64) (int64, bool) { return a - b, (a-b < a) == (b > 0) }

func multiplyChecked(a, b int64) (int64, bool) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return int64(low), int64(high)-(a>>63&b)-(b>>63&a) == int64(low)>>63
}

// Add is the operator +.
func Add(a, b value.Value) value.Value {
	switch a, b = a.AsNumber(), b.AsNumber(); {
	case areInts(a, b) || a.Kind == value.Interval && b.Kind == value.Interval:
		if sum, ok := addChecked(a.Bits, b.Bits); ok {
			return value.Value{Kind: a.Kind, Months: a.Months + b.Months, Bits: sum}
		}
		return newOverflowError(a, "+", b)
	case areNumbers(a, b):
		return value.NewFloat(a.Float() + b.Float())
	}
	if a = readStoredTime(a); a.Kind.Class() == value.Time {
		return addToTime(a, b)
	} else if b = readStoredTime(b); b.Kind.Class() == value.Time {
		return addToTime(b, a)
	} else if a.Kind.Class() == value.Int || b.Kind.Class() == value.Int {
		return evaluateKindMismatch(a, b)
	}
	return value.Value{}
}

// Subtract is the operator -.
func Subtract(a, b value.Value) value.Value {
	switch a, b = readStoredTime(a.AsNumber()), readStoredTime(b.AsNumber()); {
	case a.Kind == value.Date && b.Kind == value.Date && !IsSaturated(a) && !IsSaturated(b):
		return value.NewInt(a.Bits/value.Day - b.Bits/value.Day)
	case areInts(a, b) || a.Kind.Class() == value.Time && b.Kind.Class() == value.Time:
		difference, ok := subtractChecked(a.Bits, b.Bits)
		if !ok || IsSaturated(a) || IsSaturated(b) {
			return newOverflowError(a, "-", b)
		} else if a.Kind == value.Int {
			return value.NewInt(difference)
		}
		return value.Value{Kind: value.Interval, Bits: difference}
	case areNumbers(a, b):
		return value.NewFloat(a.Float() - b.Float())
	}
	return Add(a, multiply(b, value.NewInt(-1)))
}

func multiply(a, b value.Value) value.Value {
	if b.Kind == value.Interval {
		a, b = b, a
	}
	switch a, b = a.AsNumber(), b.AsNumber(); {
	case areInts(a, b) || a.Kind == value.Interval && b.Kind == value.Int:
		product, ok := multiplyChecked(a.Bits, b.Bits)
		if months := float64(a.Months) * b.Float(); ok && math.Abs(months) < 1<<20 {
			return value.Value{Kind: a.Kind, Months: int32(months), Bits: product}
		}
		return newOverflowError(a, "*", b)
	case areNumbers(a, b):
		return value.NewFloat(a.Float() * b.Float())
	case a.Kind == value.Interval && b.Kind == value.Float:
		if length := math.Round((float64(a.Months)*30*float64(value.Day) + float64(a.Bits)) * b.Float()); math.Abs(length) < 0x1p63 {
			return value.Value{Kind: value.Interval, Bits: int64(length)}
		}
	}
	return value.Value{}
}

func divideIntegers(_ *Meter, a []value.Value) value.Value {
	switch {
	case a[1].Float() == 0:
		return value.Value{}
	case !areInts(a[0], a[1]):
		return value.NewFloat(a[0].Float() / a[1].Float())
	case a[1].Bits == -1:
		return multiply(a[0], a[1])
	}
	return value.NewInt(a[0].Bits / a[1].Bits)
}

func computeRemainder(_ *Meter, a []value.Value) value.Value {
	switch {
	case !areInts(a[0], a[1]):
		return value.NewFloat(math.Mod(a[0].Float(), a[1].Float()))
	case a[1].Bits == 0:
		return value.Value{}
	}
	return value.NewInt(a[0].Bits % a[1].Bits)
}

// roundNumber rounds half away from zero to digitCount decimal places, which may be negative.
func roundNumber(number value.Value, digitCount int64) value.Value {
	digitCount = max(-400, min(digitCount, 400))
	scale := math.Pow10(int(max(digitCount, -digitCount)))
	switch {
	case number.Kind == value.Int && digitCount >= 0:
		return number
	case number.Kind == value.Int && digitCount < -18:
		return value.NewInt(0)
	case number.Kind == value.Int:
		unit := int64(scale)
		return multiply(value.NewInt(number.Bits/unit+number.Bits%unit/(unit/2)), value.NewInt(unit))
	}
	rounded := math.Round(number.Float()*scale) / scale
	if digitCount < 0 {
		rounded = math.Round(number.Float()/scale) * scale
	}
	if math.IsNaN(rounded) || math.IsInf(rounded, 0) {
		return number
	}
	return value.NewFloat(rounded)
}

// shiftRight gives 0 for a count outside 0 to 63, as DuckDB does.
func shiftRight(number, count int64) int64 {
	if uint64(count) > 63 {
		return 0
	}
	return number >> count
}
