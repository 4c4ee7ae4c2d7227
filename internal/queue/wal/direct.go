package wal

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
)

const (
	// blockBytes is the alignment of the offset, the size and the memory of a direct write.
	blockBytes = 4096
	// directBufferBytes bounds one write, and so the time for which it occupies the disk.
	directBufferBytes = 1 << 20
	// prefetchBytes replaces the kernel's readahead, which can be 8 MiB, and which a sync would wait for.
	prefetchBytes = 512 << 10
)

// diskFile is written with direct I/O where the file system has it, and is read through the page cache.
//
// Two thirds of a WAL are followers' copies, which are never read. Allocating pages for a growing log took up to 10 ms per MiB
// inside the group commit (journal/queue.md).
type diskFile struct {
	*os.File
	// direct is a second descriptor, or nil.
	direct *os.File
	buffer *directBuffer
	// prefetchEnd is the end of the range that was prefetched last.
	prefetchEnd atomic.Int64
}

// directBuffer is the aligned memory of a Directory's writes, of which only one runs at a time.
// If file is not nil, data starts with the bytes of file from the last block boundary up to endOffset.
type directBuffer struct {
	data      []byte
	file      *diskFile
	endOffset int64
}

// ReadAt implements File. Recovery reads whole segments, and so keeps the kernel's readahead.
func (f *diskFile) ReadAt(buffer []byte, offset int64) (int, error) {
	start := offset - offset%prefetchBytes
	if end := start + prefetchBytes; len(buffer) <= prefetchBytes && f.prefetchEnd.Swap(end) != end {
		prefetchRange(f.File, start, prefetchBytes)
	}
	return f.File.ReadAt(buffer, offset)
}

// WriteAt implements File.
func (f *diskFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.direct != nil {
		// EINVAL means that the file system needs another alignment.
		if err := f.writeBlocks(data, offset); !errors.Is(err, syscall.EINVAL) {
			return len(data), err
		}
	}
	return f.File.WriteAt(data, offset)
}

// writeBlocks writes whole blocks: the first starts with its previous content, and the last ends with zeros.
func (f *diskFile) writeBlocks(data []byte, offset int64) error {
	buffer, size := f.buffer.data, int(offset%blockBytes)
	isContinuation := f.buffer.file == f && f.buffer.endOffset == offset
	f.buffer.file, offset = nil, offset-int64(size)
	if !isContinuation {
		if _, err := f.File.ReadAt(buffer[:size], offset); err != nil {
			return err
		}
	}
	for len(data) > 0 {
		count := copy(buffer[size:], data)
		data, size = data[count:], size+count
		paddedSize := (size + blockBytes - 1) / blockBytes * blockBytes
		clear(buffer[size:paddedSize])
		if _, err := f.direct.WriteAt(buffer[:paddedSize], offset); err != nil {
			return err
		}
		completeSize := size - size%blockBytes
		offset, size = offset+int64(completeSize), copy(buffer, buffer[completeSize:size])
	}
	f.buffer.file, f.buffer.endOffset = f, offset+int64(size)
	return nil
}

// Sync implements File. Direct writes need it too, for the disk's cache and the file's metadata.
func (f *diskFile) Sync() error { return syncFileData(f.File) }

// Close implements File.
func (f *diskFile) Close() error {
	if f.direct == nil {
		return f.File.Close()
	}
	return errors.Join(f.direct.Close(), f.File.Close())
}
