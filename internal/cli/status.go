package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/retry"
)

const (
	statusPollInterval = 500 * time.Millisecond
	listedTenantCount  = 10
)

// StatusCommand is `zorvane status`.
type StatusCommand struct {
	AdminFlags
	JSONFlag
	All  bool          `env:"-" help:"List every partition and tenant, instead of the busiest tenants."`
	Wait time.Duration `env:"-" placeholder:"TIMEOUT" help:"First wait up to this long for the cluster to be healthy."`
}

// Run prints the state of the cluster, and fails if it has a problem.
func (c *StatusCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		status, err := admin.GetClusterStatus(ctx)
		for deadline := time.Now().Add(c.Wait); time.Now().Before(deadline); status, err = admin.GetClusterStatus(ctx) {
			if err == nil && len(listProblems(status)) == 0 || err != nil && !client.IsRetryable(err) || !retry.Sleep(ctx, statusPollInterval) {
				break
			}
		}
		if err != nil {
			return err
		}
		if c.JSON {
			err = writeIndentedJSON(streams.Output, status)
		} else {
			err = c.writeStatus(streams.Output, status)
		}
		if problems := listProblems(status); len(problems) > 0 {
			return fmt.Errorf("the cluster is not healthy:\n  %s", strings.Join(problems, "\n  "))
		}
		return err
	})
}

// listProblems returns the reasons why stopping another node could cost availability.
func listProblems(status api.ClusterStatus) (problems []string) {
	if status.Stale {
		problems = append(problems, "the metastore has no quorum, so this status may be out of date")
	}
	if len(status.Partitions) == 0 {
		problems = append(problems, "no partition exists: the cluster needs a catalog and three queue nodes")
	}
	for _, n := range status.Nodes {
		if !n.Ready && (!n.Draining || countPartitions(status, n.Name) > 0) {
			problems = append(problems, fmt.Sprintf("node %s: %s", n.Name, n.Reason))
		}
	}
	for _, partition := range status.Partitions {
		if partition.State == "active" && partition.Error != "" {
			problems = append(problems, fmt.Sprintf("partition %d: %s", partition.ID, partition.Error))
		} else if partition.State == "active" && partition.Kind != "claims" && partition.Writer == "" {
			problems = append(problems, fmt.Sprintf("partition %d has no writer", partition.ID))
		}
	}
	return problems
}

// countPartitions returns the number of partitions that a queue node holds or a writer owns.
func countPartitions(status api.ClusterStatus, nodeName string) (count int) {
	for _, partition := range status.Partitions {
		if partition.Writer == nodeName || slices.Contains(partition.Members, nodeName) {
			count++
		}
	}
	return count
}

func (c *StatusCommand) writeStatus(output io.Writer, status api.ClusterStatus) error {
	tables := [][][]string{buildNodeTable(status), buildPartitionTable(status.Partitions, c.All), buildTenantTable(status.Tenants, c.All)}
	for index, table := range tables {
		if index > 0 {
			fmt.Fprintln(output)
		}
		if err := writeTable(output, table); err != nil {
			return err
		}
	}
	return nil
}

func buildNodeTable(status api.ClusterStatus) [][]string {
	rows := [][]string{{"NODE", "ROLE", "STATE", "PARTITIONS", "URL"}}
	for _, n := range status.Nodes {
		state := "down"
		if n.Ready {
			state = "ready"
		} else if n.Live {
			state = "not ready"
		}
		if n.Draining {
			state += ", draining"
		}
		partitions := "-"
		if n.Role == "queue" || n.Role == "writer" {
			partitions = fmt.Sprint(countPartitions(status, n.Name))
		}
		rows = append(rows, formatRow(n.Name, n.Role, state, partitions, n.URL))
	}
	return rows
}

func buildPartitionTable(partitions []api.PartitionStatus, isComplete bool) [][]string {
	if isComplete {
		rows := [][]string{{"PARTITION", "KIND", "STATE", "MEMBERS", "WRITER", "RESERVED FOR", "BACKLOG RECORDS", "BACKLOG"}}
		for _, p := range partitions {
			rows = append(rows, formatRow(p.ID, p.Kind, p.State, strings.Join(p.Members, ","), cmp.Or(p.Writer, "-"), cmp.Or(p.ReservedFor, "-"),
				p.LagRecords, cmp.Or(p.Error, humanize.IBytes(uint64(p.LagBytes)))))
		}
		return rows
	}
	rows := [][]string{{"PARTITION KIND", "COUNT", "BACKLOG RECORDS", "BACKLOG"}}
	for _, kind := range []string{"shared", "overflow", "claims"} {
		var count, recordCount, byteCount int64
		for _, p := range partitions {
			if p.Kind == kind {
				count, recordCount, byteCount = count+1, recordCount+int64(p.LagRecords), byteCount+p.LagBytes
			}
		}
		rows = append(rows, formatRow(kind, count, humanize.Comma(recordCount), humanize.IBytes(uint64(byteCount))))
	}
	return rows
}

func buildTenantTable(tenants []api.TenantStatus, isComplete bool) [][]string {
	tenants = slices.SortedStableFunc(slices.Values(tenants), func(a, b api.TenantStatus) int {
		return cmp.Compare(b.Usage.EventsPerSecond, a.Usage.EventsPerSecond)
	})
	rows := [][]string{{"TENANT", "EVENTS/S", "ACCEPTED EVENTS", "QUERIES", "THROTTLES", "SHARD"}}
	for index, t := range tenants {
		if index == listedTenantCount && !isComplete {
			return append(rows, []string{fmt.Sprintf("(%d more)", len(tenants)-index)})
		}
		var throttleCount int64
		for _, count := range t.Usage.Throttles {
			throttleCount += count
		}
		rows = append(rows, formatRow(t.ID, humanize.Comma(int64(t.Usage.EventsPerSecond)), humanize.Comma(t.Usage.AcceptedEvents),
			humanize.Comma(t.Usage.Queries), humanize.Comma(throttleCount), slices.Concat(t.Shard.Shared, t.Shard.Overflow)))
	}
	return rows
}
