package segment

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// The order columns hold integers that sort events with equal times into the order in which they were sent, with an absent value
// first. Their names are not valid UTF-8, so no field has one. They are never folded, and are not in the Parquet schema.
const (
	// ReceiptTimeName is the receipt time of the event's request, in Unix microseconds. It is stored where an equal time is
	// likely: if the request has one, or if all times of the request are whole milliseconds.
	ReceiptTimeName = "\xffr"
	// TieIndexName is the number of earlier events with the same time in the event's request, unless that is zero.
	TieIndexName = "\xffi"

	// hiddenColumnCount includes the key columns, which are stored in the same way.
	hiddenColumnCount = 2 + batch.KeyColumnCount
)

// timeHashMultiplier is random so that no input collides by construction.
var timeHashMultiplier = rand.Uint64() | 1 //nolint:gosec // The generator is seeded by the operating system.

// orderRecorder computes the order columns of requests.
//
// Invariant: the values depend only on the request, and merges keep them, so a cursor stays valid across compactions.
type orderRecorder struct {
	rows                     batch.Batch
	receiptTimes, tieIndexes batch.Column
	// slots is an open-addressing table of 1 + the last row with each time.
	slots []uint32
	// ranks holds 1 + the tie index of each row whose time is repeated, and 0 for the others.
	ranks []uint32
}

// addOrderColumns returns the rows of request with their order columns, valid until the next call. receiptTime is in Unix nanoseconds.
func (r *orderRecorder) addOrderColumns(request *batch.Batch, receiptTime int64) *batch.Batch {
	hasTie, isCoarse := r.rankTies(request.Times), true
	for row := 0; isCoarse && row < request.RowCount; row++ {
		isCoarse = request.Times[row]%int64(time.Millisecond) == 0
	}
	if request.RowCount == 0 || !hasTie && !isCoarse {
		return request
	}
	resetColumn(&r.receiptTimes, Column{ReceiptTimeName, batch.KindInt})
	resetColumn(&r.tieIndexes, Column{TieIndexName, batch.KindInt})
	for _, column := range []*batch.Column{&r.receiptTimes, &r.tieIndexes} {
		column.Rows, column.Ints = slices.Grow(column.Rows, request.RowCount), slices.Grow(column.Ints, request.RowCount)
	}
	for row, rank := range r.ranks {
		if isCoarse || rank > 0 {
			appendInt(&r.receiptTimes, row, receiptTime/int64(time.Microsecond))
		}
		if rank > 1 {
			appendInt(&r.tieIndexes, row, int64(rank-1))
		}
	}
	clear(r.rows.Columns)
	columns := append(append(r.rows.Columns[:0], request.Columns...), r.receiptTimes)
	if hasTie {
		columns = append(columns, r.tieIndexes)
	}
	r.rows = batch.Batch{RowCount: request.RowCount, Times: request.Times, Columns: columns}
	return &r.rows
}

func appendInt(column *batch.Column, row int, value int64) {
	column.Rows, column.Ints = append(column.Rows, uint32(row)), append(column.Ints, value)
}

// rankTies sets r.ranks, and reports whether any time is repeated.
func (r *orderRecorder) rankTies(times []int64) (hasTie bool) {
	slotBits := bits.Len(uint(len(times))) + 3
	if len(times) > MaxRowGroupRows {
		slotBits -= 2 // A load of up to a half, instead of an eighth, keeps the table about as small as times.
	}
	r.slots, r.ranks = parquet.Resize(r.slots, 1<<slotBits), parquet.Resize(r.ranks, len(times))
	slots, mask := r.slots, uint64(len(r.slots)-1)
	clear(slots)
	clear(r.ranks)
	for row, value := range times {
		high, low := bits.Mul64(uint64(value), timeHashMultiplier)
		slot := (high ^ low) * timeHashMultiplier >> (64 - slotBits)
		for slots[slot] != 0 && times[slots[slot]-1] != value {
			slot = (slot + 1) & mask
		}
		if slots[slot] != 0 {
			previous := &r.ranks[slots[slot]-1]
			*previous = max(*previous, 1)
			r.ranks[row], hasTie = *previous+1, true
		}
		slots[slot] = uint32(row + 1)
	}
	return hasTie
}
