package json_test

import "testing"

// An export adds _time to an event that was sent without one.
func TestEventTimeDoesNotCountTowardTheFieldLimit(t *testing.T) {
	const prefix = `{"_time":"2027-01-08T16:39:19Z",`
	mustDecode(t, prefix+joinMembers(10_000, `"f%d":1`)+"}")
	checkError(t, prefix+joinMembers(10_001, `"f%d":1`)+"}", "limit of 10000 fields")
}
