package function

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/query/value"
)

// Default origins of time_bucket, as in DuckDB: Monday 2000-01-03, and 2000-01-01 for widths in months.
const (
	weekOrigin  = 946_857_600e9
	monthOrigin = 946_684_800e9
)

// FloorToSeconds sets each of dst to the start of the second that holds the time in src.
var FloorToSeconds = newTimeFloors(value.Value{Kind: value.Interval, Bits: int64(time.Second)}, 0)

// ReadTime is the function that converts a string that holds a time, and returns any other value unchanged.
const ReadTime = "read time"

// TimeInRange is the function that fails for a value that IsSaturated, and returns any other unchanged.
const TimeInRange = "time in range"

var saturatedTimeError = value.Errorf("the value depends on a time outside the years 1678 to 2261, which can only be compared")

func registerTimeFunctions() {
	register(TimeInRange, Function{Signature: "x", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if IsSaturated(a[0]) {
			return saturatedTimeError
		}
		return a[0]
	}})
	register(ReadTime, Function{Signature: "x", Result: Arithmetic, evaluate: func(_ *Meter, a []value.Value) value.Value { return readStoredTime(a[0]) }})
	register("to interval", Function{Signature: "xs", Result: Duration, CanFail: true, evaluate: convertToInterval})
	// The binder applies this to an argument that must be a time and is not known to be one.
	register("as time", Function{Signature: "x", Result: Instant, CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if converted := readStoredTime(a[0]); a[0].Kind == value.String && IsSaturated(converted) {
			return value.Errorf("the timestamp %.60q is outside the years 1678 to 2261; TRY_CAST gives NULL instead", a[0].Text)
		} else if converted.Kind.Class() == value.Time || converted.Kind == value.Interval {
			return converted
		}
		return value.Errorf("expected a timestamp but found the %s %.60q; convert it with TRY_CAST, to_timestamp or epoch_ms", a[0].Kind, a[0].String())
	}})
	register("time_bucket", Function{Signature: "vt|x", Result: Instant, subject: 1, prepare: prepareTimeBucket})
	register("date_trunc,datetrunc", Function{Signature: "st", Result: Instant, subject: 1, prepare: func(kernel *Kernel, a []value.Value) error {
		unit, ok := value.ParseUnit(a[0].Text)
		if !ok {
			return fmt.Errorf("unknown unit %q", a[0].Text)
		}
		return prepareTimeBucket(kernel, []value.Value{unit})
	}})
	register("date_diff,datediff", Function{Signature: "stt", CanFail: true, evaluate: evaluateDateDifference})
	register("epoch", Function{Signature: "d", evaluate: func(_ *Meter, a []value.Value) value.Value { return convertToSeconds(a[0]) }})
	for name, unit := range map[string]int64{"epoch_ms": 1e6, "epoch_us": 1e3, "epoch_ns": 1} {
		register(name, Function{Signature: "x", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
			switch t := readStoredTime(a[0].AsNumber()); {
			case IsSaturated(t):
				// The microseconds of every four-digit year fit in 64 bits.
				if stored, ok := value.ParseUnclampedTime(a[0].Text); ok && name != "epoch_ns" {
					return value.NewInt(stored.UnixMicro() / (unit / 1e3))
				}
				return saturatedTimeError
			case t.Kind.Class() == value.Time || t.Kind == value.Interval:
				return value.NewInt(int64(t.Months)*30*(value.Day/unit) + t.Bits/unit)
			case t.Kind == value.Int && name == "epoch_ms":
				return value.NewTime(value.ClampTime(time.UnixMilli(max(-1e15, min(t.Bits, 1e15)))))
			case t.Kind == value.Float && name == "epoch_ms":
				return convertMicrosecondsToTime(t.Float() * 1e3)
			}
			return value.Value{}
		}})
	}
	register("to_timestamp", Function{Signature: "n", Result: Instant, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return convertMicrosecondsToTime(a[0].Float() * 1e6)
	}})
	register("date_add", Function{Signature: "tv", Result: Instant, evaluate: func(_ *Meter, a []value.Value) value.Value { return addToTime(a[0], a[1]) }})
	for name, layout := range map[string]string{"dayname": "Monday", "monthname": "January"} {
		register(name, Function{
			Signature: "t", IgnoresFractions: true,
			evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewString(a[0].Time().Format(layout)) },
		})
	}
	register("strftime", Function{Signature: "ts", prepare: prepareTimeFormat})
}

