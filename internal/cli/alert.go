package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// AlertCommand is `zorvane alert`.
type AlertCommand struct {
	Put       alertPutCommand       `cmd:"" help:"Create a rule, or change the given members of one."`
	List      alertListCommand      `cmd:"" help:"List the rules and their states."`
	Get       alertGetCommand       `cmd:"" help:"Show a rule with its pending and firing instances."`
	History   alertHistoryCommand   `cmd:"" help:"List when a rule fired and was resolved."`
	Test      alertTestCommand      `cmd:"" help:"Show when a rule would have fired in the past. Nothing is saved or sent."`
	Delete    alertDeleteCommand    `cmd:"" help:"Delete a rule, and resolve its firing instances."`
	Silence   alertSilenceCommand   `cmd:"" help:"Hold back the notifications of a rule, or of instances with some labels."`
	Silences  alertSilencesCommand  `cmd:"" help:"List the silences that have not ended."`
	Unsilence alertUnsilenceCommand `cmd:"" help:"End a silence."`
}

// ruleFlags define a rule. They override the members of --file, or else of the saved rule.
type ruleFlags struct {
	File         string            `env:"-" short:"f" placeholder:"PATH" help:"JSON of the whole rule, as alert get --json prints it, or - for standard input."`
	SQL          string            `env:"-" name:"sql" help:"Query. Each row of its result is one instance, and its group keys are the labels."`
	Title        string            `env:"-" help:"Summary in notifications (default: the ID)."`
	Description  *string           `env:"-" help:"Further text in notifications, such as a link to a runbook."`
	Range        string            `env:"-" placeholder:"AGE" help:"Time range of each query (default: 5m)."`
	Every        string            `env:"-" placeholder:"AGE" help:"Interval between queries, at least 10s (default: 1m)."`
	For          string            `env:"-" placeholder:"AGE" help:"Time for which a row must persist before it fires (default: 0s)."`
	Delay        string            `env:"-" placeholder:"AGE" help:"Time to wait for the late events of a range (default: 0s)."`
	Webhook      *string           `env:"-" xor:"destination" placeholder:"URL" help:"Receiver of the JSON of Alertmanager's webhooks."`
	Alertmanager *string           `env:"-" xor:"destination" placeholder:"URL" help:"Base URL of an Alertmanager."`
	Label        map[string]string `env:"-" mapsep:"none" placeholder:"NAME=VALUE" help:"Label of every instance. These replace the rule's labels."`
	Param        map[string]string `env:"-" mapsep:"none" placeholder:"NAME=VALUE" help:"Value of $$NAME in the query. These replace the rule's values."`
}

func readRuleFile(path string, input io.Reader) (api.AlertRule, error) {
	data, err := readTextFile(path, input)
	var alert api.Alert
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(&alert); err == nil && decoder.More() {
			err = errors.New("expected one JSON object")
		}
	}
	if err != nil {
		return alert.AlertRule, fmt.Errorf("read --file: %w", err)
	}
	return alert.AlertRule, nil
}

// buildRule returns the rule with id, which is empty for one without an ID.
func (f *ruleFlags) buildRule(ctx context.Context, tenantClient *client.Client, id string, input io.Reader) (rule api.AlertRule, err error) {
	if f.File != "" {
		rule, err = readRuleFile(f.File, input)
	} else if id != "" {
		var saved api.Alert
		if saved, err = tenantClient.GetAlert(ctx, id); client.GetStatus(err) == http.StatusNotFound && f.SQL != "" {
			err = nil
		} else if client.GetStatus(err) == http.StatusNotFound {
			err = fmt.Errorf("%w; a new rule needs --sql or --file", err)
		}
		rule = saved.AlertRule
	}
	rule.ID, rule.SQL, rule.Title, rule.Description = cmp.Or(id, rule.ID), cmp.Or(f.SQL, rule.SQL), cmp.Or(f.Title, rule.Title, id), *cmp.Or(f.Description, &rule.Description)
	if f.Webhook != nil || f.Alertmanager != nil {
		rule.AlertDestination = api.AlertDestination{Webhook: *cmp.Or(f.Webhook, new("")), Alertmanager: *cmp.Or(f.Alertmanager, new(""))}
	}
	if len(f.Label) > 0 {
		rule.Labels = f.Label
	}
	if len(f.Param) > 0 {
		rule.Params = encodeParameters(f.Param)
	}
	return rule, cmp.Or(err, setDuration(&rule.Range, "--range", f.Range), setDuration(&rule.Every, "--every", f.Every),
		setDuration(&rule.For, "--for", f.For), setDuration(&rule.Delay, "--delay", f.Delay))
}

// setDuration leaves target unchanged if text is empty.
func setDuration(target *tenant.Duration, flag, text string) error {
	if text == "" {
		return nil
	}
	duration, err := parseAge(text)
	if err != nil {
		return fmt.Errorf("%s is %q: expected a duration such as 30s, 5m or 7d", flag, text)
	}
	*target = tenant.Duration(duration)
	return nil
}

func printWarnings(streams Streams, warnings []string) {
	for _, warning := range warnings {
		streams.printNotice("Warning: %s.", warning)
	}
}

