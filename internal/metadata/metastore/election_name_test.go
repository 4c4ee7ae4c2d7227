package metastore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/node"
)

func TestReplacedProcessDoesNotEndATermOfItsName(t *testing.T) {
	const name = "catalog-0"
	_, client := startTestClient(t)
	original := client.Register(&node.Node{Name: name, Role: "catalog", URL: "http://original"})
	require.Eventually(t, func() bool { return original.CheckReady() == nil }, 6*SessionTTL, 10*time.Millisecond)
	client.Register(&node.Node{Name: name, Role: "catalog", URL: "http://duplicate"})
	require.Eventually(t, func() bool { return original.CheckName() != nil }, 6*SessionTTL, 10*time.Millisecond)
	leadership, err := client.Campaign(t.Context(), name)
	require.NoError(t, err)
	defer leadership.Resign()

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = client.Campaign(ctx, name)
	require.ErrorIs(t, err, metaapi.ErrUnavailable)
}
