package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/client"
)

// QueriesCommand is `zorvane queries`.
type QueriesCommand struct {
	List   queriesListCommand   `cmd:"" default:"withargs" help:"List the running queries of all tenants."`
	Cancel queriesCancelCommand `cmd:"" help:"Cancel a running query."`
}

type queriesListCommand struct {
	AdminFlags
	JSONFlag
}

func (c *queriesListCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		list, err := admin.ListRunningQueries(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, list)
		}
		if len(list.Unreachable) > 0 {
			streams.printNotice("Warning: the queries of %s are missing, because those workers did not answer.", strings.Join(list.Unreachable, ", "))
		}
		rows := [][]string{{"ID", "TENANT", "SECONDS", "SQL"}}
		for _, query := range list.Queries {
			rows = append(rows, formatRow(query.ID, query.Tenant, query.ElapsedSeconds, fmt.Sprintf("%.120s", strings.Join(strings.Fields(query.SQL), " "))))
		}
		return writeTable(streams.Output, rows)
	})
}

type queriesCancelCommand struct {
	AdminFlags
	ID string `arg:"" help:"ID of the query, from queries list."`
}

func (c *queriesCancelCommand) Run(ctx context.Context) error {
	return c.useClient(func(admin *client.Client) error { return admin.CancelQuery(ctx, c.ID) })
}

// AuditCommand is `zorvane audit`.
type AuditCommand struct {
	AdminFlags
	JSONFlag
	Limit  int    `env:"-" short:"n" default:"100" help:"Number of entries, at most 1,000."`
	Before string `env:"-" placeholder:"ID" help:"Continue after the entry with this ID."`
}

// Run prints the newest administrative changes.
func (c *AuditCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		log, err := admin.ReadAuditLog(ctx, c.Before, c.Limit)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, log)
		}
		rows := [][]string{{"TIME", "CLIENT", "ACTOR", "REQUEST", "OUTCOME", "ID", "BODY"}}
		for _, entry := range log.Entries {
			actor := cmp.Or(entry.User, "admin token")
			if entry.Tenant != "" {
				actor = entry.Tenant + "/" + entry.Key + entry.User
			}
			rows = append(rows, formatRow(entry.Time.Format(time.RFC3339), entry.Client, actor, entry.Request, entry.Outcome, entry.ID, entry.Body))
		}
		return writeTable(streams.Output, rows)
	})
}

type tenantStorageCommand struct {
	tenantArgument
	JSONFlag
}

func (c *tenantStorageCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		report, err := admin.GetStorageReport(ctx, c.Tenant)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, report)
		}
		rows := [][]string{{"DAY", "TABLE", "EVENTS", "BYTES"}}
		for _, day := range report.Days {
			rows = append(rows, formatRow(day.Day, day.Table, day.Events, day.Bytes))
		}
		return writeTable(streams.Output, rows)
	})
}
