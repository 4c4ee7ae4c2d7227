package s3server

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/s3response"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestPayloadsLeaveTheFreeSpaceToPacks(t *testing.T) {
	const objectSize, availableBytes = 100, 150 * payloadSpaceDivisor
	config := Config{Directory: t.TempDir(), Bucket: "bucket", Keys: testKeys}
	disk, err := openStorage(config, writeBufferSize, true)
	require.NoError(t, err)
	defer disk.Shutdown()
	var limiter *payloadLimiter
	restartLimiter := func() {
		limiter, err = newPayloadLimiter(disk, filepath.Join(config.Directory, config.Bucket), func() (int64, int64, error) { return availableBytes, availableBytes, nil })
		require.NoError(t, err)
	}
	putObject := func(name string) error {
		_, err := limiter.PutObject(t.Context(), s3response.PutObjectInput{
			Bucket: &config.Bucket, Key: &name, ContentLength: new(int64(objectSize)), Body: bytes.NewReader(make([]byte, objectSize)),
		})
		return err
	}

	restartLimiter()
	for _, id := range []string{"1", "1", "2"} { // A retry takes no more space.
		require.NoError(t, putObject(objstore.PayloadPrefix+id))
	}
	require.ErrorContains(t, putObject(objstore.PayloadPrefix+"3"), "Payloads take 200 bytes")
	require.NoError(t, putObject("packs/1"))

	restartLimiter()
	require.ErrorContains(t, putObject(objstore.PayloadPrefix+"3"), "Payloads take 200 bytes")
	_, err = limiter.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &config.Bucket, Key: new(objstore.PayloadPrefix + "1")})
	require.NoError(t, err)
	require.NoError(t, putObject(objstore.PayloadPrefix+"3"))
}
