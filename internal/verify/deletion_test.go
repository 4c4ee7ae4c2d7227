package verify_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/verify"
)

func TestShortCopyIsDeletedOnlyIfTheOtherHasItsChecksums(t *testing.T) {
	c := storagetest.Start(t)
	pack := c.Commit(c.NewFile(c.CreateTenant("first", 0), 1), c.NewFile(c.CreateTenant("second", 0), 2))
	truncated := make([]byte, pack.Size-1)
	require.NoError(t, c.Objects.ReadCopyInto(t.Context(), pack.Locations[0], pack.Object, 0, truncated))
	require.NoError(t, c.GetBackend(pack.Locations[0]).Put(t.Context(), pack.Object, bytes.NewReader(truncated), pack.Size-1, crc32c.Checksum(truncated)))
	for _, expectedCount := range []int{2, 1} { // The second flip restores the bit.
		c.GetBackend(pack.Locations[1]).FlipBit(pack.Object, 10)
		listProblems(t, c, verify.Options{Depth: verify.DepthSize, DeleteCorruptCopies: true})
		require.Equal(t, expectedCount, c.CountCopies(pack.Object))
	}
}

func TestUnreadableCopyIsOverwritten(t *testing.T) {
	c := storagetest.Start(t)
	pack := c.Commit(c.NewFile(c.CreateTenant("first", 0), 1))
	var isReplaced atomic.Bool
	c.GetBackend(pack.Locations[0]).SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.Put {
			isReplaced.Store(true)
		} else if operation == objstoretest.Get && !isReplaced.Load() {
			return errors.New("input/output error")
		}
		return nil
	})
	require.Equal(t, verify.KindUnreadable, listProblems(t, c, verify.Options{DeleteCorruptCopies: true})[pack.Object])
	require.Empty(t, listProblems(t, c, verify.Options{}))
}
