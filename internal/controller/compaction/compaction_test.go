package compaction_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// blockUploads blocks the uploads of packs until release is called. blocked is closed at the first one.
func blockUploads(c *storagetest.Cluster) (blocked chan struct{}, release func()) {
	blocked, released := make(chan struct{}), make(chan struct{})
	signal := sync.OnceFunc(func() { close(blocked) })
	storagetest.SetHook(c, func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if _, err := packmeta.ParseObjectLease(name); err == nil && operation == objstoretest.Put {
			signal()
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return nil
	})
	return blocked, func() { close(released) }
}

func startCompact(ctx context.Context, c *storagetest.Cluster) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.Catalog.Compact(ctx) }()
	return result
}

func TestForcedCompactionWaitsForWritersAndLeavesOneFilePerStream(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	c.StartCompactor()
	const recordCount = 4
	for range recordCount {
		_, err := c.Queue.Append(t.Context(), c.Partition.ID, "first", []byte("record"))
		require.NoError(t, err)
	}
	result := startCompact(t.Context(), c)
	var inputs []*packmeta.Pack
	for id := range int64(recordCount) {
		time.Sleep(100 * time.Millisecond)
		require.Empty(t, result)
		inputs = append(inputs, c.Commit(c.NewFile(first, id), c.NewFile(second, 10+id)))
	}
	require.NoError(t, <-result)

	require.Len(t, c.ListFiles(first), 1)
	require.Equal(t, []int64{0, 1, 2, 3}, c.ReadIDs(first))
	require.Equal(t, []int64{10, 11, 12, 13}, c.ReadIDs(second))
	for _, input := range inputs {
		c.WaitUntil("the inputs are deleted", func() bool { return c.CountCopies(input.Object) == 0 })
	}
}

func TestRegularCompactionIsInvisibleDuringIngestAndFailover(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.WriterWindow = 100 * time.Millisecond
	var expected []int64
	isWriterPack := map[string]bool{}
	commitPack := func() {
		id := int64(len(expected))
		isWriterPack[c.Commit(c.NewFile(first, id), c.NewFile(second, id)).Object] = true
		expected = append(expected, id)
	}
	// These packs share the first window. On a slow machine, each later one has a window of its own and is not merged.
	for range 3 {
		commitPack()
	}
	stopCatalog, stopCompactor := c.StartCatalog(), c.StartCompactor()
	for round := range 60 {
		commitPack()
		require.Equal(t, expected, c.ReadIDs(first))
		if round%20 == 10 {
			c.WaitUntil("the writer packs are merged", func() bool {
				return !slices.ContainsFunc(c.ListFiles(first), func(file catalogclient.File) bool { return isWriterPack[file.Object] })
			})
			require.Less(t, len(c.ListFiles(first)), len(expected)-1)
			nextStopCatalog, nextStopCompactor := c.StartCatalog(), c.StartCompactor()
			stopCatalog()
			stopCompactor()
			stopCatalog, stopCompactor = nextStopCatalog, nextStopCompactor
		}
	}
	require.NoError(t, c.Catalog.Compact(t.Context()))
	require.Len(t, c.ListFiles(second), 1)
	require.Equal(t, expected, c.ReadIDs(second))
}

func TestCorruptInputsBlockNothingElse(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	undecodable := c.NewFile(second, 99)
	undecodable.Data = make([]byte, len(undecodable.Data))
	undecodable.Info.Checksum = crc32c.Checksum(undecodable.Data)
	third := c.CreateTenant("third", 0)
	var packs []*packmeta.Pack
	for id := range int64(4) {
		packs = append(packs, c.Commit(c.NewFile(first, id), c.NewFile(second, id), c.NewFile(third, id)))
	}
	c.Commit(undecodable)
	c.GetBackend(packs[0].Locations[0]).FlipBit(packs[0].Object, packs[0].Segments[2].Offset)
	for _, backend := range c.Backends {
		backend.FlipBit(packs[1].Object, packs[1].Segments[0].Offset)
	}
	c.StartCatalog()
	c.StartCompactor()

	err := c.Catalog.Compact(t.Context())
	require.Equal(t, apierror.Corrupt, apierror.From(err).Class)
	require.ErrorContains(t, err, packs[1].Object)
	require.Len(t, c.ListFiles(first), 2, "the corrupt file stays beside the merge of the others")
	require.Less(t, len(c.ListFiles(second)), 5, "the files beside an undecodable one are merged")
	require.Len(t, c.ListFiles(third), 1, "the intact copy is used")
	require.Equal(t, []int64{0, 1, 2, 3}, c.ReadIDs(third))
}

