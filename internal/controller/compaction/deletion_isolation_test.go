package compaction_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestMergesOfOtherTenantsDoNotWaitForADeletion(t *testing.T) {
	c, deleting, other := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	for id := range int64(3) {
		c.Commit(c.NewFile(deleting, id), c.NewFile(other, id))
	}
	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE id = 1"})
	require.NoError(t, err)
	request := &catalogclient.DeletionRequest{
		Tenant: deleting.Tenant, Deletion: api.Deletion{ID: "first", Table: deleting.Table, CreatedAt: time.Now()}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
	}
	c.WaitUntil("the deletion exists", func() bool {
		_, err := c.Catalog.CreateDeletion(t.Context(), request)
		return err == nil && c.Controller.Entries.Sync(t.Context()) == nil
	})
	// A predicate that cannot be read stands for one that takes long.
	object, released := c.Controller.Entries.ListDeletions(deleting.Tenant)[0].Object, make(chan struct{})
	storagetest.SetHook(c, func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Get && name == object {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	c.StartCompactor()
	result := startCompact(t.Context(), c)
	c.WaitUntil("the other tenant's files are merged", func() bool { return len(c.ListFiles(other)) == 1 })
	close(released)
	require.NoError(t, <-result)
	require.Equal(t, []int64{0, 2}, c.ReadIDs(deleting))
	require.Equal(t, []int64{0, 1, 2}, c.ReadIDs(other))
}
