// Package waltest implements wal.FileSystem in memory, with power loss and a capacity limit.
package waltest

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

const sectorBytes = 64

// ErrSyncFailed is returned by Sync while FileSystem.FailSync is set.
var ErrSyncFailed = errors.New("injected sync failure")

// FileSystem is an in-memory directory. It is not safe for concurrent use.
type FileSystem struct {
	// FailSync makes file syncs fail, which leaves the preceding writes volatile.
	FailSync bool
	// IsFull makes CreateFile fail with ENOSPC.
	IsFull bool

	files        map[string]*file
	durableFiles map[string]*file
}

type file struct {
	fileSystem *FileSystem
	data       []byte
	// undoLog holds the previous content of every range written since the last sync.
	undoLog []undoRecord
}

type undoRecord struct {
	offset int
	data   []byte
}

// NewFileSystem returns an empty directory.
func NewFileSystem() *FileSystem {
	return &FileSystem{files: map[string]*file{}, durableFiles: map[string]*file{}}
}

// Clone returns a copy in which everything written so far is durable.
func (s *FileSystem) Clone() *FileSystem {
	clone := NewFileSystem()
	for name, f := range s.files {
		clone.files[name] = &file{fileSystem: clone, data: bytes.Clone(f.data)}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// LosePower discards unsynced directory changes and a random subset of the unsynced sectors.
func (s *FileSystem) LosePower(random *rand.Rand) {
	s.files = maps.Clone(s.durableFiles)
	lossProbability := []float64{0.02, 0.5, 1}[random.IntN(3)]
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		f := s.files[name]
		for _, undo := range slices.Backward(f.undoLog) {
			for start := 0; start < len(undo.data); start += sectorBytes {
				if random.Float64() < lossProbability {
					copy(f.data[undo.offset+start:], undo.data[start:min(start+sectorBytes, len(undo.data))])
				}
			}
		}
		f.undoLog = nil
	}
}

// GetContent returns the bytes of a file. Changing them simulates corruption of the disk.
func (s *FileSystem) GetContent(name string) []byte { return s.files[name].data }

// ListFiles implements wal.FileSystem.
func (s *FileSystem) ListFiles() ([]string, error) { return slices.Sorted(maps.Keys(s.files)), nil }

// OpenFile implements wal.FileSystem.
func (s *FileSystem) OpenFile(name string) (wal.File, error) {
	if f := s.files[name]; f != nil {
		return f, nil
	}
	return nil, os.ErrNotExist
}

// CreateFile implements wal.FileSystem.
func (s *FileSystem) CreateFile(name string, size int64) (wal.File, error) {
	if s.IsFull {
		return nil, syscall.ENOSPC
	}
	s.files[name] = &file{fileSystem: s, data: make([]byte, size)}
	return s.files[name], nil
}

// RenameFile implements wal.FileSystem.
func (s *FileSystem) RenameFile(oldName, newName string) error {
	s.files[newName] = s.files[oldName]
	return s.RemoveFile(oldName)
}

// RemoveFile implements wal.FileSystem.
func (s *FileSystem) RemoveFile(name string) error {
	delete(s.files, name)
	return nil
}

// SyncDirectory implements wal.FileSystem.
func (s *FileSystem) SyncDirectory() error {
	s.durableFiles = maps.Clone(s.files)
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	end := int(offset) + len(data)
	f.data = append(f.data, make([]byte, max(0, end-len(f.data)))...)
	f.undoLog = append(f.undoLog, undoRecord{offset: int(offset), data: bytes.Clone(f.data[offset:end])})
	return copy(f.data[offset:], data), nil
}

func (f *file) Sync() error {
	if f.fileSystem.FailSync {
		return ErrSyncFailed
	}
	f.undoLog = nil
	return nil
}

func (f *file) Close() error { return nil }
