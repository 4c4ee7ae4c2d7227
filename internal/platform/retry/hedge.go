package retry

import (
	"context"
	"time"
)

// CallHedged returns the result of the first call that succeeds, and the index of its target. It calls the next of targets when a call fails, or
// when none has ended for delay. If all fail, the index is -1, and failures has their errors in the order in which they ended.
//
// call must return once its context ends. Those that are still running at the return are cancelled, and not waited for.
func CallHedged[Target, Result any](
	ctx context.Context, targets []Target, delay time.Duration, call func(context.Context, Target) (Result, error),
) (result Result, targetIndex int, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		result      Result
		targetIndex int
		err         error
	}
	outcomes := make(chan outcome, len(targets))
	for index := 0; len(failures) < len(targets); index++ {
		if index < len(targets) {
			go func() {
				result, err := call(ctx, targets[index])
				outcomes <- outcome{result, index, err}
			}()
		}
		select {
		case <-time.After(delay):
		case ended := <-outcomes:
			if ended.err == nil {
				return ended.result, ended.targetIndex, nil
			}
			failures = append(failures, ended.err)
		}
	}
	return result, -1, failures
}
