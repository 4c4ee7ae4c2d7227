package segment_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

func TestListFilesFindsEachSegmentOfAnObject(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.parquet")
	require.NoError(t, err)
	files := [][]byte{writeEvents(t, []batch.Event{{Time: 1, Fields: map[string]any{"message": "PAR1PAR1"}}}).data}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		files = append(files, data, files[0])
	}
	var expected []segment.Info
	for _, data := range files {
		info, err := segment.Verify(data)
		require.NoError(t, err)
		info.Checksum = 0
		expected = append(expected, info)
	}
	object := bytes.Join(files, nil)
	actual, err := segment.ListFiles(bytes.NewReader(object), int64(len(object)))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, size := range []int{3, len(object) - 1} {
		_, err = segment.ListFiles(bytes.NewReader(object), int64(size))
		require.ErrorIs(t, err, segment.ErrCorrupt)
	}
}
