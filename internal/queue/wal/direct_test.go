package wal_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	return data
}

// The writes cross blocks, the write buffer and the preallocated size. They alternate between files, are repeated as after a
// failed sync, and are mixed with reads, which fill the page cache.
func TestUnalignedWritesKeepEarlierBytes(t *testing.T) {
	directory, err := wal.OpenDirectory(t.TempDir(), 0)
	require.NoError(t, err)
	defer directory.Close()
	var files [2]wal.File
	var expected [2][]byte
	for index, name := range []string{"a", "b"} {
		files[index], err = directory.CreateFile(name, 1<<20)
		require.NoError(t, err)
		defer files[index].Close()
	}
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 120 {
		index := random.IntN(5) / 4
		offset := len(expected[index])
		size := []int{1, 1 + random.IntN(10000), 4096 - offset%4096, 4096, 1 + random.IntN(300)}[random.IntN(5)]
		if step%30 == 29 {
			size += 1 << 20
		}
		data := generateBytes(random, size)
		for range 1 + random.IntN(4)/3 {
			count, err := files[index].WriteAt(data, int64(offset))
			require.NoError(t, err)
			require.Equal(t, size, count)
		}
		expected[index] = append(expected[index], data...)
		actual := make([]byte, len(expected[index]))
		_, err := files[index].ReadAt(actual, 0)
		require.NoError(t, err)
		require.True(t, string(expected[index]) == string(actual), "content after step %d", step)
	}
}
