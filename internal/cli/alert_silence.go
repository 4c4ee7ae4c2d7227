package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

type alertSilenceCommand struct {
	KeyFlags
	ID       string    `arg:"" optional:"" help:"ID of the rule. Without it, the silence applies to every rule."`
	Label    []string  `env:"-" sep:"none" placeholder:"NAME=VALUE" help:"Silence only the instances with this label. With several, they must have all."`
	Duration string    `env:"-" short:"d" default:"1h" placeholder:"AGE" help:"Length of the silence."`
	Start    time.Time `env:"-" placeholder:"TIME" help:"Start of the silence, such as 2027-01-08T04:00:00Z (default: now)."`
	Comment  string    `env:"-" help:"Reason for the silence."`
}

// parseMatchers refuses the syntax of Alertmanager's other matchers, which as a literal label would silence nothing.
func parseMatchers(ruleID string, labels []string) (map[string]string, error) {
	matchers := map[string]string{}
	if ruleID != "" {
		matchers["alertname"] = ruleID
	}
	for _, label := range labels {
		name, value, hasValue := strings.Cut(label, "=")
		switch earlier, isRepeated := matchers[name]; {
		case !hasValue || strings.HasSuffix(name, "!") || strings.IndexAny(value, `~="`) == 0:
			return nil, fmt.Errorf("--label is %q: expected NAME=VALUE without quotes, since a silence supports only equality, and not !=, =~ or !~", label)
		case isRepeated && earlier != value:
			return nil, fmt.Errorf("--label %s is both %q and %q, which no instance has: create a silence for each value", name, earlier, value)
		}
		matchers[name] = value
	}
	return matchers, nil
}

// Run prints the ID of the new silence.
func (c *alertSilenceCommand) Run(ctx context.Context, streams Streams) error {
	const idLength = 12
	tenantClient, err := c.connect(nil)
	silence := api.Silence{ID: strings.ToLower(rand.Text()[:idLength]), StartsAt: c.Start, Comment: c.Comment}
	var matcherErr error
	silence.Matchers, matcherErr = parseMatchers(c.ID, c.Label)
	if err = cmp.Or(err, matcherErr, setDuration(&silence.Duration, "--duration", c.Duration)); err != nil {
		return err
	}
	if c.ID != "" {
		if _, err := tenantClient.GetAlert(ctx, c.ID); err != nil { // A mistyped ID would silence nothing.
			return err
		}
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
