package maintenance_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
)

var collectedPrefixes = []string{packmeta.PackObjectPrefix, objstore.PayloadPrefix, checkpoint.Prefix, tokenindex.ObjectPrefix}

// startWithGarbage returns a cluster without a catalog. Each of its four stores has one unreferenced object for each collector.
func startWithGarbage(t *testing.T) (c *storagetest.Cluster, garbage []string) {
	t.Parallel()
	c = storagetest.Start(t)
	c.Objects, c.Backends = objstoretest.NewStore(4)
	c.CreateTenant("acme", 0)
	unknown := &tenant.Tenant{ID: "unknown", Incarnation: 1}
	garbage = []string{
		fmt.Sprintf("%s%016x-%016x", packmeta.PackObjectPrefix, 1, 1), payload.Object{}.FormatName(),
		checkpoint.NewName(unknown, time.Now()), tokenindex.NewPartName(unknown.Ref(), tenant.Logs),
	}
	for _, location := range c.Objects.Locations() {
		for _, name := range garbage {
			require.NoError(t, c.Objects.PutCopy(t.Context(), location, name, []byte("data")))
		}
	}
	return c, garbage
}

// stopStores makes the stores whose bit is set in downMask fail each request without a retry, and starts the others.
func stopStores(c *storagetest.Cluster, downMask int) (running []*objstoretest.Backend) {
	for index, backend := range c.Backends {
		if downMask>>index&1 == 0 {
			backend.SetHook(nil)
			running = append(running, backend)
		} else {
			backend.SetHook(func(context.Context, objstoretest.Operation, string) error { return objstore.ErrInvalidRange })
		}
	}
	return running
}

// waitForCollectors returns after a whole run of each collector that started after the call.
func waitForCollectors(c *storagetest.Cluster, backend *objstoretest.Backend) {
	targets := map[string]int{}
	for _, prefix := range collectedPrefixes {
		targets[prefix] = backend.CountListings(prefix) + 3
	}
	for prefix, target := range targets {
		c.WaitUntil(prefix+" was listed", func() bool { return backend.CountListings(prefix) >= target })
	}
}

func TestNoSubsetOfStoppedStoresLetsACollectorDeleteFromAForeignBucket(t *testing.T) {
	c, garbage := startWithGarbage(t)
	// Earlier releases gave the marker two copies.
	const markerMask, marker = 0b0011, metaapi.OwnerPrefix + "other"
	for _, location := range c.Objects.Locations()[:2] {
		require.NoError(t, c.Objects.PutCopy(t.Context(), location, marker, []byte("other")))
	}
	stopStores(c, markerMask)
	c.StartCatalog()
	for step := range 1 << len(c.Backends) {
		downMask := step ^ markerMask
		if running := stopStores(c, downMask); len(running) > 0 {
			waitForCollectors(c, running[0])
		}
		for _, backend := range c.Backends {
			require.Subset(t, backend.ListNames(), garbage, "downMask is %04b", downMask)
		}
	}

	stopStores(c, 0)
	require.NoError(t, c.Objects.Delete(t.Context(), marker))
	for _, name := range garbage {
		c.WaitUntil(name+" is deleted", func() bool { return c.CountCopies(name) == 0 })
	}
}

func TestMarkedStoresAreCollectedWhileAnotherIsStopped(t *testing.T) {
	c, garbage := startWithGarbage(t)
	c.StartCatalog()
	for _, name := range garbage {
		c.WaitUntil(name+" is deleted", func() bool { return c.CountCopies(name) == 0 })
	}
	stopStores(c, 0b0001)
	for _, name := range garbage {
		for _, location := range c.Objects.Locations()[1:] {
			require.NoError(t, c.Objects.PutCopy(t.Context(), location, name, []byte("data")))
		}
	}
	for _, name := range garbage {
		c.WaitUntil(name+" is deleted again", func() bool { return c.CountCopies(name) == 0 })
	}
}
