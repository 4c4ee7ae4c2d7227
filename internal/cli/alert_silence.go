package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

type alertSilenceCommand struct {
	KeyFlags
	ID       string            `arg:"" optional:"" help:"ID of the rule. Without it, the silence applies to every rule."`
	Label    map[string]string `env:"-" mapsep:"none" placeholder:"NAME=VALUE" help:"Silence only the instances with this label."`
	Duration string            `env:"-" short:"d" default:"1h" placeholder:"AGE" help:"Length of the silence."`
	Start    time.Time         `env:"-" placeholder:"TIME" help:"Start of the silence, such as 2027-01-08T04:00:00Z (default: now)."`
	Comment  string            `env:"-" help:"Reason for the silence."`
}

// Run prints the ID of the new silence.
func (c *alertSilenceCommand) Run(ctx context.Context, streams Streams) error {
	const idLength = 12
	tenantClient, err := c.connect(nil)
	silence := api.Silence{ID: strings.ToLower(rand.Text()[:idLength]), Matchers: map[string]string{}, StartsAt: c.Start, Comment: c.Comment}
	if err = cmp.Or(err, setDuration(&silence.Duration, "--duration", c.Duration)); err != nil {
		return err
	}
	if maps.Copy(silence.Matchers, c.Label); c.ID != "" {
		if _, err := tenantClient.GetAlert(ctx, c.ID); err != nil { // A mistyped ID would silence nothing.
			return err
		}
		silence.Matchers["alertname"] = c.ID
	} else if len(c.Label) == 0 {
		return errors.New("expected the ID of a rule, or --label")
	}
	if silence, err = tenantClient.PutSilence(ctx, silence); err != nil {
		return err
	}
	streams.printNotice("Silenced %s until %s.", formatPairs(silence.Matchers), formatOptionalTime(silence.EndsAt))
	_, err = fmt.Fprintln(streams.Output, silence.ID)
	return err
}

type alertSilencesCommand struct {
	KeyFlags
	JSONFlag
}

func (c *alertSilencesCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	list, err := tenantClient.ListSilences(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, list)
	}
	rows := [][]string{{"ID", "FROM", "UNTIL", "MATCHERS", "COMMENT"}}
	for _, silence := range list.Silences {
		rows = append(rows, []string{silence.ID, formatOptionalTime(silence.StartsAt), formatOptionalTime(silence.EndsAt), formatPairs(silence.Matchers), silence.Comment})
	}
	return writeTable(streams.Output, rows)
}

type alertUnsilenceCommand struct {
	KeyFlags
	ID string `arg:"" help:"ID of the silence."`
}

func (c *alertUnsilenceCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	if err := tenantClient.DeleteSilence(ctx, c.ID); err != nil {
		return err
	}
	streams.printNotice("Ended silence %s.", c.ID)
	return nil
}
