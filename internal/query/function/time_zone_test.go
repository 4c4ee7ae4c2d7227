package function

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/value"
)

// newZonedBucketFunction returns time_bucket for widthText and zoneName. It also checks Kernel.FloorTimes against each result.
func newZonedBucketFunction(t *testing.T, widthText, zoneName string) func(time.Time) time.Time {
	width, isInterval := value.ParseInterval(widthText)
	require.True(t, isInterval, widthText)
	kernel, err := Find("time_bucket").NewKernel([]*value.Value{&width, nil, new(value.NewString(zoneName))})
	require.NoError(t, err)
	var previous int64
	return func(instant time.Time) time.Time {
		start := kernel.Evaluate(&Meter{}, []value.Value{width, value.NewTime(instant.UnixNano()), value.NewString(zoneName)})
		if starts := []int64{previous, instant.UnixNano()}; kernel.FloorTimes != nil {
			kernel.FloorTimes(starts, starts)
			require.Equal(t, start.Bits, starts[1], "FloorTimes at %v", instant)
		}
		previous = instant.UnixNano()
		return start.Time()
	}
}

func TestZonedBucketFollowsSummerTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ width, zone, instant, expected string }{
		{"6 hours", "Europe/Amsterdam", "2026-01-09T18:31:00+01:00", "2026-01-09T18:00:00+01:00"},
		{"6 hours", "Europe/Amsterdam", "2026-07-09T18:31:00+02:00", "2026-07-09T18:00:00+02:00"},
		{"90 minutes", "America/New_York", "2026-07-09T01:29:00-04:00", "2026-07-09T00:00:00-04:00"},
		{"1 hour", "Asia/Kathmandu", "2026-07-09T18:31:00+05:45", "2026-07-09T18:00:00+05:45"},
		{"1 hour", "Australia/Lord_Howe", "2026-07-09T18:10:00+10:30", "2026-07-09T18:00:00+10:30"},
		// The clock skips from 02:00 to 03:00.
		{"6 hours", "Europe/Amsterdam", "2026-03-29T05:59:00+02:00", "2026-03-29T00:00:00+01:00"},
		{"2 hours", "Europe/Amsterdam", "2026-03-29T03:30:00+02:00", "2026-03-29T03:00:00+02:00"},
		{"45 minutes", "Europe/Amsterdam", "2026-03-29T03:10:00+02:00", "2026-03-29T03:00:00+02:00"},
		// The clock repeats the hour from 02:00.
		{"6 hours", "Europe/Amsterdam", "2026-10-25T05:59:00+01:00", "2026-10-25T00:00:00+02:00"},
		{"1 hour", "Europe/Amsterdam", "2026-10-25T02:30:00+02:00", "2026-10-25T02:00:00+02:00"},
		{"1 hour", "Europe/Amsterdam", "2026-10-25T02:30:00+01:00", "2026-10-25T02:00:00+01:00"},
		// Midnight is skipped in March, and repeated in November.
		{"1 day", "America/Havana", "2026-03-08T12:00:00-04:00", "2026-03-08T01:00:00-04:00"},
		{"1 day", "America/Havana", "2026-11-01T00:30:00-04:00", "2026-11-01T00:00:00-04:00"},
		{"1 day", "America/Havana", "2026-11-01T12:00:00-05:00", "2026-11-01T00:00:00-04:00"},
		{"12 months", "Europe/Amsterdam", "2100-12-01T00:00:00+01:00", "2100-01-01T00:00:00+01:00"},
	} {
		instant, err := time.Parse(time.RFC3339, test.instant)
		require.NoError(t, err)
		expected, err := time.Parse(time.RFC3339, test.expected)
		require.NoError(t, err)
		assert.Equal(t, expected.UTC(), newZonedBucketFunction(t, test.width, test.zone)(instant), test)
	}
}

func TestZonedBucketsPartitionTime(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"Europe/Amsterdam", "America/Havana", "America/Santiago", "Australia/Lord_Howe", "Pacific/Apia"} {
		for _, width := range []string{"15 minutes", "45 minutes", "2 hours", "36 hours", "1 day", "7 days", "1 month"} {
			getBucket, start := newZonedBucketFunction(t, width, zone), time.Date(2011, time.March, 1, 0, 0, 0, 0, time.UTC)
			previous := getBucket(start)
			for instant := start; instant.Year() == 2011; instant = instant.Add(15 * time.Minute) {
				if bucket := getBucket(instant); !bucket.Equal(previous) {
					require.Equal(t, instant, bucket, "a new bucket of %s in %s", width, zone)
					previous = bucket
				}
			}
		}
	}
}
