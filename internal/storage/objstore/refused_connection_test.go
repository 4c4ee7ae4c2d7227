package objstore_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestCommandWaitsForAnEndpointThatRefusesConnectionsOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		var reported []string
		store.EnableCircuitBreakers(func(location string) { reported = append(reported, location) })
		backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error {
			return &net.OpError{Op: "dial", Err: errors.New("connection refused")}
		})
		start := time.Now()
		for range 30 {
			_, err := store.ListNames(t.Context(), "memory-0", "")
			require.Error(t, err)
		}
		require.Less(t, time.Since(start), 15*time.Second)
		require.Equal(t, []string{"memory-0"}, reported)
	})
}
