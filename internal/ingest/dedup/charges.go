package dedup

import (
	"context"
	"maps"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
)

// loggedCharge is a charge with the offset of its record in the claim log.
type loggedCharge struct {
	ID        [16]byte
	Charge    dedupclient.Charge
	LogOffset uint64
}

// chargeTotals sums the charges of an index. A charge that the log has several times, as during a move, counts once.
type chargeTotals struct {
	copyCounts    map[[16]byte]int
	byIncarnation map[uint64]dedupclient.ClaimCounts
}

func (t *chargeTotals) add(charges []loggedCharge) {
	if t.copyCounts == nil {
		t.copyCounts, t.byIncarnation = map[[16]byte]int{}, map[uint64]dedupclient.ClaimCounts{}
	}
	for _, logged := range charges {
		if t.copyCounts[logged.ID]++; t.copyCounts[logged.ID] == 1 {
			t.adjustTotal(logged.Charge, 1)
		}
	}
}

func (t *chargeTotals) remove(charges []loggedCharge) {
	for _, logged := range charges {
		if t.copyCounts[logged.ID]--; t.copyCounts[logged.ID] == 0 {
			delete(t.copyCounts, logged.ID)
			t.adjustTotal(logged.Charge, -1)
		}
	}
}

func (t *chargeTotals) adjustTotal(charge dedupclient.Charge, sign int64) {
	counts := t.byIncarnation[charge.Incarnation]
	counts[charge.Kind] += sign * int64(charge.ClaimCount)
	if t.byIncarnation[charge.Incarnation] = counts; counts == (dedupclient.ClaimCounts{}) {
		delete(t.byIncarnation, charge.Incarnation)
	}
}

func (x *index) copyChargeTotals() map[uint64]dedupclient.ClaimCounts {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return maps.Clone(x.chargeTotals.byIncarnation)
}

// logCharges serves [dedupclient.ChargeProcedure].
func (s *shard) logCharges(ctx context.Context, charges []dedupclient.Claim) (totals map[uint64]dedupclient.ClaimCounts, err error) {
	_, _, err = s.answerFromOneLoad(ctx, func() (_ []dedupclient.Claim, err error) {
		if len(charges) > 0 {
			_, err = s.decideWinners(ctx, charges)
		}
		if err == nil {
			err = s.waitForLogEnd(ctx)
		}
		totals = s.index.copyChargeTotals()
		return nil, err
	})
	return totals, err
}
