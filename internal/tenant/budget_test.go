package tenant

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillShare adds units of 1 until the budget refuses one, and returns their number.
func fillShare(budget *Budget, weight float64, heldAmount int64) (addedAmount int64) {
	for ; budget.Admits(weight, heldAmount+addedAmount, 1); addedAmount++ {
		budget.Used++
	}
	return addedAmount
}

func TestEveryTenantKeepsItsReservedPartOfABudget(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		budget := Budget{Capacity: 100_000, TenantCount: 1 + random.IntN(100)}
		for range budget.TenantCount {
			heldAmount := fillShare(&budget, []float64{minWeight, 1, maxWeight}[random.IntN(3)], 0)
			require.GreaterOrEqual(t, heldAmount, budget.Capacity/4/int64(budget.TenantCount), "seed %d", seed)
		}
		require.LessOrEqual(t, budget.Used, budget.Capacity, "seed %d", seed)
	}
}

func TestOneTenantBorrowsMostOfABudget(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 60_001, fillShare(&Budget{Capacity: 100_000, TenantCount: 4000}, 1, 0))
	require.EqualValues(t, 65_000, fillShare(&Budget{Capacity: 100_000, TenantCount: 1}, 1, 0))
}

func TestBusyTenantsGetSharesInProportionToTheirWeights(t *testing.T) {
	t.Parallel()
	budget, weights, heldAmounts := Budget{Capacity: 100_000, TenantCount: 4000}, []float64{1, 1, 2}, make([]int64, 3)
	for range budget.Capacity {
		for index, weight := range weights {
			// What a tenant holds above its share expires, and is not replaced.
			change := int64(-1)
			if budget.Admits(weight, heldAmounts[index], 1) {
				change = 1
			}
			heldAmounts[index] += change
			budget.Used += change
		}
	}
	require.InEpsilon(t, heldAmounts[0], heldAmounts[1], 0.01)
	require.InEpsilon(t, 2*heldAmounts[0], heldAmounts[2], 0.01)
}
