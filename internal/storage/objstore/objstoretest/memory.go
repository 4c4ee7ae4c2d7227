// Package objstoretest provides an in-memory object store for tests.
package objstoretest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// NewStore returns a store over endpointCount in-memory endpoints, whose locations are "memory-0",
// "memory-1" and so on, and the endpoints themselves. It keeps two copies if endpointCount allows.
func NewStore(endpointCount int) (*objstore.Store, []*Backend) {
	backends := make([]*Backend, endpointCount)
	endpoints := make([]objstore.Endpoint, endpointCount)
	for i := range backends {
		backends[i] = &Backend{objects: map[string][]byte{}, requestCounts: map[Operation]int{}, listCounts: map[string]int{}}
		endpoints[i] = objstore.Endpoint{Location: fmt.Sprintf("memory-%d", i), Backend: backends[i]}
	}
	return objstore.NewStore(endpoints, 2), backends
}

// Operation is the kind of a request.
type Operation string

// The operations of [objstore.Backend].
const (
	Put    Operation = "put"
	Get    Operation = "get"
	Stat   Operation = "stat"
	List   Operation = "list"
	Delete Operation = "delete"
)

// Hook runs before each request. It may block; its error fails the request.
type Hook func(ctx context.Context, operation Operation, name string) error

// Freeze is a Hook that blocks every request until it is cancelled.
func Freeze(ctx context.Context, _ Operation, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

// listPageSize is small so that tests exercise paging.
const listPageSize = 100

// Backend is an in-memory [objstore.Backend].
type Backend struct {
	mutex         sync.Mutex // guards all fields
	objects       map[string][]byte
	requestCounts map[Operation]int
	listCounts    map[string]int
	hook          Hook
	zone          string
}

// SetZone sets the result of GetZone.
func (b *Backend) SetZone(zone string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.zone = zone
}

// GetRelease implements [objstore.Backend].
func (b *Backend) GetRelease() string { return "" }

// GetZone implements [objstore.Backend].
func (b *Backend) GetZone() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.zone
}

// SetHook installs hook; nil removes it.
func (b *Backend) SetHook(hook Hook) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hook = hook
}

// CountRequests returns how many requests of one kind have started.
func (b *Backend) CountRequests(operation Operation) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.requestCounts[operation]
}

// CountListings returns how many requests to list prefix have started.
func (b *Backend) CountListings(prefix string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.listCounts[prefix]
}

// ListNames returns the sorted names of all objects.
func (b *Backend) ListNames() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Sorted(maps.Keys(b.objects))
}

// Clear removes all objects, as the loss of a disk would.
func (b *Backend) Clear() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	clear(b.objects)
}

// FlipBit corrupts the byte at offset of an object, if the object exists.
func (b *Backend) FlipBit(name string, offset int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if data, exists := b.objects[name]; exists {
		data = bytes.Clone(data)
		data[offset] ^= 1
		b.objects[name] = data
	}
}

// Truncate cuts an object to half of its size, if the object exists.
func (b *Backend) Truncate(name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if data, exists := b.objects[name]; exists {
		b.objects[name] = data[:len(data)/2]
	}
}

// serve runs the hook, then handle with the mutex held.
func (b *Backend) serve(ctx context.Context, operation Operation, name string, handle func() error) error {
	b.mutex.Lock()
	if b.requestCounts[operation]++; operation == List {
		b.listCounts[name]++
	}
	hook := b.hook
	b.mutex.Unlock()
	if hook != nil {
		if err := hook(ctx, operation, name); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return handle()
}

// Put implements [objstore.Backend].
func (b *Backend) Put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(body, 0, size), data); err != nil {
		return err
	}
	if actual := crc32c.Checksum(data); actual != checksum {
		return fmt.Errorf("object %s has checksum %08x, expected %08x", name, actual, checksum)
	}
	return b.serve(ctx, Put, name, func() error {
		b.objects[name] = data
		return nil
	})
}

// Get implements [objstore.Backend].
func (b *Backend) Get(ctx context.Context, name string, offset, length int64) (body io.ReadCloser, err error) {
	err = b.serve(ctx, Get, name, func() error {
		data, exists := b.objects[name]
		if !exists {
			return objstore.ErrNotFound
		}
		if offset+length > int64(len(data)) {
			return objstore.ErrInvalidRange
		}
		body = io.NopCloser(bytes.NewReader(data[offset : offset+length]))
		return nil
	})
	return body, err
}

// Stat implements [objstore.Backend].
func (b *Backend) Stat(ctx context.Context, name string) (size int64, err error) {
	err = b.serve(ctx, Stat, name, func() error {
		data, exists := b.objects[name]
		if !exists {
			return objstore.ErrNotFound
		}
		size = int64(len(data))
		return nil
	})
	return size, err
}

// List implements [objstore.Backend]. A token is the last name of the previous page.
func (b *Backend) List(ctx context.Context, prefix, token string) (page []objstore.Info, nextToken string, err error) {
	err = b.serve(ctx, List, prefix, func() error {
		for name, data := range b.objects {
			if strings.HasPrefix(name, prefix) && name > token {
				page = append(page, objstore.Info{Name: name, Size: int64(len(data))})
			}
		}
		return nil
	})
	slices.SortFunc(page, func(a, b objstore.Info) int { return strings.Compare(a.Name, b.Name) })
	if len(page) > listPageSize {
		page, nextToken = page[:listPageSize], page[listPageSize-1].Name
	}
	return page, nextToken, err
}

// Delete implements [objstore.Backend].
func (b *Backend) Delete(ctx context.Context, name string) error {
	return b.serve(ctx, Delete, name, func() error {
		delete(b.objects, name)
		return nil
	})
}
