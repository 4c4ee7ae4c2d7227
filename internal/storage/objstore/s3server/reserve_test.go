package s3server

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/s3response"

	"github.com/zorvane/zorvane/internal/storage/objstore"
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
		pendingBytes               int64
		isRefused                  bool
	}{
		{"packs/1", 1000 + objectSize, diskSize, 0, false},
		{"packs/2", 999 + objectSize, diskSize, 0, true},
		{"packs/2", 1000 + objectSize, diskSize, 1, true},
		{"packs/3", maxReservedBytes + objectSize, 1 << 50, 0, false},
		{objstore.PayloadPrefix + "1", 1000 + objectSize, diskSize / payloadReserveFactor, 0, false},
		{objstore.PayloadPrefix + "2", 999 + objectSize, diskSize / payloadReserveFactor, 0, true},
		{"packs/4", 0, 0, 0, false},
		{objstore.BackupPrefix + "log", objectSize, diskSize, 0, false},
	} {
		storage := reservingStorage{Backend: disk, readDiskSpace: func() (int64, int64, error) { return c.availableBytes, c.totalBytes, nil }}
		storage.pendingBytes.Store(c.pendingBytes)
		_, err := storage.PutObject(t.Context(), s3response.PutObjectInput{
			Bucket: &config.Bucket, Key: &c.name, ContentLength: new(int64(objectSize)), Body: bytes.NewReader(make([]byte, objectSize)),
		})
		require.Equal(t, c.pendingBytes, storage.pendingBytes.Load())
		if c.isRefused {
			require.ErrorContains(t, err, "1000 are reserved for backups", c.name)
		} else {
			require.NoError(t, err, c.name)
		}
	}
}
