package metastore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// A member without a quorum still answers a watch, so only a linearizable read shows that no revocation is missing.
func TestAnsweredWatchDoesNotVerifyTheView(t *testing.T) {
	ctx, client := startTestClient(t)
	views := client.WatchView("")
	_, err := views.WaitUntil(ctx, func(view *clusterview.View) bool { return view.Revision > 0 })
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !views.IsSilent() }, time.Minute, time.Millisecond)
	require.True(t, views.IsUnverified())

	go views.KeepVerified(t.Context())
	require.Eventually(t, func() bool { return !views.IsUnverified() }, time.Minute, time.Millisecond)
}