// readStoredTime returns the time that a string holds, and any other value unchanged.
func readStoredTime(v value.Value) value.Value {
	if v.Kind == value.String {
		if parsed, ok := value.ParseTime(v.Text); ok {
			return parsed
		}
	}
	return v
}

// IsSaturated reports whether v is an end of the time range, which stands for every time beyond it.
func IsSaturated(v value.Value) bool {
	return v.Kind.Class() == value.Time && isRangeEnd(v.Bits)
}

func isRangeEnd(nanoseconds int64) bool {
	return nanoseconds == math.MinInt64 || nanoseconds == math.MaxInt64
}

func convertMicrosecondsToTime(microseconds float64) value.Value {
	if math.Abs(microseconds) < math.MaxInt64/1000 {
		return value.NewTime(int64(math.RoundToEven(microseconds)) * 1000)
	}
	return value.Value{}
}

// convertToInterval implements INTERVAL amount unit.
func convertToInterval(_ *Meter, a []value.Value) value.Value {
	amount := a[0].String()
	if number, ok := convertToNumber(a[0]); ok && number.Kind == value.Float {
		// ParseInterval takes no exponent. The precision is below one nanosecond for every unit.
		amount = strconv.FormatFloat(number.Float(), 'f', 20, 64)
	}
	if interval, ok := value.ParseInterval(amount + " " + a[1].Text); ok {
		return interval
	}
	return value.Errorf("cannot cast the %s %.60q to an INTERVAL with the unit %s", a[0].Kind, a[0].String(), a[1].Text)
}

func convertToSeconds(v value.Value) value.Value {
	days := float64(v.Months/12)*365.25 + float64(v.Months%12)*30
	return value.NewFloat(days*86400 + float64(v.Bits/1e3)/1e6 + float64(v.Bits%1e3)/1e9)
}

// addToTime adds an Interval, or a number of days to a Date. It saturates at the ends of the time range, and stays there.
func addToTime(base, amount value.Value) value.Value {
	switch addsDays := base.Kind == value.Date && amount.Kind == value.Int; {
	case !addsDays && amount.Kind != value.Interval:
		return value.Value{}
	case IsSaturated(base):
		return base
	case addsDays:
		return value.Value{Kind: value.Date, Bits: value.ClampTime(base.Time().AddDate(0, 0, int(clampLength(amount.Bits))))}
	}
	t := base.Time()
	if amount.Months != 0 {
		shifted := t.AddDate(0, int(amount.Months), 0)
		// A day that the target month lacks becomes its last day, not a day of the next month.
		if shifted.Day() != t.Day() {
			shifted = shifted.AddDate(0, 0, -shifted.Day())
		}
		t = shifted
	}
	return value.NewTime(value.ClampTime(t.Add(time.Duration(amount.Bits))))
}

func computeFloorModulo(dividend, divisor int64) int64 {
	remainder := dividend % divisor
	return remainder + remainder>>63&divisor
}

func countMonths(nanoseconds int64) int64 {
	year, month, _ := value.NewTime(nanoseconds).Time().Date()
	return int64(year)*12 + int64(month) - 1
}

// newTimeFloor returns the function that maps a time to the start of its bucket, and an end of the range to itself.
func newTimeFloor(width value.Value, origin int64) func(int64) int64 {
	if width.Months != 0 {
		originMonths := countMonths(origin)
		return func(t int64) int64 {
			if isRangeEnd(t) {
				return t
			}
			months := countMonths(t)
			months -= computeFloorModulo(months-originMonths, int64(width.Months))
			return value.ClampTime(time.Date(0, time.Month(months+1), 1, 0, 0, 0, 0, time.UTC))
		}
	}
	phase := computeFloorModulo(origin, width.Bits)
	return func(t int64) int64 {
		if isRangeEnd(t) {
			return t
		} else if start, ok := subtractChecked(t, computeFloorModulo(computeFloorModulo(t, width.Bits)-phase, width.Bits)); ok {
			return start
		}
		return math.MinInt64
	}
}

