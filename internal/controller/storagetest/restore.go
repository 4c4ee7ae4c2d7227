package storagetest

import (
	"fmt"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
)

// RestoreWithGap finishes a restore as if from the current revision, and returns a revision that it skips.
func (c *Cluster) RestoreWithGap() uint64 {
	ctx := c.t.Context()
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.metastoreConfig.Endpoints})
	require.NoError(c.t, err)
	defer etcd.Close()
	revision, err := c.Metastore.ReadRevision(ctx)
	require.NoError(c.t, err)
	_, err = etcd.Put(ctx, "zorvane/config/restore", fmt.Sprintf("\x01{\"revision\": %d}", revision))
	require.NoError(c.t, err)
	_, err = etcd.Put(ctx, "zorvane/change-log", "\x01{}")
	require.NoError(c.t, err)
	require.NoError(c.t, c.Metastore.Recovery.FinishRestore(ctx, true, recovery.RestoreEnds{}))
	return uint64(revision + 1)
}
