// Package querycost holds the cost of a query worker's finished queries until the controller has stored it as usage.
package querycost

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// maxBatchCount bounds the memory of batches while the controller collects them, but cannot store them.
const maxBatchCount = 8

// CollectProcedure is [Accumulator.CollectCosts]. Query workers serve it.
var CollectProcedure = rpc.Procedure[packmeta.UsageCursor, Costs]("query/CollectCosts")

// Costs is the batches after a cursor.
type Costs struct {
	// Cursor identifies the last of them.
	Cursor packmeta.UsageCursor
	// Series is the argument of [usage.Totals.AddEncoded].
	Series []byte
}

// Accumulator is safe for concurrent use.
//
// Invariant: a batch never changes, and is kept until a caller presents a stored cursor that covers it. The controller stores a cursor
// in the swap that counts its batches, so each is counted once, whichever controller fails when.
type Accumulator struct {
	mutex sync.Mutex // guards the fields below
	open  usage.Totals
	// batches holds encoded series. The last one has the cursor last.
	batches [][]byte
	last    packmeta.UsageCursor
}

// NewAccumulator returns the accumulator of one process.
func NewAccumulator() *Accumulator {
	return &Accumulator{open: usage.Totals{}, last: packmeta.UsageCursor{ProcessID: rand.Uint64()}}
}

// AddCost adds counts to the current hour.
func (a *Accumulator) AddCost(key usage.Key, counts usage.Counts) {
	hour := usage.GetHour(clock.Now())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.open.GetCounts(key, hour).Add(counts)
}

// HasCosts reports whether some costs are not known to be stored.
func (a *Accumulator) HasCosts() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.open)+len(a.batches) > 0
}

// CollectCosts discards the batches up to stored, and returns the later ones.
func (a *Accumulator) CollectCosts(_ context.Context, stored *packmeta.UsageCursor) (*Costs, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if stored.ProcessID == a.last.ProcessID {
		keptCount := min(uint64(len(a.batches)), a.last.BatchNumber-stored.BatchNumber)
		a.batches = slices.Delete(a.batches, 0, len(a.batches)-int(keptCount))
	}
	if len(a.open) > 0 && len(a.batches) < maxBatchCount {
		a.batches, a.open = append(a.batches, a.open.Encode().Data), usage.Totals{}
		a.last.BatchNumber++
	}
	return &Costs{Cursor: a.last, Series: slices.Concat(a.batches...)}, nil
}
