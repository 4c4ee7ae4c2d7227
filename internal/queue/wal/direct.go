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
	writer *directWriter
	// prefetchEnd is the end of the range that was prefetched last.
	prefetchEnd atomic.Int64
}

// directWriter performs a Directory's writes, of which only one runs at a time.
type directWriter struct {
	// file was written last. descriptor is its second one, or nil if it has no direct I/O.
	file       *diskFile
	descriptor *os.File
	// buffer is aligned. Unless endOffset is -1, it starts with the bytes of file from the last block boundary up to endOffset.
	buffer    []byte
	endOffset int64
}

// ReadAt implements File. Recovery reads whole log files, and so keeps the kernel's readahead.
func (f *diskFile) ReadAt(buffer []byte, offset int64) (int, error) {
	start := offset - offset%prefetchBytes
	if end := start + prefetchBytes; len(buffer) <= prefetchBytes && f.prefetchEnd.Swap(end) != end {
		prefetchRange(f.File, start, prefetchBytes)
	}
	return f.File.ReadAt(buffer, offset)
}

// WriteAt implements File.
func (f *diskFile) WriteAt(data []byte, offset int64) (int, error) {
	w := f.writer
	if w.file != f {
		w.closeDescriptor()
		w.file, w.descriptor, w.endOffset = f, reopenForDirectWrites(f.File), -1
	}
	if w.descriptor != nil {
		if err := w.writeBlocks(data, offset); err == nil {
			return len(data), nil
		} else if !errors.Is(err, syscall.EINVAL) { // EINVAL means that the file system needs another alignment.
			return 0, err
		}
	}
	return f.File.WriteAt(data, offset)
}

// Sync implements File. Direct writes need it too, for the disk's cache and the file's metadata.
func (f *diskFile) Sync() error { return syncFileData(f.File) }

// writeBlocks writes whole blocks: the first starts with its previous content, and the last ends with zeros.
func (w *directWriter) writeBlocks(data []byte, offset int64) error {
	buffer, size, isContinuation := w.buffer, int(offset%blockBytes), w.endOffset == offset
	w.endOffset, offset = -1, offset-int64(size)
	if !isContinuation {
		if _, err := w.file.File.ReadAt(buffer[:size], offset); err != nil {
			return err
		}
	}
	for len(data) > 0 {
		count := copy(buffer[size:], data)
		data, size = data[count:], size+count
		paddedSize := (size + blockBytes - 1) / blockBytes * blockBytes
		clear(buffer[size:paddedSize])
		if _, err := w.descriptor.WriteAt(buffer[:paddedSize], offset); err != nil {
			return err
		}
		completeSize := size - size%blockBytes
		offset, size = offset+int64(completeSize), copy(buffer, buffer[completeSize:size])
	}
	w.endOffset = offset + int64(size)
	return nil
}

func (w *directWriter) closeDescriptor() {
	if w.descriptor != nil {
		_ = w.descriptor.Close() // It has no buffered data.
	}
}
