package server

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The cluster has one member, so that no copy can hide a lost key.
func TestDefragmentationShrinksTheFileAndKeepsEveryKey(t *testing.T) {
	const hardQuota = 2 << 20
	c := newTestCluster(t, 1)
	c.members[0].config.HistoryRetention = time.Hour
	c.create(func(config *Config) { config.Bootstrap = true })
	c.write(3)
	ctx, server := t.Context(), c.members[0].member.running.Load().etcd.Server
	writeCount := 0
	// overwriteDashboard returns the used bytes of the database.
	overwriteDashboard := func(size int) int64 {
		writeCount++
		if owner, err := c.client.PutTenant(ctx, "tenant-0", tenant.Limits{}); err == nil {
			_ = c.client.PutDocument(ctx, metastore.DashboardKind, owner.Ref(), metastore.Document{ID: "history", Definition: fmt.Appendf(nil, `"%0*d"`, size, writeCount)}, "")
		}
		server.Backend().ForceCommit()
		return server.Backend().SizeInUse()
	}
	c.waitUntil("the history exceeds the quota", func() bool { return overwriteDashboard(60<<10) > hardQuota })
	c.waitUntil("the history is compacted", func() bool {
		_, _ = server.Compact(ctx, &pb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
		return overwriteDashboard(1) < hardQuota/4 // Only a later transaction counts the freed pages.
	})
	c.write(2)

	space := spaceManager{server: server, logger: slog.New(slog.DiscardHandler), softLimit: c.members[0].config.MaxSizeBytes}
	require.NoError(t, space.reclaimFile(ctx))
	require.Greater(t, server.Backend().Size(), int64(hardQuota), "a file far below its quota is not rewritten")
	space.softLimit = hardQuota - minReservedBytes // A positive limit would need a file of over 230 MiB.
	require.NoError(t, space.reclaimFile(ctx))
	require.Less(t, server.Backend().Size(), int64(hardQuota/2))

	c.write(2)
	c.requireAllWrites()
	c.stop(0)
	c.start(0)
	c.requireAllWrites()
}
