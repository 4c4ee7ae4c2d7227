package fault

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"
)

// Each scenario here also runs with its safeguard, in another test, and passes there.
func TestCheckerReportsEachDisabledSafeguard(t *testing.T) {
	t.Parallel()
	const lost, duplicated = `is lost|but not at snapshot|Kind:missing|follows snapshot`, `is stored as`
	for _, c := range []struct {
		name, safeguard, expected string
		runScenario               func(*harness)
	}{
		{"fencing", "fencing", lost, func(h *harness) { pauseWriterUntilItsUploadIsDeleted(h, true) }},
		{"offset comparison", "offset-comparison", duplicated, loseCommitReplies},
		{"claims", "claims", duplicated, sendCopiesToSeveralPartitions},
		{"queue rejoin check", "rejoin-gate", lost, func(h *harness) { corruptOneOfTheOnlyTwoCopies(h, "queue", prepareEmptyDisk) }},
		{"metastore rejoin check", "rejoin-gate", lost + "|" + duplicated, func(h *harness) {
			// A compaction of the lost entries, which the controller has seen, can commit their rows again and undo the loss.
			h.killNodes(h.listNames("compactor")...)
			corruptOneOfTheOnlyTwoCopies(h, "metastore", func(h *harness, name string) func() {
				rollBack := prepareOldDisk(h, name)
				return func() {
					rollBack()
					// The kernel can retransmit a killed leader's entries when the partition heals, and then nothing
					// is lost. A restart of the lagging member closes those connections.
					h.killNodes("metastore-2")()
				}
			})
			h.killNodes(h.listNames("catalog")...)() // Their memory holds the entries that the metastore has lost.
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := startHarness(t, options{})
			h.setFailpoint("disable/"+c.safeguard, "on", h.listNames("")...)
			c.runScenario(h)
			h.stopLoad()
			h.waitForViolation(regexp.MustCompile(c.expected))
		})
	}
}

// waitForViolation runs the checks of checkPromises until one reports a violation that matches expected. The cluster
// need not recover.
func (h *harness) waitForViolation(expected *regexp.Regexp) {
	h.waitUntil("the checker reports "+expected.String(), func(context.Context) error {
		problems, err := h.listObjectProblems()
		if len(problems) == 0 && !slices.ContainsFunc(h.driver.ListViolations(), expected.MatchString) {
			ctx, cancel := context.WithTimeout(h.t.Context(), freshnessTarget+10*time.Second)
			defer cancel()
			err = h.driver.Verify(ctx, h.tenants)
		}
		violations := h.driver.ListViolations()
		for _, problem := range problems {
			violations = append(violations, fmt.Sprintf("%+v", problem))
		}
		if index := slices.IndexFunc(violations, expected.MatchString); index >= 0 {
			h.t.Log("the checker reports:", h.explainViolations(violations[index : index+1])[0])
			return nil
		}
		return errors.Join(fmt.Errorf("it reports %q", violations), err)
	})
}
