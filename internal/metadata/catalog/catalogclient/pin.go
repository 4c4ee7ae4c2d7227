package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// pinRenewalInterval is the longest time for which a pin that was sent stands for later ones.
const pinRenewalInterval = 15 * time.Second

// PinProcedure is the procedure behind [Client.PinCommits].
var PinProcedure = rpc.Procedure[Pin, struct{}]("catalog/PinCommits")

// Pin keeps the files that writers committed to Stream after AfterSnapshot listed and stored. It lasts at least 90 seconds,
// and does not cover commits that are over an hour old.
type Pin struct {
	Stream        packmeta.Stream
	AfterSnapshot int64
}

// sentPins holds each stream's oldest AfterSnapshot that was sent since startTime.
type sentPins struct {
	mutex     sync.Mutex // guards the fields below
	startTime time.Time
	snapshots map[packmeta.Stream]int64
}

// addPin reports whether pin must be sent.
func (s *sentPins) addPin(pin Pin) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.startTime) > pinRenewalInterval {
		s.startTime, s.snapshots = time.Now(), map[packmeta.Stream]int64{}
	}
	if sent, exists := s.snapshots[pin.Stream]; exists && sent <= pin.AfterSnapshot {
		return false
	}
	s.snapshots[pin.Stream] = pin.AfterSnapshot
	return true
}

// PinCommits sends pin to every catalog, since any of them may serve the next listing or collect garbage. It does not wait:
// a catalog that misses a pin reports an incomplete listing, never a wrong one.
func (c *Client) PinCommits(ctx context.Context, pin Pin) {
	if !c.sentPins.addPin(pin) {
		return
	}
	for _, catalog := range c.getView().ListNodes(Role) {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinRenewalInterval)
			defer cancel()
			_, _ = PinProcedure.Call(ctx, c.rpc, catalog.URL, &pin)
		}()
	}
}
