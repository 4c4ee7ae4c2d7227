package ingestapi

import (
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// batchMemoryFactor is the memory of a batch and its encoding over its size, since its slices grow by doubling.
const batchMemoryFactor = 2.5

// estimateDecodeMemory returns the memory of a decode whose batch has at most maxBatchBytes.
func estimateDecodeMemory(maxBatchBytes int) int64 {
	return protocol.MaxBodyBytes + int64(batchMemoryFactor*float64(maxBatchBytes))
}

// getMaxBatchBytes returns the largest batch that Resources.DecodeMemory can hold. It exceeds [batch.MaxTypicalBytes].
func (c *Config) getMaxBatchBytes() int {
	return min(int(float64(c.RequestMemoryMiB<<20-protocol.MaxBodyBytes)/batchMemoryFactor), batch.MaxBytes)
}
