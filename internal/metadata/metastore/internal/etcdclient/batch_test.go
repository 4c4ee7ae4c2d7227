package etcdclient

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

func TestBatchedCallsShareRevisionsAndReadTheirOwnWrites(t *testing.T) {
	const callerCount, roundCount = 2 * maxBatchOperations, 3
	ctx, client := startMember(t)
	firstRevision, err := client.ReadRevision(ctx)
	require.NoError(t, err)
	var group errgroup.Group
	for caller := range callerCount {
		group.Go(func() error {
			key := fmt.Sprint(schema.AuditPrefix, caller)
			for round := range roundCount {
				expected := fmt.Sprint(caller, "/", round)
				if err := client.WriteBatched(ctx, clientv3.OpPut(key, expected)); err != nil {
					return err
				}
				response, err := client.ReadBatched(ctx, key+"-absent", key)
				if err != nil {
					return err
				}
				if actual := string(GetFirstResult(response, 1).GetValue()); actual != expected || GetFirstResult(response, 0) != nil {
					return fmt.Errorf("read %v, expected nothing and %q", response.Responses, expected)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	lastRevision, err := client.ReadRevision(ctx)
	require.NoError(t, err)
	require.Less(t, lastRevision-firstRevision, int64(callerCount*roundCount/2))
}

func TestBatchedCallEndsWithItsContext(t *testing.T) {
	ctx, direct := startMember(t)
	proxy := etcdtest.StartStallingProxy(t, direct.Endpoints[0].URL)
	proxy.Requests.Stall()
	client := connectToMember(t, proxy.URL)
	for range 2 { // The first call is in flight, and the second waits behind it.
		callContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		_, err := client.ReadBatched(callContext, schema.FullKey)
		cancel()
		require.ErrorIs(t, err, metaapi.ErrUnavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}
