package metastore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node"
)

func TestNodeRegistersAgainAfterADuplicateProcessEnds(t *testing.T) {
	t.Parallel()
	original := &node.Node{Name: "writer-0", Role: "writer", URL: "http://original"}
	for name, url := range map[string]string{"other URL": "http://duplicate", "same URL": original.URL} {
		t.Run(name, func(t *testing.T) {
			_, client := startTestClient(t)
			waitUntil := func(condition func() bool) {
				t.Helper()
				require.Eventually(t, condition, 6*SessionTTL, 10*time.Millisecond)
			}
			views, first := client.WatchView(""), client.Register(original)
			waitUntil(func() bool { return first.CheckReady() == nil })
			second := client.Register(&node.Node{Name: original.Name, Role: original.Role, URL: url})
			waitUntil(func() bool { return second.CheckReady() == nil })
			if url != original.URL {
				waitUntil(func() bool { return first.CheckName() != nil && first.CheckReady() != nil })
				require.NoError(t, second.CheckReady())
			}
			second.Close()
			_, err := views.Refresh(t.Context())
			require.NoError(t, err)
			waitUntil(func() bool {
				record, _ := views.GetView().GetNode(original.Name)
				return record.IsLive && record.URL == original.URL && record.Lease == first.GetLease() && first.CheckReady() == nil
			})
		})
	}
}
