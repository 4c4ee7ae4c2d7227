package fault

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

// The time targets apply while one node fails.
const (
	ingestTarget    = 300 * time.Millisecond
	freshnessTarget = 30 * time.Second
)

// drawFaults returns count faults on distinct nodes. It prefers the roles that keep state, and their leaders.
func (h *harness) drawFaults(kinds []faultKind, count int) (faults []fault) {
	for range 100 * count {
		kind := pick(h.random, kinds)
		f := fault{kind: kind, role: pick(h.random, kind.roles)}
		if preferred := pick(h.random, slices.Concat(raftRoles, roles[:3], []string{"catalog"})); h.random.IntN(3) == 0 && slices.Contains(kind.roles, preferred) {
			f.role = preferred
		}
		f.index = max(0, h.random.IntN(len(h.listNames(f.role))+1)-1)
		isConflicting := slices.ContainsFunc(faults, func(other fault) bool {
			return other.role == f.role && (other.index == f.index || other.kind.losesData && f.kind.losesData)
		})
		if !isConflicting && len(faults) < count {
			faults = append(faults, f)
		}
	}
	return faults
}

// spreadOverRole repeats a fault on every node of its role. If the fault loses data, the other nodes only crash.
func (h *harness) spreadOverRole(f fault) (faults []fault) {
	for index := range h.listNames(f.role) {
		faults = append(faults, fault{kind: f.kind, role: f.role, index: index})
		if f.kind.losesData && index != f.index {
			faults[index].kind = findFaultKind("crash")
		}
	}
	return faults
}

func TestCombinedRandomFaults(t *testing.T) {
	t.Parallel()
	for _, objectFaults := range []string{"s3", "hostile"} {
		t.Run(objectFaults, func(t *testing.T) {
			h := startHarness(t, options{objectStoreCount: 3, objectFaults: objectFaults})
			h.startLoad()
			for range 4 {
				h.runEpisode(6*time.Second, h.drawFaults(faultKinds, 4)...)
			}
			h.checkPromises()
		})
	}
}

func TestSoak(t *testing.T) {
	if *soakDurationFlag == 0 {
		t.Skip("-fault.soak is not set")
	}
	pattern, err := regexp.Compile(*soakKindsFlag)
	require.NoError(t, err)
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !pattern.MatchString(kind.name) })
	h := startHarness(t, options{
		objectStoreCount: 3, tenantCount: 200, queryTimeout: "1m",
		load: bench.Config{Rate: *soakRateFlag, RequestEvents: 250, ResendFraction: 0.1, FreshnessProbes: 2},
		environment: []string{
			"ZORVANE_FLUSH_INTERVAL=3s", "ZORVANE_COMPACTION_INTERVAL=20s", "ZORVANE_GARBAGE_GRACE_PERIOD=20s", "ZORVANE_SWEEP_INTERVAL=2s",
			"ZORVANE_REPAIR_DELAY=10s", "ZORVANE_BACKUP_INTERVAL=5m", "ZORVANE_BACKUP_COUNT=1", "ZORVANE_MAX_DATA_BYTES=536870912",
		},
	})
	start := time.Now()
	h.startLoad()
	var episodes []episode
	for time.Since(start) < *soakDurationFlag && len(h.driver.ListViolations()) == 0 {
		faultCount := 1
		if h.random.IntN(2) == 0 {
			faultCount += h.random.IntN(*soakSizeFlag)
		}
		duration := pick(h.random, []time.Duration{2, 4, 8, 8, 8, 12, 12, 15, 40}) * time.Second
		faults := h.drawFaults(kinds, faultCount)
		if h.random.Float64() < *soakCorrelationFlag {
			faults = h.spreadOverRole(faults[0])
		}
		// The targets do not apply to combined faults, so those must not delay the last requests of an episode to which they do.
		if count := len(episodes); count > 0 && len(episodes[count-1].faults) == 1 && len(faults) > 1 {
			h.waitForProbes(episodes[count-1].recovered)
		}
		episodes = append(episodes, h.runEpisode(duration, faults...))
		t.Log(h.describeEpisode(episodes[len(episodes)-1]))
	}
	end := time.Now()
	h.waitForProbes(end)
	h.stopLoad()
	h.reportTargets(episodes)
	report := h.driver.Summarize(h.tenants, start, end)
	t.Logf("%v, %d acknowledged events, %d failed attempts, strict queries %v",
		end.Sub(start).Round(time.Second), report.AcknowledgedEvents, report.FailedAttempts, h.auditor.Summarize(start, end))
	h.checkPromises()
}

// waitForProbes waits until the freshness of every probed request that was acknowledged before end is known.
func (h *harness) waitForProbes(end time.Time) {
	h.waitUntil("the freshness probes finish", func(context.Context) error {
		if count := h.driver.CountRunningProbes(end); count > 0 {
			return fmt.Errorf("%d are running", count)
		}
		return nil
	})
}

// describeEpisode reports on the requests that were sent during the faults and the recovery.
func (h *harness) describeEpisode(e episode) string {
	description, _ := describeTimes(e, h.driver.Summarize(h.tenants, e.start, e.recovered), h.auditor.Summarize(e.start, e.recovered))
	return description
}

// describeTimes returns a description that starts with MISS unless the time targets are met.
func describeTimes(e episode, report *bench.Report, queries bench.Distribution) (description string, isMet bool) {
	isMet = report.Ingest.P99 <= float64(ingestTarget.Milliseconds()) && report.Freshness.Max <= float64(freshnessTarget.Milliseconds()) && queries.FailureCount == 0
	verdict := "MISS"
	if isMet {
		verdict = "ok  "
	}
	return fmt.Sprintf("%s ingest p99 %5.0f ms, freshness %4.1f s, %2d of %3d queries failed, slowest %4.1f s, recovery %4.1f s: %s",
		verdict, report.Ingest.P99, report.Freshness.Max/1e3, queries.FailureCount, queries.Count, queries.Max/1e3, e.recovered.Sub(e.healed).Seconds(), e.description), isMet
}

// reportTargets lists the episodes in which one node failed. A miss does not fail the test: it depends on the machine.
func (h *harness) reportTargets(episodes []episode) {
	var lines []string
	missCount := 0
	for _, e := range episodes {
		if len(e.faults) == 1 {
			lines = append(lines, h.describeEpisode(e))
			missCount += strings.Count(lines[len(lines)-1], "MISS")
		}
	}
	slices.Sort(lines)
	h.t.Logf("%d episodes, %d with one failed node, of which %d missed a time target:\n%s", len(episodes), len(lines), missCount, strings.Join(lines, "\n"))
}
