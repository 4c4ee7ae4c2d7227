package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/tenant"
)

var placementWorkers = []string{"a", "b", "c"}

// listCollidingFiles returns count files of size bytes that all hash to the first of placementWorkers.
func listCollidingFiles(count int, size int64) (files []catalogclient.File) {
	for index := 0; len(files) < count; index++ {
		if file := (catalogclient.File{Object: fmt.Sprint(index), Size: size}); hashFile(&file, placementWorkers) == 0 {
			files = append(files, file)
		}
	}
	return files
}

// assignFiles returns the name of the worker to which a query of files sends each.
func assignFiles(placements placementCache, files []catalogclient.File, workerNames []string) (assigned []string) {
	s := newSchedule(slices.Clone(files), plan.Unordered, workerNames, maxTasksPerWorker, 1<<40)
	s.placedFiles = placements.placeFiles(&tenant.Tenant{ID: "acme", Limits: tenant.Limits{Weight: 1}}, files, workerNames)
	for index := range files {
		assigned = append(assigned, workerNames[s.assignWorker(&files[index])])
	}
	return assigned
}

func TestLargeFilesAreBalancedAndKeepTheirWorkers(t *testing.T) {
	placements, files := newPlacementCache(), listCollidingFiles(9, 32<<20)
	require.Equal(t, []string{"a", "b", "c", "a"}, assignFiles(placements, files[:4], placementWorkers))
	expected := []string{"a", "b", "c", "a", "b", "c", "a", "b", "c"}
	require.Equal(t, expected, assignFiles(placements, files, placementWorkers), "new files fill the least loaded workers")
	for index := range files {
		require.Equal(t, expected[index:index+1], assignFiles(placements, files[index:index+1], placementWorkers), "a narrower time range")
	}
	require.Equal(t, expected, assignFiles(placements, files, []string{"c", "a", "b"}), "another order of the workers")
}

func TestPlacementFollowsChangesOfTheShard(t *testing.T) {
	placements, files := newPlacementCache(), listCollidingFiles(30, 32<<20)
	original := assignFiles(placements, files, placementWorkers)
	for index, name := range assignFiles(placements, files, []string{"a", "b"}) {
		if original[index] != "c" {
			require.Equal(t, original[index], name, "only the files of the failed worker move")
		}
	}
	require.Equal(t, original, assignFiles(placements, files, placementWorkers), "the failed worker has returned")
	grown := assignFiles(placements, files, []string{"a", "b", "c", "d"})
	require.Contains(t, grown, "d")
	for index, name := range grown {
		require.Contains(t, []string{original[index], "d"}, name)
	}
}

func TestSmallOrNumerousFilesAreHashed(t *testing.T) {
	for _, files := range [][]catalogclient.File{
		listCollidingFiles(9, minPlacedFileBytes-1),
		listCollidingFiles(maxPlacedFilesPerWorker*len(placementWorkers), minPlacedFileBytes),
	} {
		placements := newPlacementCache()
		require.Equal(t, slices.Repeat([]string{"a"}, len(files)), assignFiles(placements, files, placementWorkers))
		require.Zero(t, placements.placements.Size())
	}
}