func formatPairs(pairs map[string]string) string {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		texts = append(texts, fmt.Sprintf("%s=%q", name, pairs[name]))
	}
	return cmp.Or(strings.Join(texts, " "), "-")
}

func formatOptionalTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}

func writeInstances(output io.Writer, instances []api.AlertInstance) error {
	rows := [][]string{{"STATE", "SINCE", "UNTIL", "NOTIFICATION", "LABELS", "VALUES"}}
	for _, i := range instances {
		labels := formatPairs(i.Labels)
		if i.IsErased {
			labels = "(erased)"
		}
		rows = append(rows, formatRow(i.State, formatOptionalTime(cmp.Or(i.StartsAt, i.ActiveAt)), formatOptionalTime(i.EndsAt), cmp.Or(i.Notification, "-"), labels, formatPairs(i.Values)))
	}
	return writeTable(output, rows)
}

type alertArgument struct {
	KeyFlags
	ID string `arg:"" help:"ID of the rule."`
}

type alertPutCommand struct {
	alertArgument
	ruleFlags
}

func (c *alertPutCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	rule, err := c.buildRule(ctx, tenantClient, c.ID, streams.Input)
	if err != nil {
		return err
	}
	saved, err := tenantClient.PutAlert(ctx, rule)
	if err != nil {
		return pointAtMistake(err, rule.SQL)
	}
	streams.printNotice("Saved alert %s, which queries the last %v every %v.", saved.ID, saved.Range, saved.Every)
	if saved.AlertDestination == (api.AlertDestination{}) {
		streams.printNotice("It notifies nobody: add --webhook or --alertmanager.")
	}
	printWarnings(streams, saved.Warnings)
	return nil
}

type alertListCommand struct {
	KeyFlags
	JSONFlag
}

func (c *alertListCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	list, err := tenantClient.ListAlerts(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, list)
	}
	rows := [][]string{{"ID", "STATE", "FIRING", "EVERY", "RANGE", "TITLE", "PROBLEM"}}
	for _, alert := range list.Alerts {
		rows = append(rows, formatRow(alert.ID, alert.State, alert.FiringCount, alert.Every, alert.Range, alert.Title, cmp.Or(alert.Reason, alert.DeliveryError, "-")))
	}
	return writeTable(streams.Output, rows)
}

type alertGetCommand struct {
	alertArgument
	JSONFlag
}

func (c *alertGetCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	alert, err := tenantClient.GetAlert(ctx, c.ID)
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, alert)
	}
	printWarnings(streams, alert.Warnings)
	rows := slices.DeleteFunc([][]string{
		{"Title", alert.Title}, {"State", string(alert.State)}, {"Reason", alert.Reason}, {"Evaluated through", formatOptionalTime(alert.EvaluatedThrough)},
		{"Query", strings.Join(strings.Split(alert.SQL, "\n"), " ")}, {"Schedule", fmt.Sprintf("the last %v, every %v, for %v", alert.Range, alert.Every, alert.For)},
		{"Webhook", alert.Webhook}, {"Alertmanager", alert.Alertmanager}, {"Delivery error", alert.DeliveryError},
	}, func(row []string) bool { return row[1] == "" })
	if err := writeTable(streams.Output, rows); err != nil || len(alert.Instances) == 0 {
		return err
	}
	if fmt.Fprintln(streams.Output); alert.TruncatedCount > 0 {
		streams.printNotice("Warning: %s of the result are beyond the limit on instances, or have the labels of another row.", formatCount(int64(alert.TruncatedCount), "row"))
	}
	return writeInstances(streams.Output, alert.Instances)
}

type alertHistoryCommand struct {
	alertArgument
	JSONFlag
}

func (c *alertHistoryCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	history, err := tenantClient.GetAlertHistory(ctx, c.ID)
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, history)
	}
	return writeInstances(streams.Output, history.Instances)
}

type alertTestCommand struct {
	KeyFlags
	ID string `arg:"" optional:"" help:"ID of a saved rule. Without it, give --sql or --file."`
	ruleFlags
	rangeFlags
	JSONFlag
}

func (c *alertTestCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	rule, err := c.buildRule(ctx, tenantClient, c.ID, streams.Input)
	timeRange, rangeErr := c.parseRange()
	if err = cmp.Or(err, rangeErr); err != nil {
		return err
	}
	outcome, err := tenantClient.TestAlert(ctx, rule, timeRange)
	if err != nil {
		return pointAtMistake(err, rule.SQL)
	}
	printWarnings(streams, outcome.Warnings)
	streams.printNotice("%s in %s, %v apart.", formatCount(int64(len(outcome.Instances)), "instance"), formatCount(int64(outcome.WindowCount), "window"), outcome.Step)
	if c.JSON {
		return writeIndentedJSON(streams.Output, outcome)
	}
	return writeInstances(streams.Output, outcome.Instances)
}

type alertDeleteCommand struct{ alertArgument }

func (c *alertDeleteCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	if err := tenantClient.DeleteAlert(ctx, c.ID); err != nil {
		return err
	}
	streams.printNotice("Deleted alert %s.", c.ID)
	return nil
}
