package indexing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

const absentLookup = "SELECT * FROM logs WHERE search('4bf92f3577b34da6a3ce929d0e0e4736')"

var statementFormats = []string{
	"SELECT * FROM logs WHERE %s",
	"SELECT count(*), sum(sequence) FROM logs WHERE %s",
	"SELECT sequence FROM logs WHERE %s ORDER BY _time DESC LIMIT 3",
	"SELECT sequence FROM logs WHERE (%s) AND _time >= '1970-01-01T00:01:00Z' ORDER BY _time LIMIT 3",
}

func TestEveryFormOfIDHasTheSameAnswerWithAnIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, largeFileCount)
	f.manager.Load().maxBuildSize = defaultMaxBuildSize
	f.runSweep()
	fileCounts, _ := f.listCoveredFiles()
	require.Equal(t, []int{16, 16, 16, 256, 256}, fileCounts, "small files need no first merge")
	selectiveCount, predicates := 0, f.predicates[:250]
	for index, predicate := range predicates {
		if f.requireEqualAnswers(fmt.Sprintf(statementFormats[index%len(statementFormats)], predicate), false).Stats.FilesScanned < 3*fanIn {
			selectiveCount++
		}
	}
	require.Greater(t, selectiveCount, len(predicates)*2/3)
}

func TestAnswersAreEqualThroughCompactionExpiryAndLostObjects(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		f := newFixture(t, seed, largeFileCount)
		f.runSweep()
		for range 40 {
			objects := f.listObjects(tokenindex.ObjectPrefix)
			object, backends := objects[f.random.IntN(len(objects))], f.Backends[f.random.IntN(2):]
			switch count := 1 + f.random.IntN(2*fanIn); f.random.IntN(8) {
			case 0:
				f.expireFiles(count)
				f.addFiles(count)
			case 1:
				f.addFile(f.expireFiles(count))
				f.addFiles(count)
			case 2:
				for _, backend := range backends {
					require.NoError(t, backend.Delete(t.Context(), object))
				}
			case 3, 4:
				for _, backend := range backends {
					backend.FlipBit(object, int64(count))
				}
			case 5:
				f.startTerm([]time.Duration{0, time.Hour}[count%2])
			default:
				f.runSweep()
			}
			for range 3 {
				predicate := f.predicates[f.random.IntN(len(f.predicates))]
				f.requireEqualAnswers(fmt.Sprintf(statementFormats[f.random.IntN(len(statementFormats))], predicate), f.random.IntN(2) == 0)
			}
		}
		// Each cold lookup reports one corrupt index.
		require.Eventually(t, func() bool {
			f.runUntilIdle()
			return f.requireEqualAnswers(absentLookup, true).Stats.FilesScanned < fanIn
		}, time.Minute, time.Millisecond)
	}
}

func TestIndexesAreMergedInLevelsAndALookupReadsEachOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, largeFileCount)
	f.runUntilIdle()
	fileCounts, _ := f.listCoveredFiles()
	require.Equal(t, []int{16, 16, 16, 256, 256}, fileCounts)
	require.Len(t, f.listObjects(tokenindex.PartPrefix), len(fileCounts))
	stats := f.requireEqualAnswers(absentLookup, true).Stats
	require.EqualValues(t, 5, stats.FilesScanned)
	require.EqualValues(t, len(f.Backends)+2*len(fileCounts)+5, stats.ObjectReads, "the listings, a header and a page of each index, and the other files")
	require.Contains(t, string(f.runQuery(indexedTenant, "EXPLAIN "+absentLookup, false).Result.Rows), "560 excluded by the token index")

	listingCount := f.Backends[0].CountListings(tokenindex.HeaderPrefix + tokenindex.FormatDirectory(indexedLogs.Tenant, indexedLogs.Table))
	f.requireEqualAnswers("SELECT * FROM logs WHERE search('completed') ORDER BY _time DESC LIMIT 3", true)
	require.Equal(t, listingCount, f.Backends[0].CountListings(tokenindex.HeaderPrefix+tokenindex.FormatDirectory(indexedLogs.Tenant, indexedLogs.Table)), "a common word needs no index")
	stats = f.requireEqualAnswers("SELECT * FROM logs WHERE search('OutOfMemoryError') ORDER BY _time DESC LIMIT 3", true).Stats
	require.EqualValues(t, leadingFileCountOfCoordinator, stats.FilesScanned)

	putCount := f.Backends[0].CountRequests(objstoretest.Put)
	f.startTerm(0)
	f.runUntilIdle()
	require.Equal(t, putCount, f.Backends[0].CountRequests(objstoretest.Put), "a new controller continues with the stored indexes")
}

// leadingFileCountOfCoordinator is the number of files that a query with a LIMIT scans before it reads an index.
const leadingFileCountOfCoordinator = 8

