package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// reserveDelay keeps a single large request from reserving a partition.
	reserveDelay = time.Second
	// releaseDelay keeps the partitions of a tenant whose traffic comes in bursts.
	releaseDelay = 20 * time.Second
	// releaseHeadroom multiplies the rate before a release, so that a rate near a threshold changes no reservation.
	releaseHeadroom = 1.25
)

// Change reserves or releases one overflow partition.
type Change struct {
	Tenant    tenant.Ref
	Partition uint32
	IsRelease bool
}

// Planner decides which overflow partitions to reserve and release. Each tenant is planned by one gateway, its quota owner,
// which aggregates its cluster-wide rate. A Planner is not safe for concurrent use.
type Planner struct {
	config     Config
	mismatches map[tenant.Ref]mismatch
}

// mismatch records since when a tenant has had too few or too many partitions.
type mismatch struct {
	isSurplus bool
	since     time.Duration
}

// NewPlanner returns a planner that has observed nothing.
func NewPlanner(config Config) *Planner {
	return &Planner{config: config}
}

// PlanChanges returns the changes that are due. rates holds the cluster-wide decoded bytes per second of the tenants to plan,
// and must include those that are idle but hold reservations. A change that is not applied is returned again by the next call.
func (p *Planner) PlanChanges(now time.Duration, topology *Topology, rates map[tenant.Ref]float64) []Change {
	reservedCounts := topology.CountReservations()
	mismatches := map[tenant.Ref]mismatch{}
	for owner, rate := range rates {
		previous, exists := p.mismatches[owner]
		// A measured rate is noisy, so a surplus lasts until the tenant needs all of its partitions, not only until it is near that.
		isSurplus := reservedCounts[owner] > p.config.GetOverflowWidth(rate*releaseHeadroom) ||
			previous.isSurplus && reservedCounts[owner] > p.config.GetOverflowWidth(rate)
		if !isSurplus && reservedCounts[owner] >= p.config.GetOverflowWidth(rate) {
			continue
		}
		if !exists || previous.isSurplus != isSurplus {
			previous = mismatch{isSurplus: isSurplus, since: now}
		}
		mismatches[owner] = previous
	}
	p.mismatches = mismatches

	var changes []Change
	isTaken := map[uint32]bool{}
	heaviestFirst := func(a, b tenant.Ref) int { return int(rates[b] - rates[a]) }
	for _, owner := range slices.SortedFunc(maps.Keys(mismatches), heaviestFirst) {
		order, age := topology.GetOverflowOrder(owner), now-mismatches[owner].since
		switch isSurplus := mismatches[owner].isSurplus; {
		case isSurplus && age >= releaseDelay:
			for _, id := range order.GetReserved()[min(p.config.GetOverflowWidth(rates[owner]*releaseHeadroom), order.ReservedCount):] {
				changes = append(changes, Change{Tenant: owner, Partition: id, IsRelease: true})
			}
		case !isSurplus && age >= reserveDelay:
			free := slices.DeleteFunc(order.IDs[order.ReservedCount:][:order.FreeCount], func(id uint32) bool { return isTaken[id] })
			// The last free partition is only for a tenant that has none.
			available := len(free)
			if order.ReservedCount > 0 || available > 1 {
				available = max(available-1, 0)
			}
			for _, id := range free[:min(p.config.GetOverflowWidth(rates[owner])-order.ReservedCount, available)] {
				isTaken[id] = true
				changes = append(changes, Change{Tenant: owner, Partition: id})
			}
		}
	}
	return changes
}
