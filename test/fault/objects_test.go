package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

func TestObjectStoreLostForGood(t *testing.T) {
	h := startHarness(t, options{objectStoreCount: 3})
	h.startLoad()
	h.waitUntilCommitted()
	require.NoError(t, h.Admin.Compact(t.Context())) // These files are final, so only repair can copy them.
	replaceFirst := h.killNodes("object-store-0")
	prepareEmptyDisk(h, "object-store-0")()
	h.waitUntilQueryAnswers(false)
	h.waitUntilCommitted()
	h.waitUntil("every object is on the two other nodes", func(ctx context.Context) error {
		for _, owner := range h.listAllTenants() {
			for _, table := range bench.Tables {
				list, err := h.Admin.ListFiles(ctx, owner.ID, table)
				if err != nil || slices.ContainsFunc(list.Files, func(file api.File) bool { return slices.Contains(file.Locations, "object-store-0") }) {
					return errors.Join(fmt.Errorf("tenant %s has a file on object-store-0", owner.ID), err)
				}
			}
		}
		return nil
	})

	// Either copy is enough for reads. New workers have nothing in their caches.
	for _, name := range []string{"object-store-1", "object-store-2"} {
		resume := h.pauseNodes(name)
		h.killNodes(h.listNames("query-worker")...)()
		h.waitUntilQueryAnswers(false)
		resume()
	}
	replaceFirst()
	h.checkPromises()
}

func TestCorruptCopiesAreNeverReturned(t *testing.T) {
	h := startHarness(t, options{objectStoreCount: 3})
	h.startLoad()
	time.Sleep(3 * time.Second)
	require.NoError(t, h.Admin.Compact(t.Context()))
	corruptCount := 0
	require.NoError(t, filepath.WalkDir(h.GetNode("object-store-0").DataDir, func(path string, entry os.DirEntry, _ error) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil //nolint:nilerr // It is a directory, or garbage collection has deleted it.
		}
		defer file.Close()
		var content [1]byte
		for offset := int64(h.random.IntN(100)); strings.Contains(path, "/packs/") && entry.Type().IsRegular(); offset += 997 {
			if _, err := file.ReadAt(content[:], offset); err != nil {
				corruptCount++
				break
			}
			content[0] ^= 1
			if _, err := file.WriteAt(content[:], offset); err != nil {
				return err
			}
		}
		return nil
	}))
	require.Positive(t, corruptCount)
	h.killNodes(h.listNames("query-worker")...)()
	h.stopLoad()
	h.waitUntilHealthy()
	require.NoError(t, h.driver.Verify(t.Context(), h.listAllTenants()))
	require.NoError(t, h.Admin.Compact(t.Context()))
	_, _ = h.runVerify("--delete-corrupt-copies") // It reports the copies that it deletes.
	h.waitUntilRepaired()
	h.checkPromises()
}
