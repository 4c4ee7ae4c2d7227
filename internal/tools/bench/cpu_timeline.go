package bench

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// cpuTimeline holds successive readings of all nodes, so that a node's restart loses only the CPU time since the last one.
type cpuTimeline struct {
	target   Target
	readings [][]CPUReading
}

// addReading returns an error if a node does not answer. That node then keeps its previous reading.
func (c *cpuTimeline) addReading(ctx context.Context) error {
	reading, err := c.target.ReadCPU(ctx)
	for index := range reading {
		if reading[index].Role == "" && len(c.readings) > 0 {
			reading[index] = c.readings[len(c.readings)-1][index]
		}
	}
	c.readings = append(c.readings, reading)
	return err
}

// readIntervals adds a reading at the end of each whole interval of duration. An interval of 0 adds none.
func (c *cpuTimeline) readIntervals(ctx context.Context, start time.Time, interval, duration time.Duration) error {
	for elapsed := interval; elapsed > 0 && elapsed <= duration && retry.Sleep(ctx, time.Until(start.Add(elapsed))); elapsed += interval {
		_ = c.addReading(ctx) // Nodes are down during faults.
	}
	return ctx.Err()
}

// sumIncreases adds up, by role, what subtract returns for each pair of successive readings.
func (c *cpuTimeline) sumIncreases(subtract func(after, before []CPUReading) map[string]float64) map[string]float64 {
	sums := map[string]float64{}
	for index, after := range c.readings[1:] {
		for role, increase := range subtract(after, c.readings[index]) {
			sums[role] += increase
		}
	}
	return sums
}
