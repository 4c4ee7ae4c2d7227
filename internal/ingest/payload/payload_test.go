package payload

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden fixture")

func TestPointerMatchesGoldenFixtureAndDetectsCorruption(t *testing.T) {
	const path = "testdata/pointer-v2"
	pointer := &Pointer{
		Extent: Extent{Object: Object{ID: [16]byte{0xab, 15: 1}, PayloadEpoch: 300, Size: 70_000}, Locations: []string{"a", "b"}, Offset: 1000, Size: 12_000},
		Tenant: tenant.Ref{ID: "acme", Incarnation: 7}, Hash: 1 << 63, UploadTime: 1_800_000_000_000, RequestID: [16]byte{0xcd, 15: 2},
	}
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, pointer.Encode(), 0o644))
	}
	golden, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, golden, pointer.Encode())
	require.Equal(t, pointer, DecodePointer(golden))
	require.Equal(t, "payloads/ab000000000000000000000000000001-300", pointer.Object.FormatName())
	payloadEpoch, err := ParsePayloadEpoch(pointer.Object.FormatName())
	require.NoError(t, err)
	require.EqualValues(t, 300, payloadEpoch)
	for index := range golden {
		damaged := bytes.Clone(golden)
		damaged[index] ^= 1
		require.Nil(t, DecodePointer(damaged))
		require.Nil(t, DecodePointer(golden[:index]))
	}
}

func generateRecord(index, size int) []byte { return bytes.Repeat([]byte{byte(index + 1)}, size) }

// uploadRecords uploads records of the given sizes at the same instant. Each goes to the partition of its index modulo 2.
func uploadRecords(t *testing.T, store *objstore.Store, sizes ...int) []*Pointer {
	pointers := make([]*Pointer, len(sizes))
	synctest.Test(t, func(t *testing.T) {
		uploader := NewUploader(store)
		var group sync.WaitGroup
		for index, size := range sizes {
			group.Go(func() {
				var err error
				pointers[index], err = uploader.Upload(t.Context(), UploadRequest{Data: generateRecord(index, size), PayloadEpoch: 1, Partition: uint32(index % 2), ReadyAt: time.Now()})
				assert.NoError(t, err)
			})
		}
		group.Wait()
	})
	return pointers
}

func TestUploaderBoundsSharedObjects(t *testing.T) {
	store, backends := objstoretest.NewStore(1)
	sizes := []int{maxSharedRecordBytes + 1}
	for range 10 {
		sizes = append(sizes, maxSharedRecordBytes-1)
	}
	pointers := uploadRecords(t, store, sizes...)
	require.Len(t, backends[0].ListNames(), 1+3)
	require.Equal(t, pointers[0].Size, pointers[0].Object.Size)
	for index, pointer := range pointers {
		record, err := pointer.ReadRecord(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, generateRecord(index, sizes[index]), record)
	}
}

func TestUploaderFallsBackInTimeAndProbesAFrozenStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		uploader := NewUploader(store)
		upload := func() error {
			_, err := uploader.Upload(t.Context(), UploadRequest{Data: []byte("record"), PayloadEpoch: 1, ReadyAt: time.Now()})
			return err
		}
		backends[0].SetHook(objstoretest.Freeze)
		for range maxLateCount + 1 {
			require.True(t, uploader.ShouldUpload())
			start := time.Now()
			require.Error(t, upload())
			require.Equal(t, fallbackDelay, time.Since(start))
			synctest.Wait()
		}
		require.False(t, uploader.ShouldUpload())
		time.Sleep(probeInterval)
		backends[0].SetHook(nil)
		require.True(t, uploader.ShouldUpload())
		require.False(t, uploader.ShouldUpload())
		require.NoError(t, upload())
		require.True(t, uploader.ShouldUpload())
	})
}

type viewSource struct{ nodes []clusterview.Node }

func (s *viewSource) GetView() *clusterview.View {
	return clusterview.NewView(clusterview.ViewContents{Nodes: s.nodes})
}

// fixture has four records of one object in two partitions, and two resolvers in each of two zones.
type fixture struct {
	backends  []*objstoretest.Backend
	pointers  []*Pointer
	resolvers []*Resolver
}

func newFixture(t *testing.T, endpointCount int, age time.Duration, cacheBytes int64) *fixture {
	store, backends := objstoretest.NewStore(endpointCount)
	f, records, views := &fixture{backends: backends, pointers: uploadRecords(t, store, 100, 100, 100, 100)}, queuetest.New(), &viewSource{}
	for index, pointer := range f.pointers {
		pointer.UploadTime = time.Now().Add(-age).UnixMilli()
		_, err := records.RaiseFloor(t.Context(), uint32(index%2), 1)
		require.NoError(t, err)
		_, err = records.AppendPointer(t.Context(), uint32(index%2), "", pointer.Encode(), pointer.GetReference())
		require.NoError(t, err)
	}
	for index, zone := range []string{"a", "a", "b", "b"} {
		n := nodetest.Start(t, "writer", fmt.Sprint("writer-", index))
		n.Zone = zone
		views.nodes = append(views.nodes, clusterview.Node{Name: n.Name, Role: n.Role, Zone: zone, URL: n.URL, IsLive: true})
		f.resolvers = append(f.resolvers, NewResolver(n, records, store, views, time.Hour, cacheBytes))
	}
	return f
}

func (f *fixture) requireRecords(t *testing.T, resolverIndex, partition int) {
	result, err := f.resolvers[resolverIndex].Read(t.Context(), queue.ReadRequest{Partition: uint32(partition)})
	require.NoError(t, err)
	require.Len(t, result.Records, 2)
	for index, record := range result.Records {
		require.Equal(t, generateRecord(2*index+partition, 100), record.Payload)
	}
}

func TestResolversDownloadAnObjectOncePerZoneOrReadAdjacentRanges(t *testing.T) {
	for name, c := range map[string]struct {
		age              time.Duration
		cacheBytes       int64
		expectedGetCount int
	}{"recent": {0, 1 << 20, 2}, "backlog": {2 * time.Hour, 1 << 20, 4}, "full cache": {0, 0, 4}} {
		f := newFixture(t, 1, c.age, c.cacheBytes)
		for index := range f.resolvers {
			f.requireRecords(t, index, index%2)
		}
		require.Equal(t, c.expectedGetCount, f.backends[0].CountRequests(objstoretest.Get), name)
	}
}

func TestResolverReadsWithoutItsPeer(t *testing.T) {
	f := newFixture(t, 1, 0, 1<<20)
	for index := range 2 {
		f.resolvers[1-index].node.Close()
		f.requireRecords(t, index, 0)
	}
}

func TestResolverReturnsAPointerOnlyIfEveryCopyIsKnownToBeDamaged(t *testing.T) {
	f := newFixture(t, 2, 0, 1<<20)
	f.backends[0].FlipBit(f.pointers[0].Object.FormatName(), int64(f.pointers[0].Offset))
	f.backends[1].SetHook(objstoretest.Freeze)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	result, err := f.resolvers[0].Read(ctx, queue.ReadRequest{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Empty(t, result.Records)

	f.backends[1].SetHook(nil)
	f.requireRecords(t, 0, 0)

	f.backends[1].Clear()
	result, err = f.resolvers[0].Read(t.Context(), queue.ReadRequest{})
	require.NoError(t, err)
	require.Equal(t, f.pointers[0], DecodePointer(result.Records[0].Payload))
	require.Equal(t, generateRecord(2, 100), result.Records[1].Payload)
}
