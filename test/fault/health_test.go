package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/verify"
)

func (h *harness) callNode(ctx context.Context, name, method, path, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, h.GetNode(name).InternalURL+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := h.rpc.Do(request)
	if err != nil {
		return "", fmt.Errorf("call %s: %w", name, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s answered %s with %s", name, path, response.Status)
	}
	return string(text), err
}

// readMetrics returns a node's series and, under each bare name, their sum over all labels.
func (h *harness) readMetrics(ctx context.Context, name string) (map[string]float64, error) {
	text, err := h.callNode(ctx, name, http.MethodGet, "/metrics", "")
	metrics := map[string]float64{}
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if value, err := strconv.ParseFloat(fields[len(fields)-1], 64); err == nil {
			metrics[fields[0]] = value
			if metricName, _, hasLabels := strings.Cut(fields[0], "{"); hasLabels {
				metrics[metricName] += value
			}
		}
	}
	return metrics, err
}

// waitForMetric waits until a metric, summed over the named nodes, is at least minValue.
func (h *harness) waitForMetric(metricName string, minValue float64, names ...string) {
	h.t.Helper()
	h.waitUntil(fmt.Sprintf("%s reaches %v", metricName, minValue), func(ctx context.Context) error {
		var total float64
		for _, name := range names {
			metrics, err := h.readMetrics(ctx, name)
			if err != nil {
				return err
			}
			total += metrics[metricName]
		}
		if total < minValue {
			return fmt.Errorf("its value on %v is %v", names, total)
		}
		return nil
	})
}

func (h *harness) readMetric(metricName, name string) (value float64) {
	h.t.Helper()
	h.waitUntil(name+" reports its metrics", func(ctx context.Context) error {
		metrics, err := h.readMetrics(ctx, name)
		value = metrics[metricName]
		return err
	})
	return value
}

func (h *harness) listNames(role string) (names []string) {
	for _, n := range h.ListNodes(role) {
		names = append(names, n.Name)
	}
	return names
}

// leaderMetrics names, for each role that has leaders, a metric that is highest on the leader.
var leaderMetrics = map[string]string{
	"metastore": "zorvane_metastore_leader", "queue": "zorvane_queue_leader_partitions", "catalog": "zorvane_controller_elected",
}

// findLeader returns the Raft leader, the queue node with the most leaderships, or the controller.
func (h *harness) findLeader(role string) (leader string) {
	h.t.Helper()
	h.waitUntil(role+" has a leader", func(ctx context.Context) error {
		maxValue := 0.0
		for _, name := range h.listNames(role) {
			if metrics, _ := h.readMetrics(ctx, name); metrics[leaderMetrics[role]] > maxValue {
				leader, maxValue = name, metrics[leaderMetrics[role]]
			}
		}
		if maxValue == 0 {
			return errors.New("no node leads")
		}
		return nil
	})
	return leader
}

// checkNode returns nil if the node runs and, if it is a replica, has rejoined.
func (h *harness) checkNode(ctx context.Context, name string) error {
	metrics, err := h.readMetrics(ctx, name)
	switch n := h.GetNode(name); {
	case err != nil:
		return err
	case n.Role == "gateway":
		return client.New(client.Config{URLs: []string{n.URL}, MaxAttempts: 1, HTTPClient: http.DefaultClient}).CheckReady(ctx)
	case n.Role == "metastore" && metrics["zorvane_metastore_serving"] == 0:
		return fmt.Errorf("%s is not serving", name)
	case n.Role == "queue":
		_, isOpen := metrics["zorvane_queue_partitions"]
		if rejoining, damaged := metrics["zorvane_queue_rejoining_partitions"], metrics["zorvane_queue_damaged_entries"]; !isOpen || rejoining+damaged > 0 {
			return fmt.Errorf("%s has %v rejoining partitions and %v damaged entries", name, rejoining, damaged)
		}
	}
	return nil
}

func (h *harness) waitUntilRejoined(names ...string) {
	h.t.Helper()
	for _, name := range names {
		h.waitUntil(name+" has rejoined", func(ctx context.Context) error { return h.checkNode(ctx, name) })
	}
}

var errStaleStatus = errors.New("the status is stale")

