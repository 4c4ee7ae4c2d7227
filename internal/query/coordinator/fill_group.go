package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// fillGroup holds the fills of one table over about the same range, as those of a dashboard's panels. They take each step together,
// from the latest of the starts that they propose. So a panel that arrives late catches up while the others wait, and from then on
// each file is read once for all (journal/first-load.md). The mutex of the gatherer guards it.
//
// Invariant: delayRowCount never exceeds the rows that remained when a member joined, so new members at most double a fill's work.
type fillGroup struct {
	bounds      plan.TimeRange
	memberCount int
	// preparingCount is the part of tableScans.preparingCount that is due to the members.
	preparingCount int
	// remainingRowCount is that of the member that is furthest ahead. delayRowCount sums the rows by which each differed when it joined.
	remainingRowCount, delayRowCount float64
	// A new group takes no step while isForming. That ends once no update of the table is preparing a step, or after maxFillGatherDelay.
	isForming bool
	// waiters are the members that have proposed the next step.
	waiters []*stepWaiter
}

type stepWaiter struct {
	client *gatherClient
	// start is the member's proposal, and the group's choice once chosen is closed.
	start  int64
	chosen chan struct{}
}

// chooseStepStart implements timeslice.Scanner.ChooseStepStart. A first step does not wait, since it gives the first partial result.
func (c *gatherClient) chooseStepStart(ctx context.Context, proposal timeslice.StepProposal) (_ int64, err error) {
	var waiter *stepWaiter
	c.update(func() {
		if c.group == nil && proposal.Start > math.MinInt64 {
			c.joinGroupLocked(proposal)
		}
		if g := c.group; g != nil && !proposal.IsFirstStep {
			waiter = &stepWaiter{client: c, start: proposal.Start, chosen: make(chan struct{})}
			g.waiters, g.remainingRowCount = append(g.waiters, waiter), min(g.remainingRowCount, proposal.RemainingRowCount)
			c.addPreparingLocked(-1)
			g.startStepLocked()
		}
	})
	if waiter == nil {
		return proposal.Start, nil
	}
	select {
	case <-waiter.chosen:
	case <-ctx.Done():
		c.update(func() {
			if index := slices.Index(c.group.waiters, waiter); index >= 0 {
				c.group.waiters, err = slices.Delete(c.group.waiters, index, index+1), ctx.Err()
				c.addPreparingLocked(1)
			}
		})
	}
	return waiter.start, err
}

// joinGroupLocked sets c.group. REQUIRES: c is between two steps.
func (c *gatherClient) joinGroupLocked(proposal timeslice.StepProposal) {
	rowCount := proposal.RemainingRowCount
	index := slices.IndexFunc(c.table.groups, func(g *fillGroup) bool {
		return isSimilarRange(g.bounds, proposal.Bounds) && g.delayRowCount+math.Abs(g.remainingRowCount-rowCount) <= min(g.remainingRowCount, rowCount)
	})
	if index < 0 {
		index, c.table.groups = len(c.table.groups), append(c.table.groups, c.newGroup(proposal))
	}
	g := c.table.groups[index]
	g.delayRowCount, g.remainingRowCount = g.delayRowCount+math.Abs(g.remainingRowCount-rowCount), min(g.remainingRowCount, rowCount)
	c.group, g.memberCount, g.preparingCount = g, g.memberCount+1, g.preparingCount+1
}

// newGroup returns a group that waits for the other panels. After a checkpoint or a failure, their fills resume with a step of any size.
func (c *gatherClient) newGroup(proposal timeslice.StepProposal) *fillGroup {
	g := &fillGroup{bounds: proposal.Bounds, remainingRowCount: proposal.RemainingRowCount, isForming: !proposal.IsFirstStep}
	if g.isForming {
		time.AfterFunc(maxFillGatherDelay, func() { c.update(g.endFormingLocked) })
	}
	return g
}

func (g *fillGroup) endFormingLocked() {
	g.isForming = false
	g.startStepLocked()
}

func (c *gatherClient) leaveGroupLocked() {
	g := c.group
	if g == nil {
		return
	}
	if g.memberCount--; g.memberCount == 0 {
		c.table.groups = slices.DeleteFunc(c.table.groups, func(other *fillGroup) bool { return other == g })
	}
	g.startStepLocked()
}

// startStepLocked releases the waiters once they are all members.
func (g *fillGroup) startStepLocked() {
	if g.isForming || len(g.waiters) < g.memberCount {
		return
	}
	start := int64(math.MinInt64)
	for _, waiter := range g.waiters {
		start = max(start, waiter.start)
	}
	for _, waiter := range g.waiters {
		waiter.start = start
		waiter.client.addPreparingLocked(1)
		close(waiter.chosen)
	}
	g.waiters = nil
}

// isSimilarRange reports whether the bounds of a and b differ by at most an eighth of the duration of a.
func isSimilarRange(a, b plan.TimeRange) bool {
	tolerance := (float64(a.Max) - float64(a.Min)) / 8
	return math.Abs(float64(a.Min)-float64(b.Min)) <= tolerance && math.Abs(float64(a.Max)-float64(b.Max)) <= tolerance
}
