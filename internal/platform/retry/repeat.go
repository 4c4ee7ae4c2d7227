package retry

import (
	"context"
	"time"
)

// RepeatUntilDone calls step after each interval until ctx ends.
func RepeatUntilDone(ctx context.Context, interval time.Duration, step func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			step()
		}
	}
}
