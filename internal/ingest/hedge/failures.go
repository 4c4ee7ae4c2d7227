package hedge

import (
	"errors"
	"iter"

	"github.com/zorvane/zorvane/internal/queue"
)

// failureReasons name the errors of an append. The last one takes all others.
var failureReasons = [...]struct {
	name string
	err  error
}{
	{"overloaded", queue.ErrOverloaded},
	{"unavailable", queue.ErrUnavailable},
	{"outcome_unknown", queue.ErrOutcomeUnknown},
	{"full", queue.ErrFull},
	{"sealed", queue.ErrSealed},
	{"pointer_refused", queue.ErrPointerRefused},
	{"other", nil},
}

func (a *Appender) countFailure(err error) {
	index := 0
	for index < len(failureReasons)-1 && !errors.Is(err, failureReasons[index].err) {
		index++
	}
	a.failureCounts[index].Add(1)
}

// ListFailureCounters yields each reason for which a copy can fail, and a function that returns the number of such copies.
func (a *Appender) ListFailureCounters() iter.Seq2[string, func() int64] {
	return func(yield func(string, func() int64) bool) {
		for index, reason := range failureReasons {
			if !yield(reason.name, a.failureCounts[index].Load) {
				return
			}
		}
	}
}
