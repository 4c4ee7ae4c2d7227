package indexer

import "context"

// Up to maxReadAheadCount reads, or maxReadAheadBytes, are pending while an earlier one is decoded. One stream from the object store
// is slower than the decoding, and a round trip takes as long as the decoding of 3 MB.
const maxReadAheadCount, maxReadAheadBytes = 32, 32 << 20

// readAhead starts the next reads of readers, in the order of their use. A file's footer is read ahead of the row groups of
// earlier files, since its own row groups can start only after it.
func readAhead(ctx context.Context, readers []fileReader) {
	readers = readers[:min(len(readers), maxReadAheadCount)]
	for index := range readers {
		readers[index].startTailRead(ctx)
	}
	readCount, byteCount := 0, int64(0)
	for index := range readers {
		reader := &readers[index]
		if !reader.hasTail() || reader.readFooter(ctx) != nil {
			return
		}
		readCount, byteCount = readCount+len(reader.pending), byteCount+reader.pendingBytes
		for reader.hasUnreadRowGroup() {
			if readCount >= maxReadAheadCount || byteCount >= maxReadAheadBytes {
				return
			}
			readCount, byteCount = readCount+1, byteCount+reader.startRowGroupRead(ctx)
		}
	}
}
