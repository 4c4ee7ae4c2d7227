package partitions

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
)

// expiryModel records the tick at which each claim of an expiryFixture was appended.
type expiryModel struct {
	*expiryFixture
	tickCount   int
	appendTicks map[dedupclient.Claim]int
}

// appendClaimAndTick appends no claim if the partition is sealed.
func (m *expiryModel) appendClaimAndTick() {
	status, err := m.Queue.Status(m.t.Context(), m.claimsID)
	require.NoError(m.t, err)
	if !status.Sealed {
		claim := dedupclient.Claim{Location: dedupclient.Location{Offset: uint64(m.tickCount)}}
		m.appendRecord(m.claimsID, dedupclient.EncodeClaims([]dedupclient.Claim{claim}))
		m.appendTicks[claim] = m.tickCount
	}
	m.runTicks(1)
	m.tickCount++
}

func (m *expiryModel) checkUnexpiredClaimsExist() {
	stored := m.listClaims()
	for claim, appendTick := range m.appendTicks {
		if age := m.tickCount - appendTick; age < lifetimeTickCount {
			require.Contains(m.t, stored, claim, "the claim expired after %d ticks: expected %d", age, lifetimeTickCount)
		}
	}
}

func TestNoClaimExpiresEarlyWithTicksDuringRepeatedMoves(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := &expiryModel{expiryFixture: newExpiryFixture(t), appendTicks: map[dedupclient.Claim]int{}}
			m.records.SetAppendHook(func(_ context.Context, partition uint32) (bool, error) {
				if partition != m.claimsID && random.IntN(8) == 0 {
					m.appendClaimAndTick()
				}
				return true, nil
			})
			for range 60 {
				m.appendClaimAndTick()
				if random.IntN(3) == 0 {
					m.replaceClaimsPartition(false)
				}
				m.checkUnexpiredClaimsExist()
			}
			m.runTicks(lifetimeTickCount)
			require.Empty(t, m.listClaims())
		})
	}
}
