package directhttp

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// Java 17 never reports a reply whose stream is reset while it still sends the body.
func TestHTTP2ResetFollowsTheLastDataOfARefusedBody(t *testing.T) {
	t.Parallel()
	server := startServer(t, newHTTPServer(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	c := connectFrameClient(t, server.address)
	for id := uint32(1); ; id += 2 {
		start := time.Now()
		c.openStream(id)
		require.True(t, waitForFrame[*http2.MetaHeadersFrame](c).StreamEnded())
		time.Sleep(resetDelay / 4)
		sendTime := time.Now()
		require.NoError(t, c.WriteData(id, false, []byte("late")))
		require.NoError(t, c.WritePing(false, [8]byte{}))
		isInTime, isReset, isAcknowledged := false, false, false
		for !isReset || !isAcknowledged {
			frame, err := c.ReadFrame()
			require.NoError(t, err)
			switch frame.(type) {
			case *http2.PingFrame:
				isAcknowledged, isInTime = true, time.Since(start) < resetDelay*3/4
			case *http2.RSTStreamFrame:
				isReset = true
			}
		}
		if isInTime { // On a busy machine, the data may have arrived after the first delay.
			require.GreaterOrEqual(t, time.Since(sendTime), resetDelay)
			return
		}
	}
}
