package compactor

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// maxReadGap is the most unneeded bytes between two inputs that one request reads through.
	maxReadGap = 256 << 10
	// maxReadSize bounds a range of several inputs. A larger input is read in parallel requests of this size.
	maxReadSize = 8 << 20
	// readConcurrency and maxInFlightBytes bound the requests in flight per job. More bytes would only wait in socket buffers.
	readConcurrency  = 64
	maxInFlightBytes = 4 * maxReadSize
)

// loadedInput is an input and its bytes. After loading, either data has the input's checksum or err is set.
type loadedInput struct {
	*compactorclient.Input
	data []byte
	err  error
	// erasedRows has, by row group, the erasedRowCount rows that deletions hide.
	erasedRows     map[int]batch.RowSet
	erasedRowCount int64
}

// readRange is a byte range of one pack and the inputs in it.
type readRange struct {
	pack         int
	offset, size int64
	inputs       []*loadedInput
}

// admitsInput reports whether input, which starts at or after the range, is near enough to be read with it.
func (r *readRange) admitsInput(input *loadedInput) bool {
	return input.Offset-r.offset-r.size <= maxReadGap && input.Offset+input.Size-r.offset <= maxReadSize
}

// planReads returns the inputs of each merge, and the ranges that cover them.
func planReads(job *compactorclient.Job) (merges [][]loadedInput, ranges []readRange) {
	byPack := make([][]*loadedInput, len(job.Packs))
	merges = make([][]loadedInput, len(job.Merges))
	for mergeIndex := range job.Merges {
		inputs := job.Merges[mergeIndex].Inputs
		merges[mergeIndex] = make([]loadedInput, len(inputs))
		for index := range inputs {
			loaded := &merges[mergeIndex][index]
			loaded.Input = &inputs[index]
			byPack[loaded.Pack] = append(byPack[loaded.Pack], loaded)
		}
	}
	for pack, inputs := range byPack {
		slices.SortFunc(inputs, func(a, b *loadedInput) int { return cmp.Compare(a.Offset, b.Offset) })
		for start := 0; start < len(inputs); {
			r := readRange{pack: pack, offset: inputs[start].Offset, size: inputs[start].Size}
			end := start + 1
			for ; end < len(inputs) && r.admitsInput(inputs[end]); end++ {
				r.size = max(r.size, inputs[end].Offset+inputs[end].Size-r.offset)
			}
			r.inputs, start = inputs[start:end], end
			ranges = append(ranges, r)
		}
	}
	return merges, ranges
}

// CountReads returns the number of requests and of bytes with which a compactor reads the job's inputs.
func CountReads(j *compactorclient.Job) (requestCount, byteCount int64) {
	_, ranges := planReads(j)
	for _, r := range ranges {
		requestCount += (r.size + maxReadSize - 1) / maxReadSize
		byteCount += r.size
	}
	return requestCount, byteCount
}

// loadRanges reads and verifies the inputs. A missing or corrupt input sets only its own error; an unavailable object
// store fails the job.
func loadRanges(ctx context.Context, store *objstore.Store, memory *arena, packs []objstore.Object, ranges []readRange) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(readConcurrency)
	inFlightBytes := semaphore.NewWeighted(maxInFlightBytes)
	for _, r := range ranges {
		buffer := memory.allocateBuffer(int(r.size))
		for _, input := range r.inputs {
			input.data = buffer[input.Offset-r.offset:][:input.Size:input.Size]
		}
		for start := int64(0); start < r.size; start += maxReadSize {
			reads.Go(func() error {
				size := min(maxReadSize, r.size-start)
				if err := inFlightBytes.Acquire(readContext, size); err != nil {
					return err
				}
				defer inFlightBytes.Release(size)
				store, err := store.WaitForReadShare(readContext, objstore.MaintenanceFlow)
				if err == nil {
					err = store.ReadInto(readContext, packs[r.pack], r.offset+start, buffer[start:start+size])
				}
				if isAbsent(err) {
					return nil // The checksums below fail for exactly the inputs that are affected.
				}
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	var rereads errgroup.Group
	rereads.SetLimit(readConcurrency)
	for _, r := range ranges {
		for _, input := range r.inputs {
			if crc32c.Checksum(input.data) != input.Checksum {
				rereads.Go(func() error {
					input.err = store.ReadIntactCopy(ctx, packs[r.pack], input.Offset, input.data, input.Checksum)
					return ctx.Err()
				})
			}
		}
	}
	return rereads.Wait()
}

func isAbsent(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrInvalidRange)
}
