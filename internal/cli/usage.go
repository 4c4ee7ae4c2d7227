package cli

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// usageFlags select and format a listing of usage.
type usageFlags struct {
	Start  string `env:"-" help:"First hour: a time, a date, a month such as 2027-01, or an age such as 7d (default: the oldest)."`
	End    string `env:"-" help:"Time before which the last hour starts, in the same forms (default: none)."`
	Step   string `env:"-" default:"hour" enum:"hour,day,month" help:"Length of a row: hour, day or month, in UTC."`
	Format string `env:"-" short:"o" default:"table" enum:"table,json,csv" help:"Output: table, json or csv."`
}

func (f usageFlags) printUsage(ctx context.Context, streams Streams, caller *client.Client, path string, parameters url.Values) error {
	parameters.Set("step", f.Step)
	for name, text := range map[string]string{"start": f.Start, "end": f.End} {
		if _, err := time.Parse("2006-01", text); err == nil {
			text += "-01"
		}
		if bound, err := parseTime("--"+name, text, time.Now()); err != nil {
			return err
		} else if bound != nil {
			parameters.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	if f.Format != "table" {
		parameters.Set("format", f.Format)
		return caller.CopyUsage(ctx, path, parameters, streams.Output)
	}
	listed, err := caller.ListUsage(ctx, path, parameters)
	if err != nil {
		return err
	}
	layout := map[string]string{api.UsageStepHour: "2006-01-02 15:04", api.UsageStepDay: time.DateOnly, api.UsageStepMonth: "2006-01"}[f.Step]
	rows := [][]string{{"TENANT", "TABLE", "UTC", "EVENTS", "INGESTED", "STORED", "QUERIES", "READ", "CPU SECONDS"}}
	for _, row := range listed {
		rows = append(rows, formatRow(row.Tenant, row.Table, row.Hour.Format(layout), humanize.Comma(row.Events), humanize.IBytes(uint64(row.IngestedBytes)),
			humanize.IBytes(uint64(row.StoredBytes)), humanize.Comma(row.Queries), humanize.IBytes(uint64(row.ReadBytes)), fmt.Sprintf("%.3f", row.CPUSeconds)))
	}
	return writeTable(streams.Output, rows)
}

// UsageCommand is `zorvane usage`.
type UsageCommand struct {
	KeyFlags
	usageFlags
}

// Run implements the command.
func (c *UsageCommand) Run(ctx context.Context, streams Streams) error {
	caller, err := c.connect(nil)
	if err != nil {
		return err
	}
	return c.printUsage(ctx, streams, caller, client.TenantUsagePath, url.Values{})
}

type tenantUsageCommand struct {
	AdminFlags
	usageFlags
	Tenant *string `arg:"" optional:"" help:"Tenant ID, also of a deleted tenant (default: all)."`
}

func (c *tenantUsageCommand) Run(ctx context.Context, streams Streams) error {
	parameters := url.Values{}
	if c.Tenant != nil {
		parameters.Set("tenant", *c.Tenant)
	}
	return c.useClient(func(admin *client.Client) error {
		return c.printUsage(ctx, streams, admin, client.AdminUsagePath, parameters)
	})
}

type tenantSuspendCommand struct{ tenantArgument }

func (c *tenantSuspendCommand) Run(ctx context.Context, streams Streams) error {
	return c.setSuspended(ctx, streams, true, "Suspended tenant %s. Its events are kept until their retention ends.")
}

type tenantResumeCommand struct{ tenantArgument }

func (c *tenantResumeCommand) Run(ctx context.Context, streams Streams) error {
	return c.setSuspended(ctx, streams, false, "Resumed tenant %s.")
}

func (a tenantArgument) setSuspended(ctx context.Context, streams Streams, isSuspended bool, noticeFormat string) error {
	return a.useClient(func(admin *client.Client) error {
		_, err := admin.SetTenantSuspended(ctx, a.Tenant, isSuspended)
		if err == nil {
			streams.printNotice(noticeFormat, a.Tenant)
		}
		return err
	})
}
