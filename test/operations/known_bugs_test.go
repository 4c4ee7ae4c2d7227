package operations

import "github.com/zorvane/zorvane/test/knownbugs"

// selectByTrigger returns controlValue if the test must leave out the trigger of its bug.
func selectByTrigger[T any](triggerValue, controlValue T) T {
	if knownbugs.IsControl() {
		return controlValue
	}
	return triggerValue
}
