package verify_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/verify"
)

func TestObjectInOneZoneIsUnderReplicated(t *testing.T) {
	t.Parallel()
	c := storagetest.Start(t)
	stream := c.CreateTenant("acme", 0)
	pack := c.Commit(c.NewFile(stream, 1))
	pointer, err := payload.NewUploader(c.Objects).Upload(t.Context(), payload.UploadRequest{Tenant: stream.Tenant, Data: []byte("record"), ReadyAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	_, err = c.Queue.Append(t.Context(), c.Partition.ID, "", pointer.Encode())
	require.NoError(t, err)
	_, err = backup.Create(t.Context(), c.Metastore.Recovery, c.Objects, t.TempDir())
	require.NoError(t, err)
	view, err := c.Metastore.LoadView(t.Context())
	require.NoError(t, err)

	for _, otherZone := range []string{"a", "b"} {
		zones := objstore.ClusterZones{"other": otherZone}
		for _, location := range c.Objects.Locations() {
			zones[location] = "a"
		}
		c.Objects.SetClusterZones(zones)
		kinds := listProblems(t, c, verify.Options{})
		problems, err := verify.CheckPayloads(t.Context(), view, c.Queue, c.Objects)
		require.NoError(t, err)
		for _, problem := range problems {
			kinds[problem.Object] = problem.Kind
		}
		if err := backup.CheckCopies(t.Context(), c.Metastore.Recovery, c.Objects); otherZone == "a" {
			require.NoError(t, err)
			require.Empty(t, kinds)
		} else {
			require.ErrorContains(t, err, `are all in zone "a"`)
			require.Equal(t, map[string]verify.Kind{pack.Object: verify.KindUnderReplicated, pointer.Object.FormatName(): verify.KindUnderReplicated}, kinds)
		}
	}
}
