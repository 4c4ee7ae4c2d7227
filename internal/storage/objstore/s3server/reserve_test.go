package s3server

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/s3response"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestEachKindOfUploadLeavesItsReservedSpace(t *testing.T) {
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
		name, metadataKey          string
		availableBytes, totalBytes int64
		pendingBytes               int64
		// reservedBytes is in the expected error. It is 0 if the upload is accepted.
		reservedBytes int64
	}{
		{"packs/1", objstore.ReclaimMetadataKey, 1000 + objectSize, diskSize, 0, 0},
		{"packs/2", objstore.ReclaimMetadataKey, 999 + objectSize, diskSize, 0, 1000},
		{"packs/2", objstore.ReclaimMetadataKey, 1000 + objectSize, diskSize, 1, 1000},
		{"packs/3", objstore.ReclaimMetadataKey, maxReservedBytes + objectSize, 1 << 50, 0, 0},
		{"packs/4", objstore.RepairMetadataKey, 1000 + objectSize, diskSize, 0, 0},
		{"packs/5", objstore.RepairMetadataKey, 999 + objectSize, diskSize, 0, 1000},
		{"packs/6", "", 5000 + objectSize, diskSize, 0, 0},
		{"packs/7", "", 4999 + objectSize, diskSize, 0, 5000},
		{"packs/8", "", 2*maxReservedBytes + objectSize, 1 << 50, 0, 0},
		{objstore.PayloadPrefix + "1", "", 1000 + objectSize, diskSize / payloadReserveFactor, 0, 0},
		{objstore.PayloadPrefix + "2", "", 999 + objectSize, diskSize / payloadReserveFactor, 0, 1000},
		{"packs/9", "", 0, 0, 0, 0},
		{objstore.BackupPrefix + "log", "", objectSize, diskSize, 0, 0},
	} {
		storage := reservingStorage{Backend: disk, readDiskSpace: func() (int64, int64, error) { return c.availableBytes, c.totalBytes, nil }}
		storage.pendingBytes.Store(c.pendingBytes)
		metadata, body := map[string]string{}, bytes.NewReader(make([]byte, objectSize))
		if c.metadataKey != "" {
			metadata[c.metadataKey] = "true"
		}
		_, err := storage.PutObject(t.Context(), s3response.PutObjectInput{
			Metadata: metadata,
			Bucket:   &config.Bucket, Key: &c.name, ContentLength: new(int64(objectSize)), Body: body,
		})
		require.Equal(t, c.pendingBytes, storage.pendingBytes.Load())
		if c.reservedBytes > 0 {
			require.ErrorContains(t, err, fmt.Sprintf(" %d are reserved for backups", c.reservedBytes), c.name)
			require.Equal(t, strings.HasPrefix(c.name, "packs/"), body.Len() == 0, "a refused pack is read to its end")
		} else {
			require.NoError(t, err, c.name)
		}
	}
}

func TestReserveHoldsTheOutputOfTheLargestAdmittedPack(t *testing.T) {
	var storage reservingStorage
	require.EqualValues(t, 10+500, storage.addReclaimReserve(10, 1000, 509))
	require.EqualValues(t, 10+40, storage.addReclaimReserve(10, 1, 509), "a refused pack needs no reserve")
	require.EqualValues(t, 10+500, storage.addReclaimReserve(10, 1000, 510))
	require.EqualValues(t, 10+500, storage.addReclaimReserve(10, 1, 510))
}

func TestStoreIsFullBeforeItRefusesTheLargestWriterPack(t *testing.T) {
	for _, totalBytes := range []int64{40 << 20, 100 << 20, 128 << 20, 200 << 20, 1 << 30, 100 << 30} {
		for availableBytes := int64(0); availableBytes <= totalBytes; availableBytes += totalBytes / 100 {
			storage := reservingStorage{readDiskSpace: func() (int64, int64, error) { return availableBytes, totalBytes, nil }}
			isFull := storage.isFull()
			require.Zero(t, storage.largestPackSize)
			reservedBytes := storage.addReclaimReserve(computeBackupReserve(totalBytes), maxWriterPackSize, 0)
			require.Equal(t, maxWriterPackSize > availableBytes-reservedBytes, isFull, "%d of %d bytes are free", availableBytes, totalBytes)
		}
	}
}
