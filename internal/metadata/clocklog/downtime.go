package clocklog

import (
	"slices"
	"time"
)

// maxClockDifference is how far apart the correct wall clocks of two controllers can be.
const maxClockDifference = time.Minute

// CreditDowntime returns a log in which each revision is older by the downtime since its commit, but by at most limit, and the greatest
// such increase. It takes the downtime from the wall clocks, so only an operator can know that the result is not too old.
func (l Log) CreditDowntime(limit time.Duration, now Instant) (credited Log, maxCredit time.Duration) {
	credited = slices.Clone(l)
	credit := limit
	for index, tick := range l {
		downtime := now.getOffset() - tick.getOffset()
		if downtime < -maxClockDifference { // The tick's wall clock was ahead.
			continue
		}
		// No more downtime follows a tick than an earlier one. If it seems to, its wall clock was behind.
		credit = max(min(credit, downtime), 0).Truncate(time.Millisecond)
		credited[index].ClusterTime, maxCredit = tick.ClusterTime.Add(-credit), max(maxCredit, credit)
	}
	for index := len(credited) - 2; index >= 0; index-- {
		credited[index].ClusterTime = selectEarlier(credited[index].ClusterTime, credited[index+1].ClusterTime)
	}
	return credited, maxCredit
}
