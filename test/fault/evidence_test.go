package fault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

const maxExplainedViolations = 5

var violationPattern = regexp.MustCompile(`^tenant (\S+): .*?request (\d+) `)

// explainViolations adds the writers' side of the evidence to the first violations that name a request.
func (h *harness) explainViolations(violations []string) []string {
	for index, violation := range violations[:min(len(violations), maxExplainedViolations)] {
		match := violationPattern.FindStringSubmatch(violation)
		if match == nil {
			continue
		}
		tenants := h.listAllTenants()
		owner := tenants[slices.IndexFunc(tenants, func(t *bench.Tenant) bool { return t.ID == match[1] })]
		for _, request := range owner.ListRequests() {
			if fmt.Sprint(request.Number) == match[2] {
				violations[index] += h.describeCopies(owner, request)
			}
		}
	}
	return violations
}

// describeCopies lists the queue position, request ID, winner and commit of each record that can be a copy of request.
// Two IDs implicate the gateway, two winners of one ID the claims, two commits of one position the metastore, and
// one committed winner the compaction or the catalog.
func (h *harness) describeCopies(owner *bench.Tenant, request bench.Request) (description string) {
	commits, prefix := h.readTrace("commits"), fmt.Sprint(owner.ID, " ", request.Table, " ")
	for line := range strings.Lines(h.readTrace("claims")) {
		fields, isFound := strings.CutPrefix(line, prefix)
		if !isFound {
			continue
		}
		var eventTime, partition, offset int64
		if _, err := fmt.Sscanf(fields, "%d copy %d/%d", &eventTime, &partition, &offset); err != nil || !request.ContainsTime(eventTime) {
			continue
		}
		description += "\n  event time " + strings.TrimSpace(fields)
		for commit := range strings.Lines(commits) {
			var start, end int64
			if _, err := fmt.Sscanf(commit, fmt.Sprint(partition, "/%d to %d"), &start, &end); err == nil && start <= offset && offset < end {
				description += "\n    committed " + strings.TrimSpace(commit)
			}
		}
	}
	return description
}

func (h *harness) readTrace(name string) string {
	contents, _ := os.ReadFile(filepath.Join(h.faults.directory, name+".trace"))
	return string(contents)
}

// assertNoViolations fails the test, and lets it continue, if violations is not empty.
func (h *harness) assertNoViolations(source string, violations []string) {
	h.t.Helper()
	if len(violations) > 0 {
		h.t.Errorf("%d violations in %s:\n%s", len(violations), source, strings.Join(h.explainViolations(violations), "\n"))
	}
}

func (h *harness) readLog(name string) string {
	contents, _ := os.ReadFile(filepath.Join(h.Directory, "logs", name+".log"))
	return string(contents)
}

// saveEvidence copies the logs to the directory of -fault.logs. After a failure, except of a benchmark,
// it adds the traces and every node's data.
func (h *harness) saveEvidence() {
	if *logDirectoryFlag == "" {
		return
	}
	target := filepath.Join(*logDirectoryFlag, h.t.Name())
	assert.NoError(h.t, errors.Join(os.RemoveAll(target), os.CopyFS(target, os.DirFS(filepath.Join(h.Directory, "logs")))))
	if h.t.Failed() && !h.isBenchmark {
		h.Stop(syscall.SIGTERM)
		assert.NoError(h.t, os.CopyFS(filepath.Join(target, "failpoints"), os.DirFS(h.faults.directory)))
		// The disk may not hold a second copy of a soak's data.
		if target = filepath.Join(target, "cluster"); os.Rename(h.Directory, target) != nil {
			assert.NoError(h.t, os.CopyFS(target, os.DirFS(h.Directory)))
		}
	}
}