func TestSmallTableCostsNoIndexAndNoListing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3, tokenindex.MinProbeReads-1)
	f.runUntilIdle()
	require.Empty(t, f.listObjects(tokenindex.ObjectPrefix))
	prefix := tokenindex.HeaderPrefix + tokenindex.FormatDirectory(indexedLogs.Tenant, indexedLogs.Table)
	listingCount := f.Backends[0].CountListings(prefix)
	stats := f.runQuery(indexedTenant, absentLookup, true).Stats
	require.Equal(t, listingCount, f.Backends[0].CountListings(prefix))
	require.EqualValues(t, tokenindex.MinProbeReads-1, stats.FilesScanned)
	require.LessOrEqual(t, stats.ObjectReads, int64(tokenindex.MinProbeReads-1), "at most one read for each file")
}

func TestNothingIsStoredBeforeClusterVersion3OrWithoutTheFlag(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, largeFileCount)
	f.view.ClusterVersion = release.ClusterVersion3 - 1
	f.runSweep()
	f.view.ClusterVersion, f.manager.Load().AddsFiles = release.ClusterVersion3, false
	f.runSweep()
	require.Empty(t, f.listObjects(tokenindex.ObjectPrefix))
}

func TestIndexesLeaveWithExpiredFilesAndDeletedTenants(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5, largeFileCount)
	f.runUntilIdle()
	f.expireFiles(300)
	f.runUntilIdle()
	fileCounts, _ := f.listCoveredFiles()
	require.Equal(t, []int{16, 16, 16, 256}, fileCounts, "an index with some live files stays until it is old")
	f.startTerm(0)
	f.runUntilIdle()
	fileCounts, covered := f.listCoveredFiles()
	require.Equal(t, []int{16, 16, 16, 212}, fileCounts)
	for _, file := range f.GetFiles(indexedLogs)[:len(covered)] {
		require.Contains(t, covered, tokenindex.NewFileKey(file.Object, file.Offset))
	}
	require.Len(t, f.listObjects(tokenindex.PartPrefix), len(fileCounts))

	f.view.Tenants = f.view.Tenants[1:]
	f.expireFiles(len(f.events))
	objects := f.listObjects(tokenindex.ObjectPrefix)
	_, err := f.Store.Put(t.Context(), metaapi.OwnerPrefix+"other", []byte("other"))
	require.NoError(t, err)
	f.startTerm(time.Hour)
	f.runUntilIdle()
	require.Equal(t, objects, f.listObjects(tokenindex.ObjectPrefix), "the indexes may be another cluster's")
	require.NoError(t, f.Store.Delete(t.Context(), metaapi.OwnerPrefix+"other"))
	f.runUntilIdle()
	require.Empty(t, f.listObjects(tokenindex.ObjectPrefix))
}

func TestPartsOfFailedJobsAreDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 6, largeFileCount)
	f.failsJobs, f.manager.Load().Interval = true, time.Hour
	f.runSweep()
	require.NotEmpty(t, f.listObjects(tokenindex.PartPrefix))
	f.runSweep()
	require.Empty(t, f.listObjects(tokenindex.ObjectPrefix), "the stream waits before it tries again")
}

func TestCorruptFileMatchesEveryConditionAndCorruptInputIsBuiltAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7, largeFileCount)
	file := f.GetFiles(indexedLogs)[20]
	flipFooterBit := func() {
		for _, backend := range f.Backends {
			backend.FlipBit(file.Object, file.Offset+file.Size-file.FooterSize)
		}
	}
	flipFooterBit()
	f.runSweep()
	for _, index := range f.manager.Load().streams[indexedLogs].indexes {
		if index.MinTime <= file.MinTime { // These are inputs of the first merge.
			f.Backends[0].FlipBit(index.header.Parts[0].Name, 0)
			f.Backends[1].FlipBit(index.header.Parts[0].Name, 0)
		}
	}
	f.runUntilIdle()
	flipFooterBit()
	_, covered := f.listCoveredFiles()
	require.Len(t, covered, largeFileCount-5)
	require.EqualValues(t, 5+1, f.requireEqualAnswers(absentLookup, true).Stats.FilesScanned)
}

func TestUnreadableHeaderKeepsItsIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 8, largeFileCount)
	f.runUntilIdle()
	objects := f.listObjects(tokenindex.ObjectPrefix)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	f.SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Get && name == objects[0] {
			return errors.New("the request has timed out")
		}
		return nil
	})
	f.startTerm(time.Hour)
	manager := f.manager.Load()
	_, headers, err := manager.listObjects(ctx)
	require.NoError(t, err)
	require.Error(t, manager.readHeaders(ctx, headers))
	tasks, unused := manager.planStreams(t.Context(), f.GetView())
	require.Empty(t, tasks)
	require.Empty(t, unused)
	f.SetHook(nil)
	f.runUntilIdle()
	require.True(t, slices.Equal(objects, f.listObjects(tokenindex.ObjectPrefix)))
}
