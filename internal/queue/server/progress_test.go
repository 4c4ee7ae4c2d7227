package server

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowConnectionReportsProgressAndDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, readBytes = 32, 16 << 10
		sender, receiver := net.Pipe()
		result := make(chan error, 1)
		go func() {
			result <- writeWithTimeout(sender, make([]byte, readCount*readBytes))
			_ = sender.Close()
		}()
		reportCount := 0
		reader := progressReader{source: receiver, reportProgress: func() { reportCount++ }}
		for range readCount {
			time.Sleep(time.Second)
			_, err := reader.Read(make([]byte, readBytes))
			require.NoError(t, err)
		}
		require.NoError(t, <-result)
		require.Equal(t, readCount, reportCount)
	})
}
