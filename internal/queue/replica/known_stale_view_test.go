package replica

import (
	"testing"

	"github.com/zorvane/zorvane/test/knownbugs"
)

// The nodes have only a view from before the partition's activation, so they take it for a new one.
func TestKnownBugTwoLostDisksGoUnreportedUnderAViewFromBeforeTheActivation(t *testing.T) {
	s, model := startScenario(t, Config{})
	model.partition.Initialized = knownbugs.IsControl()
	for _, n := range s.nodes {
		n.applyTopology()
	}
	s.nodes[0].restartWithEmptyDisk()
	s.nodes[1].restartWithEmptyDisk()
	s.runTicks(200)
	knownbugs.ReportResult(t, model.pickLeader() != nil && len(s.recordedLosses) == 0,
		"the partition has a leader: %t, and the recorded losses are %v", model.pickLeader() != nil, s.recordedLosses)
}
