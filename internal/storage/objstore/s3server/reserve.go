package s3server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// The reserve is the file system's size divided by reserveDivisor, and at most maxReservedBytes.
const (
	reserveDivisor   = 50
	maxReservedBytes = 1 << 30
	// payloadReserveFactor leaves space for the packs without which no payload can be deleted.
	payloadReserveFactor = 8
	// reclaimReserveFactor gives the further reserve, also of at most maxReservedBytes, that only repairs and uploads with
	// [objstore.ReclaimMetadataKey] may use. Compaction stores its outputs before its inputs are deleted.
	reclaimReserveFactor = 4
	// maxWriterPackSize is about the size of the largest pack of a writer.
	maxWriterPackSize = 64 << 20
)

// reservingStorage keeps the last free bytes for objects under [objstore.BackupPrefix]. The deletion of a pack waits for an
// upload to the metastore's change log, so a disk that packs had filled would never be freed. A new process
// uploads a probe before that.
type reservingStorage struct {
	backend.Backend
	readDiskSpace func() (availableBytes, totalBytes int64, err error)
	// pendingBytes is the size of the uploads in progress, which the disk's free space may not reflect yet.
	pendingBytes atomic.Int64

	mutex sync.Mutex // guards largestPackSize
	// largestPackSize is the maximum of the packs that were admitted outside the reserve for compaction.
	largestPackSize int64
}

func (s *reservingStorage) PutObject(ctx context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	if name := aws.ToString(input.Key); !strings.HasPrefix(name, objstore.BackupPrefix) && !strings.HasPrefix(name, objstore.ProbePrefix) {
		size := aws.ToInt64(input.ContentLength)
		requiredBytes := s.pendingBytes.Add(size)
		releaseBytes := sync.OnceFunc(func() { s.pendingBytes.Add(-size) })
		defer releaseBytes()
		availableBytes, totalBytes, err := s.readDiskSpace()
		reservedBytes := computeBackupReserve(totalBytes)
		_, isRepair := input.Metadata[objstore.RepairMetadataKey]
		_, isReclaim := input.Metadata[objstore.ReclaimMetadataKey]
		if !isRepair && strings.HasPrefix(name, objstore.PayloadPrefix) {
			reservedBytes *= payloadReserveFactor
		} else if !isRepair && !isReclaim {
			reservedBytes = s.addReclaimReserve(reservedBytes, size, availableBytes-requiredBytes)
		}
		// A file system that reports no size has no reserve.
		if err == nil && totalBytes > 0 && requiredBytes > availableBytes-reservedBytes {
			// A client that is still sending gets a connection reset instead of the reply, which the controller needs to start reclaiming.
			if releaseBytes(); input.Body != nil && !strings.HasPrefix(name, objstore.PayloadPrefix) {
				_, _ = io.Copy(io.Discard, input.Body) // The upload is refused either way.
			}
			return s3response.PutObjectOutput{}, newSpaceError(
				"The uploads in progress have %d bytes. The disk has %d free bytes, and %d are reserved for backups and compaction.", requiredBytes, availableBytes, reservedBytes)
		}
	}
	return s.Backend.PutObject(ctx, input)
}

func computeBackupReserve(totalBytes int64) int64 {
	return min(totalBytes/reserveDivisor, maxReservedBytes)
}

// isFull reports whether the space outside the reserves may be too small for a writer's pack.
func (s *reservingStorage) isFull() bool {
	availableBytes, totalBytes, err := s.readDiskSpace()
	return err == nil && totalBytes > 0 && availableBytes < s.addReclaimReserve(computeBackupReserve(totalBytes), maxWriterPackSize, 0)+maxWriterPackSize
}

// addReclaimReserve returns the whole reserve for a pack of size bytes, after whose upload remainingBytes are free. A pack is
// compacted whole, to under half of its size, so on a small disk the largest pack decides.
func (s *reservingStorage) addReclaimReserve(backupReservedBytes, size, remainingBytes int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	largestSize := max(s.largestPackSize, size)
	reservedBytes := backupReservedBytes + min(max(reclaimReserveFactor*backupReservedBytes, largestSize/2), maxReservedBytes)
	if remainingBytes >= reservedBytes {
		s.largestPackSize = largestSize
	}
	return reservedBytes
}

func newSpaceError(format string, arguments ...any) error {
	return s3err.APIError{Code: "InsufficientStorage", HTTPStatusCode: http.StatusInsufficientStorage, Description: fmt.Sprintf(format, arguments...)}
}

// readDiskSpace measures the file system that holds the objects.
func (c Config) readDiskSpace() (availableBytes, totalBytes int64, err error) {
	var stats unix.Statfs_t
	err = unix.Statfs(c.Directory, &stats)
	blockSize := uint64(stats.Bsize)
	return int64(stats.Bavail * blockSize), int64(stats.Blocks * blockSize), err
}
