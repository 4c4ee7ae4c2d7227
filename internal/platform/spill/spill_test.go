package spill

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreachableBlocksMakeRoomAndTheOthersStayIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSize = 5 * PageSize
		f, random := NewFile(t.TempDir(), 12*maxSize), rand.New(rand.NewPCG(1, 0))
		blocks, expected := make([]*Block, 8), make([][]byte, 8)
		for count := range 200 {
			index := random.IntN(len(blocks))
			expected[index] = bytes.Repeat([]byte{byte(count)}, 1+random.IntN(maxSize))
			var err error
			blocks[index], err = f.Write(slices.Clone(expected[index]))
			require.NoError(t, err)
			for index, block := range blocks {
				if block != nil {
					actual, err := block.Read()
					require.NoError(t, err)
					require.Equal(t, expected[index], actual)
				}
			}
			synctest.Wait() // The goroutines of the operations refer to their blocks.
		}
		clear(blocks)
		runtime.GC()
		require.Zero(t, f.GetUsedBytes())
		require.Equal(t, []extent{{0, f.GetCapacity()}}, f.free)
	})
}

func TestFileHasNoNameAndNoPlainText(t *testing.T) {
	directory, text := t.TempDir(), []byte("an event that will be deleted")
	f := NewFile(directory, PageSize)
	block, err := f.Write(slices.Clone(text))
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	stored := make([]byte, PageSize)
	_, err = f.file.ReadAt(stored, 0)
	require.NoError(t, err)
	require.False(t, bytes.Contains(stored, text[:8]))

	_, err = f.Write(slices.Clone(text))
	require.ErrorIs(t, err, ErrUnavailable, "the file is full")
	_, err = f.file.WriteAt([]byte{stored[3] ^ 1}, 3)
	require.NoError(t, err)
	_, err = block.Read()
	require.ErrorIs(t, err, ErrUnavailable, "a bit has changed")
}

func TestWriteFailsWithoutItsDirectory(t *testing.T) {
	f := NewFile(filepath.Join(t.TempDir(), "missing"), PageSize)
	_, err := f.Write([]byte{1})
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestStalledDiskFailsOperationsUntilItContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, resumed, start := NewFile(t.TempDir(), 8*PageSize), make(chan struct{}), time.Now()
		block, err := f.Write([]byte{1})
		require.NoError(t, err)
		require.ErrorIs(t, f.runWithTimeout(block, func() error {
			<-resumed
			return nil
		}), ErrUnavailable)
		_, err = block.Read()
		require.ErrorIs(t, err, ErrUnavailable)
		_, err = f.Write([]byte{2})
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, minTimeout, time.Since(start), "simulated time")

		close(resumed)
		synctest.Wait()
		data, err := block.Read()
		require.NoError(t, err)
		require.Equal(t, []byte{1}, data)
	})
}
