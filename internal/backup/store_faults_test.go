package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// cloneStore returns a store with the objects of backends, in which those whose bit is set in downMask refuse connections.
func cloneStore(t *testing.T, backends []*objstoretest.Backend, downMask int) (*objstore.Store, []*objstoretest.Backend) {
	store, clones := objstoretest.NewStore(len(backends))
	for index, backend := range backends {
		for _, name := range backend.ListNames() {
			size, err := backend.Stat(t.Context(), name)
			require.NoError(t, err)
			body, err := backend.Get(t.Context(), name, 0, size)
			require.NoError(t, err)
			data, err := io.ReadAll(body)
			require.NoError(t, err)
			require.NoError(t, clones[index].Put(t.Context(), name, bytes.NewReader(data), size, crc32c.Checksum(data)))
		}
		if downMask>>index&1 == 1 {
			clones[index].SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
		}
	}
	return store, clones
}

// hashRestoreFile reads what a restore reads, and returns its hash.
func hashRestoreFile(ctx context.Context, store *objstore.Store, base recovery.DatabaseState, stopsAtGap bool) (string, error) {
	names, err := List(ctx, store)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	if err := Download(ctx, store, slices.Max(names), hash); err != nil {
		return "", err
	}
	isWhole, err := Replayer{Store: store, StopsAtGap: stopsAtGap}.ReplayChanges(ctx, base, func(revision int64, changes []recovery.Change) error {
		_, err := fmt.Fprint(hash, revision, changes)
		return err
	})
	return fmt.Sprintf("%x, isWhole: %t", hash.Sum(nil), isWhole), err
}

func TestRestoreReadsEveryChangeOrRefusesWithStoresDownAndACopyTruncated(t *testing.T) {
	t.Parallel()
	l := startTestLog(t)
	base := recovery.DatabaseState{StorageID: l.storageID, Log: l.expected, Revision: l.expected.Revision}
	for index := range 3 {
		l.putTenant(fmt.Sprint("tenant-", index))
		require.NoError(t, l.flush(t.Context()))
	}
	expected, err := hashRestoreFile(t.Context(), l.Store, base, false)
	require.NoError(t, err)
	for downMask := range 1 << len(l.backends) {
		for index, backend := range l.backends {
			for number, truncated := range append(backend.ListNames(), "none") {
				synctest.Test(t, func(t *testing.T) {
					store, backends := cloneStore(t, l.backends, downMask)
					backends[index].Truncate(truncated)
					actual, err := hashRestoreFile(t.Context(), store, base, (downMask+number)%2 == 1)
					description := fmt.Sprintf("downMask is %03b, and store %d has truncated %s", downMask, index, truncated)
					if downMask == 0 || downMask == 1<<index {
						require.NoError(t, err, description)
					}
					require.NotErrorIs(t, err, ErrLogGap, description)
					require.True(t, err != nil || actual == expected, description)
				})
			}
		}
	}
}

func TestTruncatedCopyCausesANewBackup(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	l.putTenant("acme")
	require.NoError(t, l.flush(ctx))
	objects := l.listObjects()
	l.findBackend(objects[len(objects)-1].Name).Truncate(objects[len(objects)-1].Name)
	backups, err := l.Metastore.Recovery.ListBackups(ctx)
	require.NoError(t, err)
	require.True(t, l.hasLostCopies(ctx, backups[0], l.expected))
}

func TestBackupFailsIfAPartLosesACopyBeforeItsManifestExists(t *testing.T) {
	t.Parallel()
	l := startTestLogWithEndpoints(t, 2)
	l.backends[0].SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Put && strings.HasSuffix(name, manifestSuffix) {
			l.backends[0].Clear()
		}
		return nil
	})
	_, err := Create(t.Context(), l.Metastore.Recovery, l.Store, t.TempDir())
	require.ErrorContains(t, err, "has lost its copy")
}

func TestNoSubsetOfStoppedStoresHidesALostSealedPack(t *testing.T) {
	t.Parallel()
	client, records, _ := startRestoredStore(t, clusterview.PartitionActive)
	ctx, finisher := t.Context(), newTestFinisher(client, records)
	store, backends := objstoretest.NewStore(3)
	var entries []packmeta.Entry
	for range 3 {
		pack := &packmeta.Pack{Object: packmeta.NewObjectName(int64(1)), Tier: packmeta.TierFinal, Size: 1, Segments: []packmeta.Segment{{Size: 1}}}
		entries = append(entries, packmeta.NewEntry(pack, 1))
	}
	lease, err := client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	output, data, err := sealed.Encode(lease.NewObjectName(), entries)
	require.NoError(t, err)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	_, err = leadership.SwapEntries(ctx, &packmeta.Swap{Add: []*packmeta.Pack{output.Pack}})
	require.NoError(t, err)
	upload := func(name string, data []byte) {
		_, err := store.Put(ctx, name, data)
		require.NoError(t, err)
	}
	finisher.Store = store
	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorContains(t, err, "the bucket lacks 1 packs", "the manifest is lost")

	upload(output.Object, data)
	upload(entries[0].Object, []byte{0})
	upload(entries[1].Object, []byte{0})
	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorContains(t, err, "the bucket lacks 1 packs that the restored metadata names, such as "+entries[2].Object)
	errs := make(chan error)
	for downMask := 1; downMask < 1<<len(backends); downMask++ {
		degraded := finisher
		degraded.Store, _ = cloneStore(t, backends, downMask)
		go func() {
			_, err := degraded.FinishRestore(ctx, false)
			errs <- err
		}()
	}
	for range 1<<len(backends) - 1 {
		require.ErrorContains(t, <-errs, "connection refused")
	}

	upload(entries[2].Object, []byte{0})
	listingCount := backends[0].CountListings(packmeta.PackObjectPrefix)
	report, err := finisher.FinishRestore(ctx, false)
	require.NoError(t, err)
	require.True(t, report.IsLossless)
	require.Equal(t, listingCount+2, backends[0].CountListings(packmeta.PackObjectPrefix), "one listing serves both inspections, and one the search for deletions")
}
