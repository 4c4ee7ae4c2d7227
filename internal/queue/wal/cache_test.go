package wal_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
)

const cacheBytes, cachedPayloadBytes = 4 << 20, 32 << 10

// cachedLog has a disk that keeps nothing, so only cached payloads can be read.
type cachedLog struct {
	*wal.Log
	t      *testing.T
	random *rand.Rand
}

func openCachedLog(t *testing.T) cachedLog {
	options := wal.Options{LogFileBytes: 1 << 30, MaxBytes: 1 << 40, CacheBytes: cacheBytes}
	log, err := wal.Open(discardingFileSystem{waltest.NewFileSystem()}, options, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	log.StartLogFile()
	log.GrowCache()
	return cachedLog{Log: log, t: t, random: rand.New(rand.NewPCG(1, 0))}
}

func (l cachedLog) appendPayloads(totalBytes int, shouldGrow bool) (extents []wal.Extent) {
	for range totalBytes / cachedPayloadBytes {
		payload := generateBytes(l.random, cachedPayloadBytes)
		extents = append(extents, l.CachePayload(l.Append([]byte("a"), payload, crc32c.Checksum(payload)), payload))
		l.Retain(extents[len(extents)-1])
		require.NoError(l.t, flushLog(l.Log))
		if shouldGrow {
			l.GrowCache()
		}
	}
	appendRecord(l.Log, "displaces the last batch")
	require.NoError(l.t, flushLog(l.Log))
	return extents
}

func (l cachedLog) countReadableBytes(extents []wal.Extent) (totalBytes int) {
	for _, extent := range extents {
		if payload, err := l.ReadPayload(nil, extent); err == nil && crc32c.Checksum(payload) == extent.Checksum {
			totalBytes += len(payload)
		}
	}
	return totalBytes
}

func TestFullCacheEvictsTheOldestPayloads(t *testing.T) {
	log := openCachedLog(t)
	oldExtents := log.appendPayloads(cacheBytes, true)
	require.Equal(t, cacheBytes, log.countReadableBytes(oldExtents))
	newExtents := log.appendPayloads(cacheBytes/4, true)
	require.Equal(t, cacheBytes/4, log.countReadableBytes(newExtents))
	require.Zero(t, log.countReadableBytes(oldExtents[:len(newExtents)]))
	require.Equal(t, cacheBytes*3/4, log.countReadableBytes(oldExtents))
	require.EqualValues(t, cacheBytes, log.GetCacheBytes())
}

func TestAppendsUseOnlyResidentCacheMemory(t *testing.T) {
	log := openCachedLog(t)
	reserveBytes := log.GetCacheBytes()
	require.Less(t, reserveBytes, int64(cacheBytes))
	require.EqualValues(t, reserveBytes, log.countReadableBytes(log.appendPayloads(cacheBytes, false)))
	require.Equal(t, reserveBytes, log.GetCacheBytes())
	require.True(t, log.ShouldGrowCache())
}

func TestReleasedCacheMemoryIsReusedAndThenReturned(t *testing.T) {
	log := openCachedLog(t)
	reserveBytes := log.GetCacheBytes()
	for range 5 {
		extents := log.appendPayloads(cacheBytes/4, true)
		require.Equal(t, cacheBytes/4, log.countReadableBytes(extents))
		for _, extent := range extents {
			log.Release(extent)
		}
		require.Equal(t, reserveBytes+cacheBytes/4, log.GetCacheBytes())
	}
	for range 1000 {
		require.NoError(t, log.Maintain())
	}
	require.Equal(t, reserveBytes, log.GetCacheBytes())
	require.Equal(t, cacheBytes, log.countReadableBytes(log.appendPayloads(cacheBytes, true)))
}
