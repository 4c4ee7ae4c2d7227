package verify_test

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/verify"
)

func listProblems(t *testing.T, c *storagetest.Cluster, options verify.Options) map[string]verify.Kind {
	report, err := verify.Run(t.Context(), c.Metastore, catalog.NewReplica(c.Metastore, slog.New(slog.DiscardHandler)), c.Objects, options)
	require.NoError(t, err)
	kinds := map[string]verify.Kind{}
	for _, problem := range report.Problems {
		kinds[problem.Object] = problem.Kind
	}
	return kinds
}

func TestEachDepthFindsItsDefects(t *testing.T) {
	c := storagetest.Start(t)
	stream := c.CreateTenant("acme", 0)
	missing, flipped := c.Commit(c.NewFile(stream, 1)), c.Commit(c.NewFile(stream, 2))
	require.Empty(t, listProblems(t, c, verify.Options{Depth: verify.DepthDecode}))

	miscounted := c.NewFile(stream, 3)
	miscounted.Info.RowCount++
	misdescribed := c.Commit(miscounted)
	require.NoError(t, c.Objects.Delete(t.Context(), missing.Object, missing.Locations[0]))
	c.GetBackend(flipped.Locations[1]).FlipBit(flipped.Object, 10)
	leaked := packmeta.NewObjectName(int64(1))
	_, err := c.Objects.Put(t.Context(), leaked, []byte("abandoned"))
	require.NoError(t, err)

	expected := map[string]verify.Kind{missing.Object: verify.KindMissing, leaked: verify.KindLeaked}
	require.Equal(t, expected, listProblems(t, c, verify.Options{Depth: verify.DepthSize}))
	expected[flipped.Object] = verify.KindCorrupt
	require.Equal(t, expected, listProblems(t, c, verify.Options{Depth: verify.DepthChecksum}))
	expected[misdescribed.Object] = verify.KindCorrupt
	require.Equal(t, expected, listProblems(t, c, verify.Options{Depth: verify.DepthDecode, DeleteCorruptCopies: true}))
	require.Equal(t, 2, c.CountCopies(misdescribed.Object), "without an intact copy nothing is deleted")

	c.StartCatalog()
	c.WaitUntil("the controller has repaired everything", func() bool {
		return len(listProblems(t, c, verify.Options{Depth: verify.DepthChecksum})) == 0
	})
}

func TestInvisibleEventsFailTheVerification(t *testing.T) {
	c := storagetest.Start(t)
	c.Commit(storagetest.File{Stream: c.CreateTenant("acme", 0), Data: []byte("record"), IsQuarantined: true})
	c.StartCatalog()
	c.WaitUntil("the bucket has its marker", func() bool {
		record, err := c.Metastore.GetRecord(t.Context(), metaapi.StorageIDRecordName)
		return err == nil && c.CountCopies(metaapi.OwnerPrefix+string(record.Value)) == len(c.Backends)
	})
	require.Equal(t, []verify.Kind{verify.KindQuarantined}, slices.Collect(maps.Values(listProblems(t, c, verify.Options{}))))

	empty := storagetest.Start(t)
	empty.Objects = c.Objects
	require.Contains(t, slices.Collect(maps.Values(listProblems(t, empty, verify.Options{}))), verify.KindForeign)
}
