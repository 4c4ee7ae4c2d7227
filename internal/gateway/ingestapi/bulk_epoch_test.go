package ingestapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadsStopWhileThePayloadEpochDoesNotAdvance(t *testing.T) {
	var limiter payloadEpochLimiter
	now := time.Hour
	// sendRequests sends one request a second for duration.
	sendRequests := func(payloadEpoch uint64, duration time.Duration) (uploadCount int) {
		for end := now + duration; now < end; now += time.Second {
			if limiter.canUpload(payloadEpoch, now) {
				limiter.recordUpload(payloadEpoch, now)
				uploadCount++
			}
		}
		return uploadCount
	}
	for payloadEpoch := range uint64(10) {
		require.Equal(t, 30, sendRequests(1+payloadEpoch, 30*time.Second))
	}
	require.Equal(t, 120, sendRequests(20, 3*time.Minute))
	require.Equal(t, 30, sendRequests(20, time.Hour))
	require.Equal(t, 30, sendRequests(21, 30*time.Second))
}
