package compactor

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArenaWritersKeepTheirBytesApart(t *testing.T) {
	memory := &arena{pool: &blockPool{}}
	writers, expected := []arenaWriter{{memory: memory}, {memory: memory}}, make([][]byte, 2)
	for index, size := range []int{1, maxReadSize + 1, 0, 100, arenaBlockSize + 1, maxReadSize} {
		data := bytes.Repeat([]byte{byte(index)}, size)
		_, err := writers[index%2].Write(data)
		require.NoError(t, err)
		expected[index%2] = append(expected[index%2], data...)
	}
	for index := range writers {
		require.True(t, bytes.Equal(expected[index], slices.Concat(writers[index].parts...)))
	}
	require.Len(t, memory.allocateBuffer(arenaBlockSize+1), arenaBlockSize+1)
}

func TestBlockPoolBoundsIdleMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &blockPool{maxIdleCount: 2}
		first, second := &arena{pool: pool}, &arena{pool: pool}
		first.allocateBuffer(arenaBlockSize)
		released := first.allocateBuffer(arenaBlockSize)
		first.allocateBuffer(1)
		first.release()
		require.Len(t, pool.idle, 2)

		time.Sleep(time.Second)
		require.Same(t, &released[0], &second.allocateBuffer(1)[0])
		second.release()
		time.Sleep(blockIdleTimeout - time.Second)
		synctest.Wait()
		require.Len(t, pool.idle, 1)
	})
}
