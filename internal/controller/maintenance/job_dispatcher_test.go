package maintenance_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// nodeBackend is one node's connection to a backend. intercept precedes each read and listing, and its error fails the request.
type nodeBackend struct {
	objstore.Backend
	intercept func(name string) error
}

func (b nodeBackend) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := b.intercept(name); err != nil {
		return nil, err
	}
	return b.Backend.Get(ctx, name, offset, length)
}

func (b nodeBackend) List(ctx context.Context, prefix, token string) ([]objstore.Info, string, error) {
	if err := b.intercept(prefix); err != nil {
		return nil, "", err
	}
	return b.Backend.List(ctx, prefix, token)
}

// startWithInterceptor calls startNode while c.Objects has the first endpointCount endpoints, behind intercept.
func startWithInterceptor(c *storagetest.Cluster, startNode func() func(), endpointCount int, intercept func(name string) error) {
	shared := c.Objects
	var endpoints []objstore.Endpoint
	for _, location := range shared.Locations()[:endpointCount] {
		endpoints = append(endpoints, objstore.Endpoint{Location: location, Backend: nodeBackend{c.GetBackend(location), intercept}})
	}
	c.Objects = objstore.NewStore(endpoints, 2)
	startNode()
	c.Objects = shared
}

func TestControllerNeitherReadsNorListsPacks(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Config.ScrubInterval = 10 * time.Second
	var requestCount atomic.Int64
	c.StartCompactor()
	startWithInterceptor(c, c.StartCatalog, 3, func(name string) error {
		if strings.HasPrefix(name, packmeta.PackObjectPrefix) {
			requestCount.Add(1)
		}
		return nil
	})
	c.Commit(c.NewFile(first, 1))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	file := c.ListFiles(first)[0]
	c.GetBackend(file.Locations[0]).FlipBit(file.Object, file.Offset)
	c.WaitUntil("the scrub has replaced the copy", func() bool {
		object := objstore.Object{Name: file.Object, Locations: file.Locations[:1]}
		return c.Objects.ReadIntactCopy(t.Context(), object, file.Offset, make([]byte, file.Size), file.Checksum) == nil
	})
	c.GetBackend(file.Locations[1]).Clear()
	c.WaitUntil("the object is repaired", func() bool { return c.CountCopies(file.Object) == 2 })
	c.WaitForProblems()
	require.Zero(t, requestCount.Load())
}

func TestCompactorThatCannotUseTheStoreCausesNoFalseReport(t *testing.T) {
	for name, fault := range map[string]struct {
		endpointCount int
		err           error
	}{"cut off": {3, errors.New("connection refused")}, "other endpoints": {1, nil}} {
		t.Run(name, func(t *testing.T) {
			c, first, _ := storagetest.StartWithTwoTenants(t)
			pack := c.Commit(c.NewFile(first, 1))
			startWithInterceptor(c, c.StartCompactor, fault.endpointCount, func(string) error { return fault.err })
			c.StartCatalog()
			storagetest.WaitForInventories(c)
			require.Equal(t, pack.Locations, c.ListFiles(first)[0].Locations, "the repair delay is 0, so a failed listing would move the object")
			c.WaitForProblems()
			c.GetBackend(pack.Locations[0]).Clear()
			c.WaitUntil("the object is repaired", func() bool { return c.CountCopies(pack.Object) == 2 })
		})
	}
}

func TestRepairKeepsItsRateLimit(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Config.RepairMiBPerSecond = 25
	var objects []string
	for id := range int64(12) {
		objects = append(objects, c.Commit(c.NewFile(first, id)).Object)
	}
	c.Backends[0].Clear()
	var runningCount, excessCount atomic.Int64
	storagetest.SetHook(c, func(_ context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Get && slices.Contains(objects, name) {
			// Any two copies among three locations share one, which this rate gives a single slot.
			if runningCount.Add(1) > 1 {
				excessCount.Add(1)
			}
			time.Sleep(10 * time.Millisecond)
			runningCount.Add(-1)
		}
		return nil
	})
	c.StartCompactor()
	c.StartCatalog()
	c.WaitUntil("the objects are repaired", func() bool {
		return !slices.ContainsFunc(objects, func(object string) bool { return c.CountCopies(object) < 2 })
	})
	require.Zero(t, excessCount.Load())
}

func TestFailedListingOfTheOnlyBucketIsNoLoss(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Objects, c.Backends = objstoretest.NewStore(1)
	c.Commit(c.NewFile(first, 1))
	var failureCount atomic.Int64
	c.Backends[0].SetHook(func(_ context.Context, operation objstoretest.Operation, prefix string) error {
		if operation == objstoretest.List && prefix == packmeta.PackObjectPrefix {
			failureCount.Add(1)
			return errors.New("internal error")
		}
		return nil
	})
	c.StartCatalog()
	c.WaitUntil("a whole listing has failed", func() bool { return failureCount.Load() > 12 })
	c.WaitForProblems("objects_unchecked", "task_failing")
	c.Backends[0].SetHook(nil)
	c.WaitForProblems()
}
