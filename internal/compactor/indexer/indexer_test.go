package indexer

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// prepareBuild returns an indexer whose reads take readLatency, and a build of fileCount copies of a file with eventCount log events.
func prepareBuild(t testing.TB, fileCount, eventCount int, readLatency time.Duration) (*Indexer, *compactorclient.IndexBuild) {
	const eventsPerBody = 5000
	generator, inputs := workload.NewGenerator(workload.Config{Seed: 1, EventsPerSecond: 100}), []segment.Input(nil)
	for range eventCount / eventsPerBody {
		input, err := directload.EncodeBody(new(segment.Writer), generator.AppendEvents(nil, tenant.Logs, eventsPerBody))
		require.NoError(t, err)
		inputs = append(inputs, input)
	}
	data, info, err := directload.MergeInputs(t.Context(), inputs)
	require.NoError(t, err)
	require.Greater(t, info.Size, int64(maxSmallFileSize))
	store, backends := objstoretest.NewStore(1)
	locations, err := store.Put(t.Context(), "file", data)
	require.NoError(t, err)
	backends[0].SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.Get {
			time.Sleep(readLatency)
		}
		return nil
	})
	file := catalogclient.File{Object: "file", Locations: locations, Size: info.Size, FooterSize: info.FooterSize}
	acquireCore := func(context.Context, string, float64) (func(), error) { return func() {}, nil }
	return New(store, acquireCore, slog.New(slog.DiscardHandler)), &compactorclient.IndexBuild{Files: slices.Repeat([]catalogclient.File{file}, fileCount)}
}

func TestBuildReadsTheNextFilesAhead(t *testing.T) {
	const fileCount, readLatency = 8, 40 * time.Millisecond
	// Two collections empty the pools of zstd decoders, whose channels belong to the bubble.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		x, build := prepareBuild(t, fileCount, 55_000, readLatency)
		start := time.Now()
		header, err := x.BuildIndex(t.Context(), build)
		require.NoError(t, err)
		require.Len(t, header.Files, fileCount)
		require.Empty(t, header.UnreadFiles)
		// The footers take one round trip. Those that arrive after the first one miss the first round of row groups.
		require.LessOrEqual(t, int(time.Since(start)/readLatency), 3)
	})
}

// BenchmarkBuild indexes files of 5 MB. A read takes 25 ms, and as long again for a row group's transfer.
func BenchmarkBuild(b *testing.B) {
	x, build := prepareBuild(b, 64, 230_000, 50*time.Millisecond)
	for b.Loop() {
		_, err := x.BuildIndex(b.Context(), build)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N*len(build.Files))/b.Elapsed().Seconds(), "files/s")
}
