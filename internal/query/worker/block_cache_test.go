package worker

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
)

func TestBlockCacheAdmission(t *testing.T) {
	const cacheBytes, blockSize, blockCount = 1 << 20, 4 << 10, 100
	// countHits returns the cache hits of each of three queries that read the same blocks.
	countHits := func(configure func(*fileReader)) (hitCounts [3]int) {
		w := New(Config{CPUSlots: 1, MemoryBytes: 1 << 20, BlockCacheBytes: cacheBytes}, nil, slog.New(slog.DiscardHandler), nil)
		for index := range hitCounts {
			query := w.OpenQuery(newTenant("a"), "1")
			blocks := &source{fileReader: &fileReader{query: query, file: &catalogclient.File{}}}
			configure(blocks.fileReader)
			for offset := range int64(blockCount) {
				if data, isAdmitted := blocks.GetBlock(offset, blockSize); isAdmitted {
					blocks.PutBlock(offset, append(make([]byte, 0, blockSize), byte(offset)))
				} else if data != nil {
					require.Equal(t, []byte{byte(offset)}, data)
					hitCounts[index]++
				}
			}
			query.Close()
		}
		return hitCounts
	}
	require.Equal(t, [3]int{0, 0, blockCount}, countHits(func(*fileReader) {}), "a block is cached at its second use")
	require.Equal(t, [3]int{0, 0, cacheBytes / largeQueryCacheDivisor / blockSize}, countHits(func(r *fileReader) { r.bytesPerWorker = cacheBytes }))
	require.Zero(t, countHits(func(r *fileReader) { r.bypassesCaches = true }))
	require.Zero(t, countHits(func(r *fileReader) { r.query.SetPriority(0, true) }), "a refresh")
}
