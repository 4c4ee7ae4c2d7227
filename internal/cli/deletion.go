package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// erasurePollInterval paces `deletion show --wait`.
const erasurePollInterval = time.Second

// DeletionCommand is `zorvane deletion`.
type DeletionCommand struct {
	Create deletionCreateCommand `cmd:"" help:"Delete the events that match, after showing their number."`
	List   deletionListCommand   `cmd:"" help:"List the tenant's deletions."`
	Show   deletionShowCommand   `cmd:"" aliases:"get" help:"Print the state of a deletion."`
}

type deletionCreateCommand struct {
	KeyFlags
	filterFlags
	rangeFlags
	confirmationFlag
	JSONFlag
	DryRun    bool   `env:"-" help:"Only count the events."`
	Reference string `env:"-" help:"Text to keep with the deletion, such as a ticket number. The search and the predicate are not kept."`
}

func (c *deletionCreateCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	request := api.DeletionRequest{EventFilter: c.getFilter(), Reference: c.Reference, DryRun: c.DryRun || !c.Yes}
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	} else if len(c.Search) == 0 && c.Where == "" {
		return errors.New("no events are selected: give search terms or --where, which is --where true for all events of the time range")
	}
	deletion, err := tenantClient.DeleteEvents(ctx, request)
	for _, warning := range deletion.Warnings {
		streams.printNotice("Warning: %s", warning)
	}
	if err == nil && request.DryRun && !c.DryRun {
		if err = c.confirmDeletion(ctx, streams, tenantClient, deletion); err == nil {
			request.DryRun = false
			deletion, err = tenantClient.DeleteEvents(ctx, request)
		}
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		return writeIndentedJSON(streams.Output, deletion)
	case c.DryRun:
		_, err = fmt.Fprintf(streams.Output, "%s events of %s match. Nothing was deleted.\n", humanize.Comma(deletion.Matched), deletion.Table)
		return err
	}
	streams.printNotice("Deleted %s events of %s. `zorvane deletion show %s --wait` returns once they are erased.", humanize.Comma(deletion.Matched), deletion.Table, deletion.ID)
	_, err = fmt.Fprintln(streams.Output, deletion.ID)
	return err
}

func (c *deletionCreateCommand) confirmDeletion(ctx context.Context, streams Streams, tenantClient *client.Client, counted api.Deletion) error {
	identity, err := tenantClient.GetIdentity(ctx)
	if err != nil {
		return err
	}
	events := fmt.Sprintf("%s events of %s", humanize.Comma(counted.Matched), counted.Table)
	if !c.askConfirmation(ctx, streams, fmt.Sprintf("This deletes %s in the tenant %s for good.", events, identity.ID), identity.ID) {
		return fmt.Errorf("nothing was deleted: %s match, and cannot be recovered, so confirm with --yes", events)
	}
	return nil
}

type deletionListCommand struct {
	KeyFlags
	JSONFlag
}

func (c *deletionListCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	deletions, err := tenantClient.ListDeletions(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, api.DeletionList{Deletions: deletions})
	}
	return writeDeletions(streams, deletions...)
}

func writeDeletions(streams Streams, deletions ...api.Deletion) error {
	rows := [][]string{{"ID", "CREATED", "TABLE", "MATCHED", "STATE", "WAITING FOR", "KEY", "REFERENCE"}}
	for _, d := range deletions {
		rows = append(rows, formatRow(d.ID, d.CreatedAt.Format(time.RFC3339), d.Table, d.Matched, d.State, d.WaitingFor, d.Key, d.Reference))
	}
	return writeTable(streams.Output, rows)
}

type deletionShowCommand struct {
	KeyFlags
	JSONFlag
	ID   string `arg:"" help:"ID of the deletion."`
	Wait bool   `env:"-" help:"Wait until the events are erased, which takes hours with the default backups."`
}

func (c *deletionShowCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	deletion, err := tenantClient.GetDeletion(ctx, c.ID)
	for reported := api.ErasureStage(""); err == nil && c.Wait && deletion.State != api.DeletionErased; deletion, err = tenantClient.GetDeletion(ctx, c.ID) {
		if deletion.WaitingFor != reported {
			reported = deletion.WaitingFor
			streams.printNotice("Waiting for: %s", reported)
		}
		retry.Sleep(ctx, erasurePollInterval)
	}
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, deletion)
	}
	return writeDeletions(streams, deletion)
}
