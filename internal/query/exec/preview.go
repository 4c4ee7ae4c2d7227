package exec

import "github.com/zorvane/zorvane/internal/query/queryresult"

// Preview returns what Finalize would return now, and leaves the executor usable. It finalizes a copy of the state.
func (e *Executor) Preview() (*queryresult.Result, error) {
	partial, err := e.EncodePartial()
	if err != nil {
		return nil, err
	}
	duplicate := NewExecutor(e.plan, e.options)
	defer duplicate.Close()
	if err := duplicate.Merge(partial); err != nil {
		return nil, err
	}
	return duplicate.Finalize()
}
