package function

import (
	"cmp"
	"fmt"
	"math"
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

// zonedBuckets divides time by the readings of a zone's clock. A bucket starts whenever the clock shows or skips a multiple of the
// width. So a repeated hour has buckets of its own, but a repeated midnight starts no second bucket of whole days.
type zonedBuckets struct {
	zone       *time.Location
	floorLocal func(int64) int64
	width      value.Value
}

// findStart returns the start of the bucket that holds instant. It visits the periods of constant UTC offset, latest first.
func (z *zonedBuckets) findStart(instant int64) int64 {
	for !isRangeEnd(instant) {
		t := time.Unix(0, instant).In(z.zone)
		boundary := z.floorLocal(convertToLocalTime(instant, z.zone))
		if isRangeEnd(boundary) {
			return boundary
		}
		start := time.Unix(0, boundary).Add(-getZoneOffset(t, z.zone))
		periodStart, _ := t.ZoneBounds()
		if start.After(periodStart) || start.Equal(periodStart) && z.width.Bits%value.Day != 0 {
			return value.ClampTime(start)
		}
		if instant = periodStart.UnixNano() - 1; z.floorLocal(convertToLocalTime(instant, z.zone)) < boundary {
			return periodStart.UnixNano()
		}
	}
	return instant
}

// findStarts is findStart for slices. Consecutive times are mostly in one bucket, so it searches only when the bucket may have changed.
func (z *zonedBuckets) findStarts(dst, src []int64) {
	start, last := int64(math.MaxInt64), int64(math.MinInt64)
	for index, instant := range src {
		if instant < start || instant > last || isRangeEnd(start) {
			start, last = z.findStart(instant), z.findLastBeforeChange(instant)
		}
		dst[index] = start
	}
}

// findLastBeforeChange returns the last nanosecond before the next possible boundary or change of the UTC offset after instant.
func (z *zonedBuckets) findLastBeforeChange(instant int64) int64 {
	t, local, step := time.Unix(0, instant).In(z.zone), convertToLocalTime(instant, z.zone), cmp.Or(z.width.Bits, value.Day)
	next := t.Add(time.Duration(step - computeFloorModulo(local-z.floorLocal(local), step)))
	if _, periodEnd := t.ZoneBounds(); !periodEnd.IsZero() && periodEnd.Before(next) {
		next = periodEnd
	}
	return value.ClampTime(next) - 1
}

func prepareZonedBucket(kernel *Kernel, width value.Value, origin int64, zoneName string) error {
	zone, err := loadZone(kernel, zoneName)
	buckets := &zonedBuckets{zone: zone, floorLocal: newTimeFloor(width, origin), width: width}
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value { return value.NewTime(buckets.findStart(a[1].Bits)) }
	kernel.FloorTimes = buckets.findStarts
	return err
}
