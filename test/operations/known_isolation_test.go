package operations

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// controlCapacityFlags scale a scenario's load to a capacity far below the real one.
var controlCapacityFlags = []string{"--peak-rate", "5000"}

// runIsolationScenario runs a cluster and `zorvane bench` on the available CPUs at cpuIndexes, which differ between the tests.
// It reports the gates whose names match gatePattern. Other load on the machine affects the result.
func runIsolationScenario(t *testing.T, cpuIndexes []int, gatePattern string, flags ...string) {
	d := newSmallDeployment(t, nil, map[string]string{"MAX_DATA_BYTES": fmt.Sprint(256 << 20), "API_TLS_CERT_FILE": "", "API_TLS_KEY_FILE": ""})
	// On one CPU, the TLS handshakes of the driver's connections alone miss the gates.
	d.environment["URL"] = "http://" + d.getAddress("gateway-0/api")
	d.admin = client.New(client.Config{URLs: []string{d.environment["URL"]}, Token: devclustertest.AdminToken})
	reportScenarioGates(t, d, cpuIndexes, gatePattern, flags...)
}

func reportScenarioGates(t *testing.T, d *smallDeployment, cpuIndexes []int, gatePattern string, flags ...string) {
	d.cpuList = selectCPUs(t, cpuIndexes)
	d.startAllNodes()
	// The command exits with 1 if it misses a gate.
	stdout, stderr, _ := runWithTimeout(t, d.newCommand(append([]string{
		"bench", "--json", "--url", d.environment["URL"], "--seed", "1", "--tenants", "100", "--peak-duration", "5s", "--pairs", "2",
		"--duration", "4s", "--warmup", "2s", "--recovery", "4s", "--no-compact", "--check-digests",
	}, flags...)...))
	var report struct{ Checks []bench.Check }
	require.NoError(t, json.Unmarshal([]byte(stdout), &report), "zorvane bench printed no report: %s", stderr)
	var gateCount int
	var missedGates []string
	for _, check := range report.Checks {
		if check.IsGate && regexp.MustCompile(gatePattern).MatchString(check.Name) {
			if gateCount++; !check.Passed {
				missedGates = append(missedGates, check.Name)
			}
		}
	}
	require.Positive(t, gateCount, "no gate matches %q", gatePattern)
	knownbugs.ReportResult(t, len(missedGates) > 0, "%d of %d gates were missed: %q", len(missedGates), gateCount, missedGates)
}

// selectCPUs returns the argument of `taskset --cpu-list` for the CPUs of this process at cpuIndexes, modulo their number.
func selectCPUs(t *testing.T, cpuIndexes []int) string {
	var affinity unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &affinity))
	var availableCPUs, selectedCPUs []string
	for cpu := 0; len(availableCPUs) < affinity.Count(); cpu++ {
		if affinity.IsSet(cpu) {
			availableCPUs = append(availableCPUs, fmt.Sprint(cpu))
		}
	}
	for _, index := range cpuIndexes {
		selectedCPUs = append(selectedCPUs, availableCPUs[index%len(availableCPUs)])
	}
	return strings.Join(selectedCPUs, ",")
}

// All tenants together offer twice the capacity. Those under their fair share must keep an ingest p99 of 300 ms, and goodput 85%.
func TestKnownBugIsolationAtTwiceTheCapacity(t *testing.T) {
	runIsolationScenario(t, []int{0, 1}, "under share|goodput", append([]string{"--scenario", "overload-2x"}, selectByTrigger(nil, controlCapacityFlags)...)...)
}

// A tenant grows to 40% of the capacity, beside a load of 50%. It and the others must keep an ingest p99 of 300 ms.
func TestKnownBugIsolationBesideSpikeInsideQuota(t *testing.T) {
	runIsolationScenario(t, []int{2, 3}, "ingest p99, ms|first try|429s", append([]string{"--scenario", "in-quota"}, selectByTrigger(nil, controlCapacityFlags)...)...)
}

// One tenant sends requests of 25 MB, values of 1 MiB and new field names. The others must keep an ingest p99 of 300 ms.
// The control sends only trickling bodies.
func TestKnownBugIsolationBesideLargeRequests(t *testing.T) {
	runIsolationScenario(t, []int{4}, "ingest p99, ms|429s", append([]string{"--scenario", "awkward", "--peak-rate", "60000"}, selectByTrigger(nil, []string{"--awkward", "trickle"})...)...)
}

// As at twice the capacity, with a goodput of 65%.
func TestKnownBugIsolationAtFourTimesTheCapacity(t *testing.T) {
	runIsolationScenario(t, []int{5, 6}, "under share|goodput", append([]string{"--scenario", "overload-4x"}, selectByTrigger(nil, controlCapacityFlags)...)...)
}

// A tenant over its quota ignores Retry-After on hundreds of new TLS connections. The others must keep an ingest p99 of 300 ms.
// The control has few requests in flight.
func TestKnownBugIsolationBesideAFloodOverTLS(t *testing.T) {
	d := newSmallDeployment(t, nil, map[string]string{"MAX_DATA_BYTES": fmt.Sprint(256 << 20)})
	flags := []string{"--scenario", "over-quota", "--peak-rate", "60000", "--spike-rate", "1000000"}
	reportScenarioGates(t, d, []int{7}, "ingest p99, ms|429s", append(flags, selectByTrigger(nil, []string{"--spike-in-flight", "2"})...)...)
}
