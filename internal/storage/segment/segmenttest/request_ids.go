package segmenttest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/segment"
)

// HasRequestID reports whether a lookup finds the ID of query in file, a whole segment that info describes.
func HasRequestID(t testing.TB, file []byte, info segment.Info, query segment.RequestQuery) bool {
	if minTime, maxTime := query.GetTimeRange(); info.MaxTime < minTime || info.MinTime > maxTime {
		return false
	}
	footer, err := segment.ParseFooter(file, int64(len(file)))
	require.NoError(t, err)
	for _, block := range footer.AppendRequestBlocks(nil, &query) {
		list, err := block.Decode(block.Range.Slice(file))
		require.NoError(t, err)
		if list.Contains(&query) {
			return true
		}
	}
	return false
}
