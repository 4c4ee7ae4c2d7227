package tenant

const (
	// reservedFraction of a budget is divided equally among all tenants.
	reservedFraction = 0.25
	// borrowFactor bounds what a tenant of weight 1 holds of the rest, as a multiple of what stays free of it.
	borrowFactor = 4
)

// Budget is space that tenants share, and that cannot be taken back from a tenant once it is used.
//
// A tenant's share is its reserved part, plus an amount that is proportional to its weight and to the free part of the rest. So one
// tenant of weight 1 gets 60 to 65% of the capacity, busy tenants converge on shares in proportion to their weights, and none takes
// the reserved part of another.
type Budget struct {
	Capacity int64
	// Used is the sum over all tenants.
	Used        int64
	TenantCount int
}

// Admits reports whether a tenant that holds heldAmount may add addedAmount. A weight below the default counts as the default,
// since it would refuse the tenant what no other needs.
func (b Budget) Admits(weight float64, heldAmount, addedAmount int64) bool {
	capacity, used := float64(b.Capacity), float64(b.Used+addedAmount)
	reserved := capacity * reservedFraction / float64(max(b.TenantCount, 1))
	borrowable := borrowFactor * max(weight, DefaultWeight) * max(capacity*(1-reservedFraction)-used, 0)
	return used <= capacity && float64(heldAmount+addedAmount) <= reserved+borrowable
}
