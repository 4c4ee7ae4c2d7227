package sealing

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestOnlyAnUnavailableBucketEndsASweep(t *testing.T) {
	elements := make([]int, 4*maxFailureCount)
	for cause, isComplete := range map[error]bool{objstore.ErrNotFound: true, manifest.ErrCorrupt: true, context.DeadlineExceeded: false} {
		var callCount atomic.Int64
		require.ErrorIs(t, RewriteEach(t.Context(), elements, func(int) error {
			callCount.Add(1)
			return fmt.Errorf("read manifest: %w", cause)
		}), cause)
		require.Equal(t, isComplete, int(callCount.Load()) == len(elements), "%v", cause)
	}
}
