package function

import (
	"fmt"
	"time"
	_ "time/tzdata" // Every worker must know every zone, also on a machine without the database.

	"github.com/zorvane/zorvane/internal/query/value"
)

// zoneLoadCost is the estimated time of time.LoadLocation, in nanoseconds.
const zoneLoadCost = 50_000

func registerTimeZoneFunctions() {
	register("timezone", newZoneConversion(LocalTime, convertToLocalTime))
	// The binder selects this form of timezone for a LocalTime.
	register("from time zone", newZoneConversion(Instant, convertFromLocalTime))
}

func newZoneConversion(result Type, convert func(int64, *time.Location) int64) Function {
	return Function{Signature: "st", Result: result, CanFail: true, subject: 1, prepare: func(kernel *Kernel, a []value.Value) error {
		zone, err := loadZone(kernel, a[0].Text)
		kernel.evaluate = func(_ *Meter, a []value.Value) value.Value { return value.NewTime(convert(a[1].Bits, zone)) }
		return err
	}}
}

func loadZone(kernel *Kernel, name string) (*time.Location, error) {
	kernel.PreparationCost = zoneLoadCost
	zone, err := time.LoadLocation(name)
	// Local is the zone of the worker's machine.
	if err != nil || name == "" || name == "Local" {
		return nil, fmt.Errorf("unknown time zone %.60q; expected a name such as 'Europe/Berlin'", name)
	}
	return zone, nil
}

func getZoneOffset(instant time.Time, zone *time.Location) time.Duration {
	_, seconds := instant.In(zone).Zone()
	return time.Duration(seconds) * time.Second
}

func convertToLocalTime(instant int64, zone *time.Location) int64 {
	if isRangeEnd(instant) {
		return instant
	}
	t := time.Unix(0, instant)
	return value.ClampTime(t.Add(getZoneOffset(t, zone)))
}

// convertFromLocalTime follows DuckDB: a repeated local time is its later instant, and a skipped one has the offset before the gap.
func convertFromLocalTime(local int64, zone *time.Location) int64 {
	if isRangeEnd(local) {
		return local
	}
	t := time.Unix(0, local)
	offset := getZoneOffset(t.Add(24*time.Hour), zone)
	if getZoneOffset(t.Add(-offset), zone) != offset {
		offset = getZoneOffset(t.Add(-24*time.Hour), zone)
	}
	return value.ClampTime(t.Add(-offset))
}

// prepareZonedBucket follows DuckDB: widths of days or months are on the zone's calendar, and shorter ones are elapsed time from
// the origin in that zone.
func prepareZonedBucket(kernel *Kernel, width value.Value, origin int64, zoneName string) error {
	zone, err := loadZone(kernel, zoneName)
	if err != nil {
		return err
	}
	if width.Bits%value.Day != 0 {
		return prepareTimeBucket(kernel, []value.Value{width, {}, value.NewTime(convertFromLocalTime(origin, zone))})
	}
	floor := newTimeFloor(width, origin)
	kernel.IgnoresFractions = true
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value {
		return value.NewTime(convertFromLocalTime(floor(convertToLocalTime(a[1].Bits, zone)), zone))
	}
	return nil
}
