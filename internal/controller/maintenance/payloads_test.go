package maintenance_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// collectionCountingBackend counts the listings of payloads, with which each of their collections starts.
type collectionCountingBackend struct {
	*objstoretest.Backend
	collectionCount *atomic.Int64
}

func (b collectionCountingBackend) List(ctx context.Context, prefix, token string) ([]objstore.Info, string, error) {
	if prefix == objstore.PayloadPrefix && token == "" {
		b.collectionCount.Add(1)
	}
	return b.Backend.List(ctx, prefix, token)
}

func TestPointerOfAnUnknownVersionKeepsItsPayload(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	var collectionCount atomic.Int64
	c.Objects = objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: collectionCountingBackend{c.Backends[0], &collectionCount}}}, 1)
	pointer := payload.Pointer{Extent: payload.Extent{Object: payload.Object{Size: 1}, Size: 1}}
	_, err := c.Objects.Put(t.Context(), pointer.Object.FormatName(), []byte{0})
	require.NoError(t, err)
	encoded := pointer.Encode()
	encoded[0] = 0xff
	c.Commit(storagetest.File{Data: encoded, IsQuarantined: true})
	status, err := c.Queue.Status(t.Context(), c.Partition.ID)
	require.NoError(t, err)
	require.NoError(t, c.Queue.Trim(t.Context(), c.Partition.ID, status.End))
	c.StartCatalog()
	c.WaitUntil("the controller has started 8 collections", func() bool { return collectionCount.Load() >= 8 })
	require.Contains(t, c.Backends[0].ListNames(), pointer.Object.FormatName())
}
