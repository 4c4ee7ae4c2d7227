// Package spill extends a process's memory with a temporary file.
//
// The file has no name, and each block has its own key, which exists only in memory. So data is readable exactly as long as the
// process holds its Block, and the garbage collector frees the space.
package spill

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

// PageSize is the unit of allocation.
const PageSize = 512

// A read or a write fails after minTimeout, plus the time for its bytes at minBytesPerSecond.
const minTimeout, minBytesPerSecond = 2 * time.Second, 20 << 20

// ErrUnavailable wraps every error of the package.
var ErrUnavailable = errors.New("the spill file is unavailable")

var errFull = errors.New("it is full")

// extent is a range of bytes in the file.
type extent struct{ offset, size int64 }

// File holds blocks. It is safe for concurrent use.
type File struct {
	directory string
	capacity  int64

	// overdueCount is the number of operations that still run after their timeout.
	overdueCount atomic.Int64

	createMutex sync.Mutex // guards file, which is nil until a write has created it, and then constant
	file        *os.File

	mutex sync.Mutex // guards the fields below, and is never held during I/O
	// free is ascending, and no two of its extents are adjacent.
	free []extent
	// allocations has the blocks that were reachable at the last sweep, and all later ones. usedBytes is their size, and sweptBytes was that after the sweep.
	allocations           []allocation
	usedBytes, sweptBytes int64
}

type allocation struct {
	block   weak.Pointer[Block]
	extents []extent
}

// NewFile returns a file of at most capacity bytes. Its first write creates it in directory, or in that of os.TempDir if directory is empty.
func NewFile(directory string, capacity int64) *File {
	capacity -= capacity % PageSize
	return &File{directory: directory, capacity: capacity, free: []extent{{0, capacity}}}
}

// GetCapacity returns the most bytes that the file takes.
func (f *File) GetCapacity() int64 { return f.capacity }

// GetUsedBytes returns the size of all blocks, including the unreachable ones that are not collected yet.
func (f *File) GetUsedBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sweepLocked()
	return f.usedBytes
}

// Block is immutable data in a File.
type Block struct {
	owner   *File
	extents []extent
	key     [16]byte
	// sealedSize is the size of the encrypted data, which fills all extents but the last.
	sealedSize int64
}

// A key encrypts one message, so the nonce is constant.
var nonce [12]byte

// newCipher cannot fail, since the key has a valid size.
func (b *Block) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(b.key[:])
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

// Write stores data, and overwrites that slice.
func (f *File) Write(data []byte) (*Block, error) {
	block := &Block{owner: f}
	_, _ = rand.Read(block.key[:]) // It never fails.
	data = block.newCipher().Seal(data[:0], nonce[:], data, nil)
	block.sealedSize = int64(len(data))
	data = append(data, make([]byte, block.GetSize()-block.sealedSize)...)
	err := f.allocate(block)
	if errors.Is(err, errFull) && block.GetSize() <= f.capacity {
		runtime.GC() // The file may be full of unreachable blocks, which put no pressure on the heap.
		err = f.allocate(block)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	err = f.runWithTimeout(block, func() error {
		if err := f.createFile(); err != nil {
			return err
		}
		for _, part := range block.extents {
			if _, err := f.file.WriteAt(data[:part.size], part.offset); err != nil {
				return err
			}
			data = data[part.size:]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return block, nil
}

func (f *File) createFile() error {
	f.createMutex.Lock()
	defer f.createMutex.Unlock()
	if f.file != nil {
		return nil
	}
	created, err := os.CreateTemp(f.directory, "spill-")
	if err != nil {
		return err
	} else if err := os.Remove(created.Name()); err != nil {
		return errors.Join(err, created.Close())
	}
	f.file = created
	return nil
}

// runWithTimeout runs an operation on the pages of block, which stay allocated until it ends. A system call cannot be cancelled, so
// no other operation starts while one is overdue.
func (f *File) runWithTimeout(block *Block, operation func() error) error {
	if count := f.overdueCount.Load(); count > 0 {
		return fmt.Errorf("%w: %d operations on the disk are overdue", ErrUnavailable, count)
	}
	done, timeout := make(chan error, 1), minTimeout+time.Duration(block.GetSize()*1000/minBytesPerSecond)*time.Millisecond
	go func() {
		defer runtime.KeepAlive(block)
		done <- operation()
	}()
	select {
	case err := <-done:
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		return nil
	case <-time.After(timeout):
		f.overdueCount.Add(1)
		go func() {
			<-done
			f.overdueCount.Add(-1)
		}()
		return fmt.Errorf("%w: the disk did not transfer %d bytes within %v", ErrUnavailable, block.GetSize(), timeout)
	}
}

// GetSize returns the bytes that b takes in its file.
func (b *Block) GetSize() int64 { return (b.sealedSize + PageSize - 1) / PageSize * PageSize }

// Read returns a copy of the data. It fails if the file has changed.
func (b *Block) Read() ([]byte, error) {
	sealed := make([]byte, b.GetSize())
	err := b.owner.runWithTimeout(b, func() error {
		remaining := sealed
		for _, part := range b.extents {
			if _, err := b.owner.file.ReadAt(remaining[:part.size], part.offset); err != nil {
				return err
			}
			remaining = remaining[part.size:]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	data, err := b.newCipher().Open(sealed[:0], nonce[:], sealed[:b.sealedSize], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: the block at offset %d is corrupt: %w", ErrUnavailable, b.extents[0].offset, err)
	}
	return data, nil
}

// allocate gives block the lowest free pages, so the file grows only to about the most that was ever in use.
func (f *File) allocate(block *Block) error {
	const sweepsPerCapacity = 64
	size := block.GetSize()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.usedBytes+size > min(f.capacity, f.sweptBytes+f.capacity/sweepsPerCapacity) {
		f.sweepLocked()
	}
	if f.usedBytes+size > f.capacity {
		return fmt.Errorf("%w: %d of %d bytes are in use, and a block needs %d", errFull, f.usedBytes, f.capacity, size)
	}
	for f.usedBytes += size; size > 0; {
		taken := extent{f.free[0].offset, min(f.free[0].size, size)}
		if f.free[0] = (extent{taken.offset + taken.size, f.free[0].size - taken.size}); f.free[0].size == 0 {
			f.free = f.free[1:]
		}
		block.extents, size = append(block.extents, taken), size-taken.size
	}
	f.allocations = append(f.allocations, allocation{weak.Make(block), block.extents})
	return nil
}

// sweepLocked frees the pages of the blocks that have been collected.
func (f *File) sweepLocked() {
	f.allocations = slices.DeleteFunc(f.allocations, func(allocated allocation) bool {
		isCollected := allocated.block.Value() == nil
		if isCollected {
			f.releaseLocked(allocated.extents)
		}
		return isCollected
	})
	f.sweptBytes = f.usedBytes
}

func (f *File) releaseLocked(extents []extent) {
	for _, freed := range extents {
		f.usedBytes -= freed.size
		first, _ := slices.BinarySearchFunc(f.free, freed, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
		end := first
		if end < len(f.free) && f.free[end].offset == freed.offset+freed.size {
			freed.size, end = freed.size+f.free[end].size, end+1
		}
		if first > 0 && f.free[first-1].offset+f.free[first-1].size == freed.offset {
			first--
			freed = extent{f.free[first].offset, f.free[first].size + freed.size}
		}
		f.free = slices.Replace(f.free, first, end, freed)
	}
}
