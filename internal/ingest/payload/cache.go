package payload

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// downloadTimeout bounds the wait for a cache. The caller then reads its ranges from the store.
	downloadTimeout = time.Second
	// minChargedBytes makes the cache's capacity bound the number of its downloads too.
	minChargedBytes = 64 << 10
)

// readExtents returns the bytes of each extent, or nil for one that the cache cannot supply.
var readExtents = rpc.Procedure[[]Extent, [][]byte]("payload/ReadExtents")

// cache is one node's part of its zone's cache. An object has records for many writers, and a request to the store costs as much
// for one record as for the whole object, so each zone downloads it once.
//
// Invariant: an object stays for lifetime, and a full cache admits none. So a spike cannot make a zone download objects repeatedly.
type cache struct {
	store    *objstore.Store
	lifetime time.Duration

	mutex     sync.Mutex // guards the fields below
	objects   map[Object]*cachedObject
	freeBytes int64
}

type cachedObject struct {
	// data is valid once done is closed, and nil if the download failed.
	done chan struct{}
	data []byte
}

func (c *cache) readExtents(ctx context.Context, extents *[]Extent) (*[][]byte, error) {
	objects, records := make([]*cachedObject, len(*extents)), make([][]byte, len(*extents))
	for index, extent := range *extents {
		objects[index] = c.startDownload(ctx, extent)
	}
	for index, object := range objects {
		if object == nil {
			continue
		}
		if <-object.done; object.data != nil {
			records[index] = bytes.Clone(object.data[(*extents)[index].Offset:][:(*extents)[index].Size])
		}
	}
	return &records, nil
}

// startDownload returns the object of extent, or nil if it is not admitted.
func (c *cache) startDownload(ctx context.Context, extent Extent) *cachedObject {
	if !extent.isValid() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chargedBytes := max(int64(extent.Object.Size), minChargedBytes)
	if object := c.objects[extent.Object]; object != nil || chargedBytes > c.freeBytes {
		return object
	}
	object := &cachedObject{done: make(chan struct{})}
	c.objects[extent.Object], c.freeBytes = object, c.freeBytes-chargedBytes
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), downloadTimeout)
		defer cancel()
		object.data, _ = c.store.ReadRange(ctx, extent.getStoredObject(), 0, int64(extent.Object.Size))
		close(object.done)
		time.AfterFunc(c.lifetime, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.objects, extent.Object)
			c.freeBytes += chargedBytes
		})
	}()
	return object
}
