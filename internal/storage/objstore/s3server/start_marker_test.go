package s3server

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreIsNotReadyAfterAnUploadHasCreatedItsBucketAgain(t *testing.T) {
	directory := t.TempDir()
	marker, err := createStartMarker(directory)
	require.NoError(t, err)
	require.NoError(t, os.Remove(marker.path))
	require.NoError(t, marker.checkReady())

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.ErrorContains(t, marker.checkReady(), "was replaced")
}
