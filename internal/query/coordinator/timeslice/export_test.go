package timeslice

import "testing"

// ScaleKeptRows makes tables of rowCount rows take the paths of large ones. REQUIRES: t is not parallel.
func ScaleKeptRows(t *testing.T, rowCount int64) {
	divisionRowCount, batchRowCount, unsplitBytes, spilledBytes := minDivisionRowCount, maxBatchRowCount, maxUnsplitBytes, minSpilledBytes
	minDivisionRowCount, maxBatchRowCount, maxUnsplitBytes, minSpilledBytes = rowCount, float64(rowCount), rowCount, min(rowCount, minSpilledBytes)
	t.Cleanup(func() {
		minDivisionRowCount, maxBatchRowCount, maxUnsplitBytes, minSpilledBytes = divisionRowCount, batchRowCount, unsplitBytes, spilledBytes
	})
}

// WidenKeptLeaves gives small leaves the cells of large ones. REQUIRES: t is not parallel.
func WidenKeptLeaves(t *testing.T) {
	previous := maxKeptLeafCount
	maxKeptLeafCount = minKeptLeafCount
	t.Cleanup(func() { maxKeptLeafCount = previous })
}

// SetFirstStepRowCount lets small tables need fills of several steps. REQUIRES: t is not parallel.
func SetFirstStepRowCount(t *testing.T, rowCount int64) {
	previous := firstStepRowCount
	firstStepRowCount = rowCount
	t.Cleanup(func() { firstStepRowCount = previous })
}
