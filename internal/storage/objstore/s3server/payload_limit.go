package s3server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const payloadSpaceDivisor = 50

// payloadLimiter refuses payloads while those stored exceed the disk's free space divided by payloadSpaceDivisor. The payloads
// of a backlog are deleted only after all of it is committed, so the disk must hold them beside all of its packs.
// A repair is exempt, because its payload is already acknowledged.
type payloadLimiter struct {
	backend.Backend
	readDiskSpace func() (availableBytes, totalBytes int64, err error)
	// storedBytes is the sum of sizesByName.
	storedBytes atomic.Int64

	mutex       sync.Mutex // guards sizesByName
	sizesByName map[string]int64
}

func newPayloadLimiter(storage backend.Backend, bucketDirectory string, readDiskSpace func() (int64, int64, error)) (*payloadLimiter, error) {
	l := &payloadLimiter{Backend: storage, readDiskSpace: readDiskSpace, sizesByName: map[string]int64{}}
	entries, err := os.ReadDir(filepath.Join(bucketDirectory, objstore.PayloadPrefix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		l.setSize(objstore.PayloadPrefix+entry.Name(), info.Size())
	}
	return l, nil
}

// setSize records the size of a payload, which is 0 after its deletion. It is idempotent, since clients retry and hedge.
func (l *payloadLimiter) setSize(name string, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.storedBytes.Add(size - l.sizesByName[name])
	if l.sizesByName[name] = size; size == 0 {
		delete(l.sizesByName, name)
	}
}

func (l *payloadLimiter) PutObject(ctx context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	name := aws.ToString(input.Key)
	_, isRepair := input.Metadata[objstore.RepairMetadataKey]
	delete(input.Metadata, objstore.RepairMetadataKey)
	if !strings.HasPrefix(name, objstore.PayloadPrefix) {
		return l.Backend.PutObject(ctx, input)
	}
	availableBytes, totalBytes, err := l.readDiskSpace()
	if storedBytes := l.storedBytes.Load(); !isRepair && err == nil && totalBytes > 0 && storedBytes > availableBytes/payloadSpaceDivisor {
		return s3response.PutObjectOutput{}, newSpaceError(
			"Payloads take %d bytes. The limit is 1/%d of the disk's %d free bytes.", storedBytes, payloadSpaceDivisor, availableBytes)
	}
	output, err := l.Backend.PutObject(ctx, input)
	if err == nil {
		l.setSize(strings.Clone(name), aws.ToInt64(input.ContentLength)) // The server reuses the memory of a request's strings.
	}
	return output, err
}

func (l *payloadLimiter) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	output, err := l.Backend.DeleteObject(ctx, input)
	if err == nil {
		l.setSize(aws.ToString(input.Key), 0)
	}
	return output, err
}