// readStatus returns a current status in which every partition has answered.
func (h *harness) readStatus(ctx context.Context) (api.ClusterStatus, error) {
	// Scenarios that need the status during a fault leave gateway-1 alone.
	admin := client.New(client.Config{URLs: []string{h.GetNode("gateway-1").URL}, Token: devclustertest.AdminToken, MaxAttempts: 1, HTTPClient: http.DefaultClient})
	status, err := admin.GetClusterStatus(ctx)
	if status.Stale {
		return status, errStaleStatus
	}
	for _, partition := range status.Partitions {
		if partition.Error != "" {
			return status, fmt.Errorf("partition %d: %s", partition.ID, partition.Error)
		}
	}
	return status, err
}

// waitUntilCommitted waits until every record that is in the queue now has been committed and trimmed.
func (h *harness) waitUntilCommitted() {
	h.t.Helper()
	endOffsets := map[uint32]uint64{}
	h.waitUntil("the queue is committed", func(ctx context.Context) error {
		status, err := h.readStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if _, isKnown := endOffsets[partition.ID]; !isKnown {
				endOffsets[partition.ID] = partition.EndOffset
			}
			if trimmed := partition.EndOffset - partition.LagRecords; partition.Kind != "claims" && trimmed < endOffsets[partition.ID] {
				err = fmt.Errorf("partition %d of %q is at offset %d of %d", partition.ID, partition.Writer, trimmed, endOffsets[partition.ID])
			}
		}
		return err
	})
}

// waitUntilHealthy waits until the cluster has recovered by itself from all faults.
func (h *harness) waitUntilHealthy() {
	h.t.Helper()
	h.waitUntilRejoined(h.listNames("")...)
	h.waitUntil("every node is live and holds its partitions", func(ctx context.Context) error {
		status, err := h.readStatus(ctx)
		for _, n := range status.Nodes {
			if !n.Live {
				return fmt.Errorf("%s is not live", n.Name)
			}
		}
		// A queue node with an empty disk reports nothing to rejoin until it has learned of its partitions.
		for _, name := range h.listNames("queue") {
			metrics, _ := h.readMetrics(ctx, name)
			if count := countMemberships(status, name); int(metrics["zorvane_queue_partitions"]) < count {
				return fmt.Errorf("%s has %v of %d partitions", name, metrics["zorvane_queue_partitions"], count)
			}
			err = errors.Join(err, h.checkNode(ctx, name))
		}
		return err
	})
	h.waitUntilCommitted()
	h.waitUntil("no claim is deferred", func(ctx context.Context) error {
		status, err := h.readStatus(ctx)
		for _, problem := range status.Problems {
			if problem.Code == "records_quarantined" && strings.Contains(problem.Message, packmeta.ReasonClaimDeferred) {
				return errors.New(problem.Message)
			}
		}
		return err
	})
}

func countMemberships(status api.ClusterStatus, name string) (count int) {
	for _, partition := range status.Partitions {
		for _, member := range partition.Members {
			if member == name {
				count++
			}
		}
	}
	return count
}

// waitUntilQuarantineIsEmpty waits until no committed record is quarantined.
func (h *harness) waitUntilQuarantineIsEmpty() {
	h.t.Helper()
	h.waitUntil("no record is quarantined", func(context.Context) error {
		if output, _ := h.runVerify("--depth", "size", "--orphan-timeout", "0s"); !strings.Contains(output, " 0 quarantined records") {
			return fmt.Errorf("zorvane verify printed %q", output)
		}
		return nil
	})
}

// waitUntilRepaired waits until every object has all of its copies.
func (h *harness) waitUntilRepaired() {
	h.t.Helper()
	h.waitUntil("the objects are repaired", func(context.Context) error {
		problems, err := h.listObjectProblems()
		if len(problems) > 0 {
			return fmt.Errorf("%d problems, such as %+v", len(problems), problems[0])
		}
		return err
	})
}

// listObjectProblems returns the defects of the committed objects' copies that a listing reveals.
func (h *harness) listObjectProblems() ([]verify.Problem, error) {
	output, _ := h.runVerify("--depth", "size", "--orphan-timeout", "0s", "--json")
	var report verify.Report
	if err := json.NewDecoder(strings.NewReader(output[max(0, strings.Index(output, `{"snapshot"`)):])).Decode(&report); err != nil {
		return nil, fmt.Errorf("zorvane verify printed %q: %w", output, err)
	}
	return slices.DeleteFunc(report.Problems, func(p verify.Problem) bool { return p.Kind == verify.KindLeaked }), nil
}
