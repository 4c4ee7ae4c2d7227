package queueclient

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestUrgentAppendShortensTheWriteInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, peer := net.Pipe()
		c, reader, done := newConnection(socket, func() {}), wire.NewReader(peer), make(chan struct{})
		go c.writeRequests(done)
		measureWriteDelay := func(maxWait time.Duration) time.Duration {
			start := time.Now()
			_, err := c.sendRequest(&wire.Request{Operation: wire.OperationAppend, MaxWait: maxWait}, windowCredit{})
			require.NoError(t, err)
			_, err = reader.ReadFrame()
			require.NoError(t, err)
			return time.Since(start)
		}
		require.Zero(t, measureWriteDelay(0))
		require.Equal(t, writeInterval, measureWriteDelay(urgentLinger))
		require.Equal(t, urgentWriteInterval, measureWriteDelay(0))
		require.Equal(t, writeInterval, measureWriteDelay(0))
		close(done)
		time.Sleep(writeInterval)
	})
}
