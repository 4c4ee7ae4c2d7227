package s3server

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/s3response"

	"github.com/zorvane/zorvane/internal/objstore"
)

func TestOnlyBackupsUseTheReservedSpace(t *testing.T) {
	config := Config{Directory: t.TempDir(), Bucket: "bucket", Keys: testKeys}
	availableBytes, totalBytes, err := config.readDiskSpace()
	require.NoError(t, err)
	require.Positive(t, availableBytes)
	require.GreaterOrEqual(t, totalBytes, availableBytes)

	disk, err := openStorage(config, writeBufferSize, true)
	require.NoError(t, err)
	defer disk.Shutdown()
	const objectSize, diskSize = 100, 1000 * reserveDivisor
	for _, c := range []struct {
		name                       string
		availableBytes, totalBytes int64
		isRefused                  bool
	}{
		{"packs/1", 1000 + objectSize, diskSize, false},
		{"packs/2", 999 + objectSize, diskSize, true},
		{"packs/3", maxReservedBytes + objectSize, 1 << 50, false},
		{"packs/4", 0, 0, false},
		{objstore.BackupPrefix + "log", objectSize, diskSize, false},
	} {
		storage := reservingStorage{Backend: disk, readDiskSpace: func() (int64, int64, error) { return c.availableBytes, c.totalBytes, nil }}
		_, err := storage.PutObject(t.Context(), s3response.PutObjectInput{
			Bucket: &config.Bucket, Key: &c.name, ContentLength: new(int64(objectSize)), Body: bytes.NewReader(make([]byte, objectSize)),
		})
		if c.isRefused {
			require.ErrorContains(t, err, "1000 are reserved for backups", c.name)
		} else {
			require.NoError(t, err, c.name)
		}
	}
}
