package sealing

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/swap"
)

const (
	// rewriteConcurrency overlaps the requests to the bucket. The swaps run one at a time.
	rewriteConcurrency = 8
	// maxFailureCount ends a sweep while the bucket is unavailable.
	maxFailureCount = 64
)

// RewriteEach calls rewrite concurrently for each element, and returns the first error. One failure does not stop the others, and
// [swap.ErrInputChanged] is none, because the caller's next plan has the new inputs.
func RewriteEach[Element any](ctx context.Context, elements []Element, rewrite func(Element) error) error {
	var mutex sync.Mutex // guards failures
	var failures []error
	var group errgroup.Group
	group.SetLimit(rewriteConcurrency)
	for _, element := range elements {
		mutex.Lock()
		isAbandoned := len(failures) >= maxFailureCount
		mutex.Unlock()
		if isAbandoned || ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := rewrite(element); err != nil && !errors.Is(err, swap.ErrInputChanged) {
				mutex.Lock()
				defer mutex.Unlock()
				failures = append(failures, err)
			}
			return nil
		})
	}
	if _ = group.Wait(); len(failures) > 0 { // No call returns an error.
		return failures[0]
	}
	return ctx.Err()
}
