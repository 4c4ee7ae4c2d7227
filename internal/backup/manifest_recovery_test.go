package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The file is older than every retained backup. Since then one manifest was merged and collected, and another has lost an expired pack.
func TestRestoreOfAnOldFileKeepsTheSealedPacksThatStillExist(t *testing.T) {
	testRestoreOfAnOldFile(t, func(_, fileRevision int64) int64 { return fileRevision + 2 })
}

// The controller uses one upload lease for a minute, so the later manifest can have a lease from before the file's revision.
func TestRestoreOfAnOldFileFindsALaterManifestWithAnEarlierLease(t *testing.T) {
	testRestoreOfAnOldFile(t, func(knownLease, _ int64) int64 { return knownLease })
}

func TestRestoreOfAnOldFileFindsALaterManifestWithALeaseThatTheFileLacks(t *testing.T) {
	testRestoreOfAnOldFile(t, func(knownLease, _ int64) int64 { return knownLease - 1 })
}

func testRestoreOfAnOldFile(t *testing.T, selectLaterLease func(knownLease, fileRevision int64) int64) {
	t.Parallel()
	ctx, config := t.Context(), metastoretest.StartServer(t)
	client := metastoretest.Connect(t, config)
	finisher := newTestFinisher(client, queuetest.New())
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	storageID, err := metastore.EnsureStorageID(ctx, struct {
		*metastore.Client
		*metastore.Leadership
	}{client, leadership})
	require.NoError(t, err)
	lease, err := client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	upload := func(name string, data []byte) []string {
		locations, err := finisher.Store.Put(ctx, name, data)
		require.NoError(t, err)
		return locations
	}
	upload(metaapi.OwnerPrefix+storageID, []byte(storageID))
	newEntry := func(revision int64, owners ...string) packmeta.Entry {
		pack := &packmeta.Pack{Object: packmeta.NewObjectName(revision), Tier: packmeta.TierFinal, Size: int64(20 * len(owners))}
		for index, owner := range owners {
			pack.Segments = append(pack.Segments, packmeta.Segment{Tenant: tenant.Ref{ID: owner, Incarnation: 1}, Offset: int64(20 * index), Size: 20, RowCount: 1})
		}
		pack.Locations = upload(pack.Object, make([]byte, pack.Size))
		return packmeta.NewEntry(pack, revision)
	}
	seal := func(name string, entries ...packmeta.Entry) *packmeta.Pack {
		output, data, err := sealed.Encode(name, entries)
		require.NoError(t, err)
		output.Locations = upload(name, data)
		return output.Pack
	}
	first, shared, kept, besideExpired, expired := newEntry(1, "a"), newEntry(3, "a", "b"), newEntry(2, "a"), newEntry(1, "c"), newEntry(2, "c")
	merged, intact := seal(lease.NewObjectName(), first, shared), seal(lease.NewObjectName(), kept)
	_, err = leadership.SwapEntries(ctx, &packmeta.Swap{
		Add:  []*packmeta.Pack{merged, intact, seal(lease.NewObjectName(), besideExpired, expired)},
		Trim: map[string]packmeta.ItemSet{merged.Object: {0b10}}, SoftDeleted: map[string]packmeta.ItemSet{merged.Object: {0b10}},
	})
	require.NoError(t, err)
	revision, err := client.ReadRevision(ctx)
	require.NoError(t, err)

	later := newEntry(revision+1, "a")
	later.Segments[0].OldestRevision, later.Segments[0].NewestRevision = 2, 2 // It is a copy of older rows.
	seal(packmeta.NewObjectName(selectLaterLease(lease.ID, revision)), first, shared, kept, later)
	for _, pack := range []*packmeta.Pack{merged, expired.Pack} {
		require.NoError(t, finisher.Store.Delete(ctx, pack.Object, pack.Locations...))
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Put(ctx, "zorvane/config/restore", fmt.Sprintf("\x01{\"revision\": %d}", revision))
	require.NoError(t, err)
	_, err = etcd.Put(ctx, "zorvane/change-log", "\x01{}")
	require.NoError(t, err)

	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorContains(t, err, "the bucket lacks 2 packs")
	report, err := finisher.FinishRestore(ctx, true)
	require.NoError(t, err)
	require.Contains(t, report.Problems, "1 of the missing packs were manifests of 2 other packs, of which 2 were found again")
	scan, err := client.ScanEntries(ctx)
	require.NoError(t, err)
	var objects []string
	for entry := range scan.ScannedEntries {
		if objects = append(objects, entry.Object); entry.Object == shared.Object {
			require.Equal(t, shared.Segments, entry.Segments)
			require.Equal(t, shared.Revision, entry.Revision)
			require.Equal(t, packmeta.ItemSet{0b10}, entry.SoftDeleted)
		}
	}
	require.Equal(t, slices.Sorted(slices.Values([]string{first.Object, shared.Object, besideExpired.Object, intact.Object})), objects)
}
