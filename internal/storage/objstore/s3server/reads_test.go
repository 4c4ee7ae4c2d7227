package s3server

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

// slowSource blocks its first Read until isReady is closed.
type slowSource struct {
	io.Reader
	isReady chan struct{}
}

func (s slowSource) Read(buffer []byte) (int, error) {
	<-s.isReady
	return s.Reader.Read(buffer)
}

func TestBodyHoldsItsSlotForTheDiskButNotForTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, data := fairqueue.NewScheduler(1), generateBytes(1, 100_000)
		source := slowSource{Reader: bytes.NewReader(data), isReady: make(chan struct{})}
		stalledClient, connection := io.Pipe()
		go func() {
			_, err := (&scheduledBody{ReadCloser: io.NopCloser(source), job: scheduler.NewJob("first", 1)}).WriteTo(connection)
			connection.CloseWithError(err)
		}()
		synctest.Wait()
		var second bytes.Buffer
		go func() {
			_, _ = (&scheduledBody{ReadCloser: io.NopCloser(bytes.NewReader(data)), job: scheduler.NewJob("second", 1)}).WriteTo(&second)
		}()
		synctest.Wait()
		require.Zero(t, second.Len())

		close(source.isReady)
		synctest.Wait()
		require.Equal(t, data, second.Bytes())
		first, err := io.ReadAll(stalledClient)
		require.NoError(t, err)
		require.Equal(t, data, first)
	})
}
