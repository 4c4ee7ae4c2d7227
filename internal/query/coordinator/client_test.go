package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
)

func TestSlowLocalTaskStaysOnItsCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		candidates := []routing.Node{{Name: "local", IsLive: true}, {Name: "remote", IsLive: true}}
		name, err := routing.Call(t.Context(), queryclient.NewRouter(nil, nil, "local"), candidates, func(_ context.Context, node routing.Node) (string, error) {
			if node.Name == "local" {
				time.Sleep(10 * time.Second)
			}
			return node.Name, nil
		})
		require.NoError(t, err)
		require.Equal(t, "local", name)
	})
}
