package partitions

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/release"
)

func TestSuspectRecoversOnlyBesideAnOwnerThatFailsItsCheck(t *testing.T) {
	client := metastoretest.Start(t)
	c := &controller{Dependencies: Dependencies{Views: client.WatchView("")}}
	isCutOff := map[string]*atomic.Bool{"idle": {}, "owner": {}}
	for name := range isCutOff {
		writer := nodetest.Start(t, writerclient.Role, name)
		writerclient.CheckLinks.Handle(writer.Mux, func(context.Context, *[]uint32) (*struct{}, error) {
			if isCutOff[name].Load() {
				return nil, errors.New("no deduplicator answers")
			}
			return &struct{}{}, nil
		})
		c.RPC = writer.RPC
		t.Cleanup(client.Register(writer).Close)
	}
	_, err := c.Views.WaitUntil(t.Context(), func(view *clusterview.View) bool { return len(listAvailableNodes(view, writerclient.Role)) == 2 })
	require.NoError(t, err)
	view := clusterview.NewView(clusterview.ViewContents{
		ClusterVersion: release.ClusterVersion3, Partitions: []clusterview.Partition{{ID: 1, Owner: "owner", OwnerEpoch: 2}},
	})
	measured := loads{partitions: map[uint32]partitionLoad{1: {stalledOwnerEpoch: 2}}, suspects: map[string]time.Time{"idle": time.Now(), "owner": time.Now()}}

	require.Empty(t, c.listRecoveredWriters(t.Context(), view, measured), "the owner is only slow")
	isCutOff["owner"].Store(true)
	require.Equal(t, []string{"idle"}, c.listRecoveredWriters(t.Context(), view, measured))
	isCutOff["idle"].Store(true)
	require.Empty(t, c.listRecoveredWriters(t.Context(), view, measured))
}
