package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
)

// RulesCommand is `zorvane rules`.
type RulesCommand struct {
	Show  rulesShowCommand  `cmd:"" aliases:"get" help:"Print the rules as JSON."`
	Put   rulesPutCommand   `cmd:"" help:"Replace all rules by those of a JSON file."`
	Clear rulesClearCommand `cmd:"" help:"Remove all rules."`
}

type rulesShowCommand struct{ KeyFlags }

func (c *rulesShowCommand) Run(ctx context.Context, streams Streams) error {
	caller, err := c.connect(nil)
	if err != nil {
		return err
	}
	list, err := caller.GetRules(ctx)
	if err != nil {
		return err
	}
	return writeIndentedJSON(streams.Output, list)
}

type rulesPutCommand struct {
	KeyFlags
	File string `arg:"" help:"File with {\"rules\": [...]} or only the array, or - for standard input."`
}

func (c *rulesPutCommand) Run(ctx context.Context, streams Streams) error {
	caller, err := c.connect(nil)
	if err != nil {
		return err
	}
	contents, err := readTextFile(c.File, streams.Input)
	if err != nil {
		return fmt.Errorf("read the rules: %w", err)
	}
	var body json.RawMessage
	if err := json.Unmarshal(contents, &body); err != nil {
		return fmt.Errorf("%s is not valid JSON, in which a pattern's backslash is written twice: %w", c.File, err)
	}
	if body[0] == '[' {
		body = fmt.Appendf(nil, `{"rules":%s}`, body)
	}
	var stored api.RuleList
	if err := caller.CallJSON(ctx, http.MethodPut, "/v1/rules", body, &stored); err != nil {
		return err
	}
	streams.printNotice("Stored %d rules. They apply to new events within 5 s.", len(stored.Rules))
	return nil
}

type rulesClearCommand struct{ KeyFlags }

func (c *rulesClearCommand) Run(ctx context.Context) error {
	caller, err := c.connect(nil)
	if err != nil {
		return err
	}
	return caller.PutRules(ctx)
}
