package worker

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestSizeClassesFitTheirBuffers(t *testing.T) {
	for size := 1 << (minPooledBits - 1); size < 2<<maxPooledBits; size += size/64 + 1 {
		pool, capacity := findSizeClass(size)
		require.True(t, size <= capacity && capacity <= size+size/classesPerDoubling, "size %d has capacity %d", size, capacity)
		poolOfCapacity, _ := findSizeClass(capacity)
		require.Same(t, pool, poolOfCapacity)
		if poolOfLarger, _ := findSizeClass(capacity + 1); pool != nil {
			require.NotSame(t, pool, poolOfLarger)
		}
	}
}

// runWithSmallFile calls test with a function that opens a source of a file with contents. Reads wait until test closes mayRead.
func runWithSmallFile(t *testing.T, test func(contents []byte, openSource func() *source, mayRead chan struct{})) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		contents, mayRead := bytes.Repeat([]byte("contents"), 10_000), make(chan struct{})
		_, err := store.Put(t.Context(), "packs/a", contents)
		require.NoError(t, err)
		backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error { <-mayRead; return nil })
		query := New(Config{CPUSlots: 2, MemoryBytes: 1 << 30, CacheBytes: 1 << 30}, store, slog.New(slog.DiscardHandler), nil).OpenQuery(newTenant("a"), "1")
		defer query.Close()
		file := &catalogclient.File{Object: "packs/a", Size: int64(len(contents)), Checksum: crc32c.Checksum(contents)}
		test(contents, func() *source {
			return &source{fileReader: &fileReader{query: query, file: file, files: query.newLazyGroup(0, 1)}, thread: query.NewThread()}
		}, mayRead)
	})
}

func loadContents(ctx context.Context, s *source) error {
	return s.thread.Run(ctx, func() error {
		_, err := s.readContents(ctx)
		return err
	})
}

func TestCachedRangeSurvivesReuseOfItsReadBuffer(t *testing.T) {
	runWithSmallFile(t, func(contents []byte, openSource func() *source, mayRead chan struct{}) {
		close(mayRead)
		first, second := openSource(), openSource()
		require.NoError(t, loadContents(context.Background(), first))
		require.Len(t, first.buffers, 1)
		clear(first.buffers[0])
		first.releaseBuffers()
		require.NoError(t, loadContents(context.Background(), second))
		require.Zero(t, second.objectReadCount.Load())
		require.Equal(t, contents, second.contents)
	})
}

func TestBufferOfSharedReadIsNotReused(t *testing.T) {
	runWithSmallFile(t, func(contents []byte, openSource func() *source, mayRead chan struct{}) {
		sources := []*source{openSource(), openSource()}
		var group errgroup.Group
		for _, s := range sources {
			group.Go(func() error { return loadContents(context.Background(), s) })
			synctest.Wait()
		}
		close(mayRead)
		require.NoError(t, group.Wait())
		require.Zero(t, sources[1].objectReadCount.Load())
		for _, s := range sources {
			require.Equal(t, contents, s.contents)
			require.Empty(t, s.buffers)
		}
	})
}
