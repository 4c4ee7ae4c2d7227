package eventtime_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

func checkTime(t require.TestingT, text string, expected int64) {
	actual, ok := new(eventtime.Parser).ParseValue([]byte(text))
	require.True(t, ok, text)
	require.Equal(t, expected, actual, text)
}

func TestParseValue(t *testing.T) {
	const base = 1_799_380_800 * int64(time.Second)
	for text, nanos := range map[string]int64{
		"2027-01-08T04:00:00Z":                 0,
		"2027-01-08t04:00:00.5z":               5e8,
		"2027-01-08 04:00:00,123":              123e6,
		"2027-01-08T05:30:00.1234567891+05:30": 123456789 - 4*int64(time.Hour),
		"2027-01-07T23:00:00-0500":             0,
		"2027-01-08 05:00:00+01":               0,
		"2027-01-08 04:00:00 UTC":              0,
		"2027-01-08T03:59:60Z":                 0,
		"08/Jan/2027:04:00:00 +0000":           0,
		"1799380800":                           0,
		"1799380800.000000001":                 1,
		"1799380800001.5":                      15e5,
		"1799380800000001":                     1000,
		"1799380800000000001":                  1,
		"1.7993808005E9":                       5e8,
		"0.017993808e+11":                      0,
		"-1.5":                                 -base - 15e8,
		"0":                                    -base,
	} {
		checkTime(t, text, base+nanos)
	}
	for _, text := range []string{
		"", "-", "soon", "true", "1.", ".5", "1e", "1e99", "12:00", "2027-01-08", "20271308040000", "9223372036854775808", "99999999999",
		"2027-02-29T00:00:00Z", "2027-13-01T00:00:00Z", "2027-01-08T24:00:00Z", "2027-01-08T04:00:00.Z", "2027-01-08T04:00:00+1",
		"2027-01-08T04:00:00 IST", "0001-01-01T00:00:00Z", "9999-01-01T00:00:00Z", "08/Foo/2027:04:00:00 +0000", "08/Jan/2027:04:00:0",
	} {
		_, ok := new(eventtime.Parser).ParseValue([]byte(text))
		require.False(t, ok, text)
	}
}

func TestParseValueInvertsFormatting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := time.FixedZone("", 60*rapid.IntRange(-1439, 1439).Draw(t, "offsetMinutes"))
		value := time.Unix(0, rapid.Int64Range(-9e18, 9e18).Draw(t, "nanos")).In(zone)
		checkTime(t, value.Format(time.RFC3339Nano), value.UnixNano())
		checkTime(t, value.Format("2006-01-02 15:04:05,000000000-0700"), value.UnixNano())
		checkTime(t, value.Format("02/Jan/2006:15:04:05 -0700"), value.Unix()*1e9)
		nanos := rapid.Int64Range(1e17, 9e18).Draw(t, "unixNanos")
		for _, unit := range []int64{1, 1e3, 1e6, 1e9} {
			checkTime(t, fmt.Sprint(nanos/unit), nanos/unit*unit)
		}
	})
}

func FuzzParseValue(f *testing.F) {
	for _, text := range []string{"2028-02-29T04:00:00.5+01:00", "08/Jan/2027:04:00:00 +0000", "1.5e9"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, ok := new(eventtime.Parser).ParseValue([]byte(text))
		if expected, err := time.Parse(time.RFC3339Nano, text); ok && err == nil {
			require.Equal(t, expected.UnixNano(), actual)
		}
	})
}
