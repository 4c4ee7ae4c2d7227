package sealing

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
)

const (
	// rewriteConcurrency overlaps the requests to the bucket. The swaps run one at a time.
	rewriteConcurrency = 8
	// maxFailureCount ends a sweep while the bucket is unavailable. Lost and corrupt manifests do not count, since they fail in every sweep.
	maxFailureCount = 64
)

// RewriteEach calls rewrite concurrently for each element, and returns the first error. One failure does not stop the others, and
// [swap.ErrInputChanged] is none, because the caller's next plan has the new inputs.
func RewriteEach[Element any](ctx context.Context, elements []Element, rewrite func(Element) error) error {
	var mutex sync.Mutex // guards firstErr and transientCount
	var firstErr error
	transientCount := 0
	var group errgroup.Group
	group.SetLimit(rewriteConcurrency)
	for _, element := range elements {
		mutex.Lock()
		isAbandoned := transientCount >= maxFailureCount
		mutex.Unlock()
		if isAbandoned || ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := rewrite(element); err != nil && !errors.Is(err, swap.ErrInputChanged) {
				mutex.Lock()
				defer mutex.Unlock()
				if firstErr = cmp.Or(firstErr, err); !manifest.IsDamaged(err) {
					transientCount++
				}
			}
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	return cmp.Or(firstErr, ctx.Err())
}
