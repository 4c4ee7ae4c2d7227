package tokenindex

const (
	// ReadsPerProbe is the mean number of reads with which a lookup excludes a large file without an index: its footer, a stripe of its
	// filters, and the columns of the row groups that those allow by chance.
	ReadsPerProbe = 4
	// maxSingleReadSize is the size up to which a query reads a file whole.
	maxSingleReadSize = 1 << 20
	// MinProbeReads is the sum of CountProbeReads from which files are worth an index. A worker makes fewer in about three round trips,
	// as many as a cold search of an index takes.
	MinProbeReads = 128 * ReadsPerProbe
)

// CountProbeReads returns about the reads with which a lookup excludes a file of fileSize bytes without an index.
func CountProbeReads(fileSize int64) int {
	if fileSize <= maxSingleReadSize {
		return 1
	}
	return ReadsPerProbe
}