// prepareTimeBucket takes the width and, as the third argument, an origin (a time), an offset (an interval) or the name of a time zone.
func prepareTimeBucket(kernel *Kernel, a []value.Value) error {
	width, origin := a[0], value.NewTime(weekOrigin)
	if width.Months < 0 || width.Bits < 0 || (width.Months == 0) == (width.Bits == 0) {
		return errors.New("the width must be positive, and cannot mix months with smaller units")
	}
	if width.Months != 0 {
		origin.Bits = monthOrigin
	}
	if len(a) == 3 {
		switch isOffset := a[2].Kind == value.Interval; {
		case a[2].Kind == value.String:
			return prepareZonedBucket(kernel, width, origin.Bits, a[2].Text)
		case a[2].Kind.Class() == value.Time:
			origin = a[2]
		case isOffset && a[2].Months == 0 && width.Months == 0:
			origin = addToTime(origin, a[2])
		default:
			return errors.New("the third argument must be a time zone, a timestamp or, with no months in it or in the width, an interval")
		}
	}
	floor := newTimeFloor(width, origin.Bits)
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value { return value.NewTime(floor(a[1].Bits)) }
	kernel.FloorTimes = newTimeFloors(width, origin.Bits)
	return nil
}

// newTimeFloors is newTimeFloor for slices. Consecutive times are mostly in one bucket, so it divides only when the bucket changes.
func newTimeFloors(width value.Value, origin int64) func(dst, src []int64) {
	floor, span := newTimeFloor(width, origin), uint64(width.Bits)+uint64(min(width.Months, 1))*uint64(28*value.Day)
	return func(dst, src []int64) {
		start := int64(math.MinInt64)
		for index, t := range src {
			if start == math.MinInt64 || t < start || uint64(t-start) >= span {
				start = floor(t)
			}
			dst[index] = start
		}
	}
}

// evaluateDateDifference counts the unit boundaries between two times; for weeks, it counts whole weeks.
func evaluateDateDifference(_ *Meter, a []value.Value) value.Value {
	unit, ok := value.ParseUnit(a[0].Text)
	if !ok {
		return value.Errorf("unknown unit %q", a[0].Text)
	}
	countUnits := func(t, length int64) int64 { return t/length + t%length>>63 }
	switch months := int64(unit.Months); {
	case months != 0:
		return value.NewInt(countMonths(a[2].Bits)/months - countMonths(a[1].Bits)/months)
	case unit.Bits == 7*value.Day:
		return value.NewInt((countUnits(a[2].Bits, value.Day) - countUnits(a[1].Bits, value.Day)) / 7)
	}
	return Subtract(value.NewInt(countUnits(a[2].Bits, unit.Bits)), value.NewInt(countUnits(a[1].Bits, unit.Bits)))
}

// timeLayouts maps strftime specifiers to layouts of package time. The dot of a fraction is removed after formatting.
var timeLayouts = map[string]string{
	"Y": "2006", "y": "06", "m": "01", "-m": "1", "d": "02", "-d": "2", "H": "15", "I": "03", "-I": "3", "M": "04", "-M": "4",
	"S": "05", "-S": "5", "p": "PM", "j": "002", "a": "Mon", "A": "Monday", "b": "Jan", "h": "Jan", "B": "January",
	"g": ".000", "f": ".000000", "n": ".000000000", "z": "-07", "c": time.DateTime, "x": time.DateOnly,
	"X": time.TimeOnly, "T": time.TimeOnly, "%": "%",
}

func prepareTimeFormat(kernel *Kernel, a []value.Value) error {
	var literals, layouts []string
	literal, rest, found := strings.Cut(a[1].Text, "%")
	for ; found; literal, rest, found = strings.Cut(rest, "%") {
		specifier := rest[:min(len(rest), 1)]
		if specifier == "-" {
			specifier = rest[:min(len(rest), 2)]
		}
		if timeLayouts[specifier] == "" {
			return fmt.Errorf("unsupported format specifier %q", "%"+specifier)
		}
		literals, layouts, rest = append(literals, literal), append(layouts, timeLayouts[specifier]), rest[len(specifier):]
	}
	kernel.IgnoresFractions = !slices.ContainsFunc(layouts, func(layout string) bool { return layout[0] == '.' })
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		meter.Charge(50 * len(layouts))
		var result []byte
		for index, layout := range layouts {
			result = append(append(result, literals[index]...), strings.TrimPrefix(a[0].Time().Format(layout), ".")...)
		}
		return value.NewString(value.ViewString(append(result, literal...)))
	}
	return nil
}
