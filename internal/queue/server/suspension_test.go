package server_test

import (
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

// buildSuspendedDeadline returns a deadline that has passed on the wall clock, but not on the monotonic clock.
func buildSuspendedDeadline() time.Time {
	deadline, future := time.Now().Add(-time.Hour), time.Now().Add(time.Minute)
	monotonic := reflect.ValueOf(&deadline).Elem().FieldByName("ext")
	reflect.NewAt(monotonic.Type(), monotonic.Addr().UnsafePointer()).Elem().SetInt(reflect.ValueOf(future).FieldByName("ext").Int())
	return deadline
}

func TestAppendIsNotSentAfterASuspensionOfTheMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 1)
	ctx, cancel := context.WithDeadline(t.Context(), buildSuspendedDeadline())
	defer cancel()
	require.NoError(t, ctx.Err())
	_, err := c.client.Append(ctx, 0, "tenant", []byte("held copy"))
	require.ErrorIs(t, err, queue.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
