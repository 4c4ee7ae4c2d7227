package s3server

import (
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

func TestUploadHoldsItsSlotForTheDiskButNotForTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeTime, partCount = time.Millisecond, 4
		scheduler := fairqueue.NewScheduler(1)
		storeObject := func(key string, source io.Reader) {
			upload := &scheduledUpload{source: source, job: scheduler.NewJob(key, 1)}
			defer upload.releaseSlot()
			for _, err := upload.Read(make([]byte, 1)); err == nil; _, err = upload.Read(make([]byte, 1)) {
				time.Sleep(writeTime)
			}
		}
		stalledSource, stalledClient := io.Pipe()
		go storeObject("stalled", stalledSource)
		_, err := stalledClient.Write([]byte{0})
		require.NoError(t, err)
		time.Sleep(2 * writeTime)

		start := time.Now()
		var uploads sync.WaitGroup
		for _, key := range []string{"a", "b"} {
			uploads.Go(func() { storeObject(key, strings.NewReader(strings.Repeat("x", partCount))) })
		}
		uploads.Wait()
		assert.Equal(t, 2*partCount*writeTime, time.Since(start))
		require.NoError(t, stalledClient.Close())
	})
}
