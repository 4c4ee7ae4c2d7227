package otlp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
)

func TestObservedTimeWinsOverAmbiguousTimesInTheBody(t *testing.T) {
	observed := time.Date(2027, time.January, 8, 16, 0, 0, 0, time.UTC)
	for body, expectedAge := range map[string]time.Duration{
		"2027-01-08 10:59:55 ERROR New York, read 5 s late":       0,
		"2027-01-08 10:20:00 ERROR New York, read 40 min late":    0,
		"2027-01-08 11:00:01 ERROR New York, with a fast clock":   0,
		"2027-01-08 12:30:00 ERROR Newfoundland":                  0,
		"rejected a stale webhook timestamp=2019-03-01T10:00:00Z": 0,
		`received {"timestamp":"2019-03-01T10:00:00Z"}`:           0,
		"2027-01-07 16:00:00 INFO from an old file":               24 * time.Hour,
		`level=info msg="is up" time=2027-01-08T11:00:00Z`:        5 * time.Hour,
		`api | {"msg":"is up","time":"2027-01-08T11:00:00Z"}`:     5 * time.Hour,
	} {
		events := decodeRequest(t, newLogs(nil, nil, &logspb.LogRecord{ObservedTimeUnixNano: uint64(observed.UnixNano()), Body: toValue(body)})).Events
		assert.Equal(t, expectedAge, observed.Sub(time.Unix(0, events[0].Time)), body)
	}
}
