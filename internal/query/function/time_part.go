package function

import (
	"fmt"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/query/value"
)

var timeParts = map[string]func(time.Time) int{
	"year": time.Time.Year, "day": time.Time.Day, "hour": time.Time.Hour, "minute": time.Time.Minute, "second": time.Time.Second,
	"dayofmonth": time.Time.Day, "dayofyear": time.Time.YearDay, "doy": time.Time.YearDay,
	"dayofweek": getWeekday, "dow": getWeekday,
	"isodow":      func(t time.Time) int { return (getWeekday(t)+6)%7 + 1 },
	"month":       func(t time.Time) int { return int(t.Month()) },
	"quarter":     func(t time.Time) int { return (int(t.Month()) + 2) / 3 },
	"week":        func(t time.Time) int { _, week := t.ISOWeek(); return week },
	"millisecond": func(t time.Time) int { return t.Second()*1e3 + t.Nanosecond()/1e6 },
	"microsecond": func(t time.Time) int { return t.Second()*1e6 + t.Nanosecond()/1e3 },
}

// intervalParts has those of timeParts that an interval has too.
var intervalParts = map[string]func(months, nanoseconds int64) int64{
	"year":        func(months, _ int64) int64 { return months / 12 },
	"quarter":     func(months, _ int64) int64 { return months%12/3 + 1 },
	"month":       func(months, _ int64) int64 { return months % 12 },
	"day":         func(_, nanoseconds int64) int64 { return nanoseconds / value.Day },
	"hour":        func(_, nanoseconds int64) int64 { return nanoseconds / 3600e9 % 24 },
	"minute":      func(_, nanoseconds int64) int64 { return nanoseconds / 60e9 % 60 },
	"second":      func(_, nanoseconds int64) int64 { return nanoseconds % 60e9 / 1e9 },
	"millisecond": func(_, nanoseconds int64) int64 { return nanoseconds % 60e9 / 1e6 },
	"microsecond": func(_, nanoseconds int64) int64 { return nanoseconds % 60e9 / 1e3 },
}

func getWeekday(t time.Time) int { return int(t.Weekday()) }

func registerTimeParts() {
	for name, getPart := range timeParts {
		getIntervalPart := intervalParts[name]
		register(name, Function{
			Signature: "d", CanFail: getIntervalPart == nil, IgnoresFractions: name != "millisecond" && name != "microsecond",
			evaluate: func(_ *Meter, a []value.Value) value.Value {
				if a[0].Kind != value.Interval {
					return value.NewInt(int64(getPart(a[0].Time())))
				} else if getIntervalPart == nil {
					return value.Errorf("an interval has no part %q", name)
				}
				return value.NewInt(getIntervalPart(int64(a[0].Months), a[0].Bits))
			},
		})
	}
	register("date_part,datepart,extract", Function{Signature: "sd", CanFail: true, subject: 1, prepare: prepareDatePart})
}

func prepareDatePart(kernel *Kernel, a []value.Value) error {
	name := strings.TrimSuffix(strings.ToLower(a[0].Text), "s")
	if timeParts[name] == nil && name != "epoch" {
		return fmt.Errorf("unknown part %q", a[0].Text)
	}
	evaluate := Find(name).evaluate
	kernel.IgnoresFractions = Find(name).IgnoresFractions
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value { return evaluate(meter, a[1:]) }
	return nil
}
