//go:build !amd64

package parquet

func sumDeltas(values []int64, source []byte, width uint, previous, minDelta int64) int64 {
	return sumDeltasPortably(values, source, width, previous, minDelta)
}
