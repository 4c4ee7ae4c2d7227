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
	"github.com/zorvane/zorvane/internal/platform/retry"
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

// Run prints the state of the cluster, and fails if a problem has the severity error.
func (c *StatusCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		status, err := admin.GetClusterStatus(ctx)
		for deadline := time.Now().Add(c.Wait); time.Now().Before(deadline); status, err = admin.GetClusterStatus(ctx) {
			if err == nil && status.IsHealthy() || err != nil && !client.IsRetryable(err) || !retry.Sleep(ctx, statusPollInterval) {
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
		var messages []string
		for _, problem := range status.Problems {
			if problem.Severity == api.SeverityError {
				messages = append(messages, problem.Message)
			} else {
				streams.printNotice("%s: %s", problem.Severity, problem.Message)
			}
		}
		if len(messages) > 0 {
			return fmt.Errorf("the cluster is not healthy:\n  %s", strings.Join(messages, "\n  "))
		}
		return err
	})
}

func (c *StatusCommand) writeStatus(output io.Writer, status api.ClusterStatus) error {
	tables := [][][]string{buildNodeTable(status), buildVersionTable(status), buildPartitionTable(status.Partitions, c.All), buildTenantTable(status.Tenants, c.All)}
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
	rows := [][]string{{"NODE", "ROLE", "STATE", "PARTITIONS", "URL", "ZONE", "RELEASE"}}
	for index, n := range slices.Concat(status.Nodes, status.StoppedNodes) {
		state := "down"
		switch {
		case index >= len(status.Nodes):
			state = "stopped"
		case n.Ready:
			state = "ready"
		case n.Live:
			state = "not ready"
		}
		if n.Draining {
			state += ", draining"
		}
		partitions := "-"
		if n.Role == "queue" || n.Role == "writer" {
			partitions = fmt.Sprint(status.CountPartitions(n.Name))
		}
		rows = append(rows, formatRow(n.Name, n.Role, state, partitions, n.URL, cmp.Or(n.Zone, "-"), cmp.Or(n.Release, "-")))
	}
	return rows
}

func buildPartitionTable(partitions []api.PartitionStatus, isComplete bool) [][]string {
	if isComplete {
		rows := [][]string{{"PARTITION", "KIND", "STATE", "MEMBERS", "WRITER", "RESERVED FOR", "BACKLOG RECORDS", "BACKLOG", "BACKLOG AGE"}}
		for _, p := range partitions {
			rows = append(rows, formatRow(p.ID, p.Kind, p.State, strings.Join(p.Members, ","), cmp.Or(p.Writer, "-"), cmp.Or(p.ReservedFor, "-"),
				p.LagRecords, cmp.Or(p.Error, humanize.IBytes(uint64(p.LagBytes))), formatLag(p.LagSeconds)))
		}
		return rows
	}
	rows := [][]string{{"PARTITION KIND", "COUNT", "BACKLOG RECORDS", "BACKLOG", "BACKLOG AGE"}}
	for _, kind := range []string{"shared", "overflow", "claims"} {
		var count, recordCount, byteCount int64
		var lagSeconds float64
		for _, p := range partitions {
			if p.Kind == kind {
				count, recordCount, byteCount = count+1, recordCount+int64(p.LagRecords), byteCount+p.LagBytes
				lagSeconds = max(lagSeconds, p.LagSeconds)
			}
		}
		rows = append(rows, formatRow(kind, count, humanize.Comma(recordCount), humanize.IBytes(uint64(byteCount)), formatLag(lagSeconds)))
	}
	return rows
}

func formatLag(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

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