func TestFailedJobIsRepeated(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Commit(c.NewFile(first, 1))
	c.Commit(c.NewFile(first, 2))
	var failureCount atomic.Int32
	storagetest.SetHook(c, func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.Get && failureCount.Add(1) < 50 {
			return errors.New("injected failure")
		}
		return nil
	})
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Catalog.Compact(t.Context()))
	require.Len(t, c.ListFiles(first), 1)
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first))
}

func TestTenantDeletionDuringJobKeepsOtherMergesAndErasesItsBytes(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	for id := range int64(2) {
		c.Commit(c.NewFile(first, id), c.NewFile(second, id))
	}
	c.StartCatalog()
	c.StartCompactor()
	blocked, release := blockUploads(c)
	result := startCompact(t.Context(), c)
	<-blocked
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitUntil("the deleted tenant has no files", func() bool { return len(c.ListFiles(first)) == 0 })
	release()
	require.NoError(t, <-result)

	require.Empty(t, c.ListFiles(first))
	require.Len(t, c.ListFiles(second), 1)
	c.WaitUntil("the shared pack is copied without the deleted tenant", func() bool { return c.ListFiles(second)[0].Offset == 0 })
	require.Equal(t, []int64{0, 1}, c.ReadIDs(second))
}

// BenchmarkForcedCompaction merges 30 packs with 2 million reference events of 4,000 Zipf tenants on two compactors.
// Each request to the object store takes the s3 profile's median latency.
func BenchmarkForcedCompaction(b *testing.B) {
	const tenantCount, packCount, requestsPerPack = 4000, 30, 267
	c := storagetest.Start(b)
	streams := make([]packmeta.Stream, tenantCount)
	for index := range streams {
		streams[index] = c.CreateTenant(fmt.Sprintf("tenant-%04d", index*1999%tenantCount), 0)
	}
	c.StartCatalog()
	c.StartCompactor()
	c.StartCompactor()
	generator := workload.NewGenerator(workload.Config{Seed: 1})
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, tenantCount-1)
	var writer segment.Writer
	for b.Loop() {
		b.StopTimer()
		storagetest.SetHook(c, nil)
		for range packCount {
			requests := map[packmeta.Stream][]*batch.Batch{}
			for index := range requestsPerPack {
				stream := streams[zipf.Uint64()]
				stream.Table = workload.GetMixTable(index)
				decoded, err := json.Decode(generator.AppendEvents(nil, stream.Table, workload.RequestEventCount), protocol.Options{ReceiptTime: time.Now()})
				require.NoError(b, err)
				requests[stream] = append(requests[stream], decoded.Batch)
			}
			var files []storagetest.File
			for stream, batches := range requests {
				data, info, err := writer.AppendSegment(nil, batches...)
				require.NoError(b, err)
				files = append(files, storagetest.File{Stream: stream, Data: data, Info: info})
			}
			c.Commit(files...)
		}
		storagetest.SetHook(c, func(_ context.Context, operation objstoretest.Operation, _ string) error {
			time.Sleep(map[objstoretest.Operation]time.Duration{objstoretest.Get: 25 * time.Millisecond, objstoretest.Put: 60 * time.Millisecond}[operation])
			return nil
		})
		before := readCPUTime(b)
		b.StartTimer()
		require.NoError(b, c.Catalog.Compact(b.Context()))
		b.ReportMetric(float64(readCPUTime(b)-before)/(packCount*requestsPerPack*workload.RequestEventCount), "CPU-ns/event")
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestFileWithoutAnIntactCopyIsAProblemUntilOneIsRestored(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Config.ScrubInterval = 10 * time.Second
	stop := c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1))
	flipBits := func(copyCount int) {
		file := c.ListFiles(first)[0]
		for _, location := range file.Locations[:copyCount] {
			c.GetBackend(location).FlipBit(file.Object, file.Offset+file.Size-1)
		}
	}
	flipBits(2)
	require.Error(t, c.Catalog.Compact(t.Context()))
	c.WaitForProblems("files_corrupt")
	flipBits(1)
	require.NoError(t, c.Catalog.Compact(t.Context()))
	c.WaitForProblems()

	// The scrub finds the same in a compacted file. Reads are blocked so that it cannot repair the first copy in between.
	readGate := make(chan struct{})
	for _, backend := range c.Backends {
		backend.SetHook(func(context.Context, objstoretest.Operation, string) error {
			<-readGate
			return nil
		})
	}
	flipBits(2)
	close(readGate)
	c.WaitForProblems("files_corrupt")
	stop()
	record, err := c.Metastore.GetRecord(t.Context(), "corrupt-objects")
	require.NoError(t, err)
	c.StartCatalog()
	c.WaitForProblems("files_corrupt")
	require.Equal(t, c.ListFiles(first)[0].Object, string(record.Value))
	flipBits(1)
	c.WaitForProblems()
}
