package partitions

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestPartitionIsActivatedOnceItsThirdMemberHasJoined(t *testing.T) {
	for name, hasTimedOut := range map[string]bool{"the member joins": false, "the live member times out": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, client := t.Context(), metastoretest.Start(t)
			leadership, err := client.Campaign(ctx, "catalog-0")
			require.NoError(t, err)
			created, err := leadership.CreatePartitions(ctx, clusterview.Partition{
				Kind: clusterview.PartitionShared, State: clusterview.PartitionCreating, Members: [queue.ReplicaCount]string{"a", "b", "c"},
			})
			require.NoError(t, err)
			c := &controller{leadership: leadership, Dependencies: Dependencies{
				Views: client.WatchView(""), Queue: queuetest.New(), SyncChangeLog: func(context.Context) error { return nil },
			}}
			var hasThirdJoined atomic.Bool
			for _, name := range created[0].Members {
				member := nodetest.Start(t, queueRole, name)
				queue.ListReplicas.Handle(member.Mux, func(context.Context, *struct{}) (*[]queue.Replica, error) {
					return &[]queue.Replica{{Partition: queue.Partition{ID: created[0].ID}, IsUnjoined: name == "c" && !hasThirdJoined.Load()}}, nil
				})
				t.Cleanup(client.Register(member).Close)
				c.RPC = member.RPC
			}
			view, err := c.Views.WaitUntil(ctx, func(view *clusterview.View) bool {
				return len(listAvailableNodes(view, queueRole)) == queue.ReplicaCount
			})
			require.NoError(t, err)
			advanceState := func() clusterview.PartitionState {
				_, err := c.advanceStates(ctx, view)
				require.NoError(t, err)
				view, err = c.Views.Refresh(ctx)
				require.NoError(t, err)
				return view.Partitions[0].State
			}
			require.Equal(t, clusterview.PartitionCreating, advanceState())

			hasThirdJoined.Store(!hasTimedOut)
			for attempt := 0; view.Partitions[0].State != clusterview.PartitionActive; attempt++ {
				require.Less(t, attempt, 60, "the partition was not activated")
				if clear(c.joinStartTimes); hasTimedOut {
					c.joinStartTimes[created[0].ID] = time.Now().Add(-joinTimeout)
				}
				advanceState()
			}
		})
	}
}
