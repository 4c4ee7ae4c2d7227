package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// FileSystem is the directory that holds one Log.
type FileSystem interface {
	ListFiles() ([]string, error)
	OpenFile(name string) (File, error)
	// CreateFile creates a file and reserves size bytes for it.
	CreateFile(name string, size int64) (File, error)
	RenameFile(oldName, newName string) error
	RemoveFile(name string) error
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
}

// File is an open log file.
type File interface {
	io.ReaderAt
	// WriteAt may also zero the rest of the last block. The files of one FileSystem are not written concurrently.
	io.WriterAt
	io.Closer
	// Sync makes earlier writes durable.
	Sync() error
}

// Directory is a FileSystem on the local disk. It holds an exclusive lock until Close.
type Directory struct {
	path         string
	handle       *os.File
	minFreeBytes int64
	writer       directWriter
}

// OpenDirectory creates and locks path. CreateFile fails with ENOSPC where it would leave the disk
// with less than minFreeBytes. A log file is exempt: it is created only when no spare is left, and nothing is reclaimed until it is synced.
func OpenDirectory(path string, minFreeBytes int64) (*Directory, error) {
	if err := createDurableDirectory(path); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another process may be using: %w", path, err), handle.Close())
	}
	memory, err := mapMemory(directBufferBytes)
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return &Directory{path: path, handle: handle, minFreeBytes: minFreeBytes, writer: directWriter{buffer: memory}}, nil
}

// createDurableDirectory is os.MkdirAll with an fsync of the parent of each new directory.
func createDurableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := createDurableDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Close releases the lock. No file may be written afterwards.
func (d *Directory) Close() error {
	d.writer.closeDescriptor()
	return errors.Join(d.handle.Close(), unix.Munmap(d.writer.buffer))
}

// ListFiles implements FileSystem.
func (d *Directory) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// OpenFile implements FileSystem.
func (d *Directory) OpenFile(name string) (File, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, writer: &d.writer}, nil
}

// CreateFile implements FileSystem.
func (d *Directory) CreateFile(name string, size int64) (File, error) {
	var usage syscall.Statfs_t
	if err := syscall.Statfs(d.path, &usage); err != nil {
		return nil, fmt.Errorf("statfs %s: %w", d.path, err)
	}
	if freeBytes := int64(usage.Bavail * uint64(usage.Bsize)); freeBytes-size < d.minFreeBytes && filepath.Ext(name) != logFileSuffix {
		return nil, fmt.Errorf("allocate %d bytes with %d free and %d reserved: %w", size, freeBytes, d.minFreeBytes, syscall.ENOSPC)
	}
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := preallocateFile(file, size); err != nil {
		return nil, errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", size, name, err), file.Close(), d.RemoveFile(name))
	}
	return &diskFile{File: file, writer: &d.writer}, nil
}

// RenameFile implements FileSystem.
func (d *Directory) RenameFile(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

// RemoveFile implements FileSystem.
func (d *Directory) RemoveFile(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// SyncDirectory implements FileSystem.
func (d *Directory) SyncDirectory() error { return d.handle.Sync() }
