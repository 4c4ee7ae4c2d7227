package catalogclient

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadFiles(f *testing.F) {
	const fileCount = 3
	encoder := NewListEncoder(nil)
	defer encoder.Release()
	for _, locations := range [][]string{nil, {"store-0", "store-1"}} {
		files := encoder.ReserveFiles(fileCount)
		for index := range int64(fileCount) {
			files[index] = File{
				Object: "packs/1", Locations: locations, Offset: 1000 * index, Size: 1000, FooterSize: 100, RowCount: 10,
				MinTime: index, MaxTime: index + 5, Checksum: 7, Revision: 2, OldestRevision: 1, NewestRevision: 2,
			}
		}
		frame := bytes.Clone(encoder.EncodeFiles())
		require.NoError(f, readFiles(bytes.NewReader(frame), make([]File, fileCount)))
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		input := bytes.NewReader(frames)
		if readFiles(input, make([]File, fileCount)) == nil {
			truncated := frames[:len(frames)-input.Len()-1]
			require.Error(t, readFiles(bytes.NewReader(truncated), make([]File, fileCount)))
		}
	})
}
