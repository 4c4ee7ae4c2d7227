package s3server

import (
	"context"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3response"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

func (s splitStorage) PutObject(ctx context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	if input.Body != nil {
		// The key refers to a buffer that the next request reuses.
		upload := &scheduledUpload{source: input.Body, job: s.writes.NewJob(strings.Clone(aws.ToString(input.Key)), 1)}
		defer upload.releaseSlot()
		input.Body = middlewares.NewChecksumReader(input.Body, upload) // It keeps a trailing checksum visible to the backend.
	}
	return s.Backend.PutObject(ctx, input)
}

// scheduledUpload holds a slot of job from a Read that fills its buffer until the next Read, which is while the backend writes
// that buffer. The last part of an object needs none, so small objects never wait.
type scheduledUpload struct {
	source io.Reader
	job    *fairqueue.Job
	slot   *fairqueue.Slot
}

func (u *scheduledUpload) Read(buffer []byte) (int, error) {
	u.releaseSlot()
	count, err := u.source.Read(buffer)
	if count == len(buffer) && err == nil {
		u.slot = new(acquireSlot(u.job))
	}
	return count, err
}

func (u *scheduledUpload) releaseSlot() {
	if u.slot != nil {
		u.slot.ReleaseCost(1)
		u.slot = nil
	}
}
