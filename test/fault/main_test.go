// Package fault runs the real binary under load and faults, records what clients send and receive, and checks the
// record against query results and the stored files. docs/development.md describes its use.
package fault

import (
	"flag"
	"testing"
	"time"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

var (
	seedFlag            = flag.Uint64("fault.seed", 1, "seed of the faults and the load")
	soakDurationFlag    = flag.Duration("fault.soak", 0, "duration of TestSoak, which is skipped without it")
	soakRateFlag        = flag.Float64("fault.rate", 30_000, "events per second in TestSoak")
	soakKindsFlag       = flag.String("fault.kinds", "", "regular expression of the fault kinds that TestSoak draws")
	soakSizeFlag        = flag.Int("fault.combine", 4, "most faults that TestSoak combines")
	soakCorrelationFlag = flag.Float64("fault.correlation", 0.1, "fraction of the episodes of TestSoak that hit every node of a role")
	peakRateFlag        = flag.Float64("fault.peak", -1, "events per second in TestOneNodeFailsAtPeak, which is skipped without it; 0 is a closed loop")
	outageFlag          = flag.Duration("fault.outage", 35*time.Second, "how long TestLossOfMetadataQuorum has no quorum")
	ingestPathFlag      = flag.String("fault.ingest-path", "auto", "ingest_path of the tenants, unless the test sets it")
	logDirectoryFlag    = flag.String("fault.logs", "", "directory that receives the nodes' logs of each test, and all data of a test that fails")
)

func TestMain(m *testing.M) { devclustertest.Main(m) }
