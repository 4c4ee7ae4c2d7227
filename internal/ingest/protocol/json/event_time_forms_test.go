package json_test

import (
	"testing"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

func TestTimeWithoutLeadingZeros(t *testing.T) {
	t.Parallel()
	for timestamp, expected := range map[string]string{
		"20270109-1:2:35:789": "2027-01-09T01:02:35.789Z", "20270109-10:15:5:640": "2027-01-09T10:15:05.64Z",
		"20270109-10:15:05:6": "2027-01-09T10:15:05.006Z", "20270109-10:15:05:64": "2027-01-09T10:15:05.064Z",
		"2027-1-9 1:2:3": "2027-01-09T01:02:03Z", "2027-1-9T1:2:3.5Z": "2027-01-09T01:02:03.5Z", "[2027/1/9 10:5:3]": "2027-01-09T10:05:03Z",
		"Jan 9 1:2:3": "2027-01-09T01:02:03Z", "1/13/2027 1:2:3 PM": "2027-01-13T13:02:03Z", "2027年1月9日 1時2分3秒": "2027-01-09T01:02:03Z",
	} {
		checkTimes(t, eventtime.Settings{}, exampleTime+" up\n"+timestamp+"|sync|uploaded", exampleTime, expected)
		checkTimes(t, eventtime.Settings{}, `{"time":"`+timestamp+`"}`, expected)
	}
	checkTimes(t, eventtime.Settings{}, "2027-01-09 3:2 won", untimed)
}

func TestNumericTimeKeepsItsPrecedence(t *testing.T) {
	t.Parallel()
	const expected = "2023-11-14T22:13:20Z"
	for _, body := range []string{
		`{"time":1700000000,"ts":1750000000}`, `{"ts":"2025-01-01T00:00:00Z","time":1700000000}`, `{"time":1700000000}`,
		`{"time":1700000000000,"ts":"` + exampleTime + `"}`, `{"time":1700000000.0,"ts":"` + exampleTime + `"}`,
	} {
		checkTimes(t, eventtime.Settings{}, body, expected)
	}
}
