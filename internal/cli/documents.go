package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/client"
)

// documentCommands get and put one kind of documents as JSON files.
type documentCommands struct {
	List   documentListCommand   `cmd:"" help:"List their IDs and titles."`
	Get    documentGetCommand    `cmd:"" help:"Print one as JSON, or save some or all as files."`
	Put    documentPutCommand    `cmd:"" help:"Create or replace one for each JSON file."`
	Delete documentDeleteCommand `cmd:"" help:"Delete one."`
}

// DashboardCommand is `zorvane dashboard`.
type DashboardCommand struct{ documentCommands }

// BeforeApply selects the collection of the subcommands.
func (*DashboardCommand) BeforeApply(parsed *kong.Context) error {
	parsed.Bind(collection("dashboards"))
	return nil
}

// SavedSearchCommand is `zorvane saved-search`.
type SavedSearchCommand struct{ documentCommands }

// BeforeApply selects the collection of the subcommands.
func (*SavedSearchCommand) BeforeApply(parsed *kong.Context) error {
	parsed.Bind(collection("searches"))
	return nil
}

// collection is the name of a kind of documents in their path and in the reply that lists them.
type collection string

func (c collection) formatPath(id string) string {
	return "/v1/" + string(c) + "/" + url.PathEscape(id)
}

// document is a definition, and the members that all kinds have.
type document struct {
	ID         string `json:"id"`
	Title      string `json:"title"`
	definition json.RawMessage
}

func (d *document) UnmarshalJSON(data []byte) error {
	type members document
	d.definition = bytes.Clone(data)
	return json.Unmarshal(data, (*members)(d))
}

func (c collection) listDocuments(ctx context.Context, tenantClient *client.Client, streams Streams) (documents []document, err error) {
	var reply map[string]json.RawMessage
	if err := tenantClient.CallJSON(ctx, http.MethodGet, "/v1/"+string(c), nil, &reply); err != nil {
		return nil, err
	}
	if string(reply["stale"]) == "true" {
		streams.printNotice("The metadata store has no quorum, so recent changes may be missing.")
	}
	return documents, json.Unmarshal(reply[string(c)], &documents)
}

type documentListCommand struct{ KeyFlags }

func (c *documentListCommand) Run(ctx context.Context, streams Streams, kind collection) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	documents, err := kind.listDocuments(ctx, tenantClient, streams)
	if err != nil {
		return err
	}
	rows := [][]string{{"ID", "TITLE"}}
	for _, listed := range documents {
		rows = append(rows, formatRow(listed.ID, listed.Title))
	}
	return writeTable(streams.Output, rows)
}

type documentGetCommand struct {
	KeyFlags
	IDs             []string `arg:"" optional:"" name:"id" help:"IDs (with --output-directory, the default is all)."`
	OutputDirectory string   `env:"-" short:"d" type:"path" placeholder:"DIRECTORY" help:"Write each to ID.json in this directory."`
}

func (c *documentGetCommand) Run(ctx context.Context, streams Streams, kind collection) error {
	if c.OutputDirectory == "" && len(c.IDs) != 1 {
		return errors.New("name one ID, or add --output-directory to save several or all")
	}
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	documents := make([]document, len(c.IDs))
	for index, id := range c.IDs {
		err = cmp.Or(err, tenantClient.CallJSON(ctx, http.MethodGet, kind.formatPath(id), nil, &documents[index]))
	}
	if len(c.IDs) == 0 {
		documents, err = kind.listDocuments(ctx, tenantClient, streams)
	}
	if err != nil {
		return err
	} else if c.OutputDirectory == "" {
		return writeDefinition(streams.Output, documents[0].definition)
	}
	if err := os.MkdirAll(c.OutputDirectory, 0o777); err != nil {
		return err
	}
	for _, stored := range documents {
		var text bytes.Buffer
		if err := cmp.Or(writeDefinition(&text, stored.definition), os.WriteFile(filepath.Join(c.OutputDirectory, filepath.Base(stored.ID)+".json"), text.Bytes(), 0o666)); err != nil {
			return err
		}
	}
	streams.printNotice("Wrote %s to %s.", formatCount(int64(len(documents)), "file"), c.OutputDirectory)
	return nil
}

// htmlEscapePattern matches each escape of a JSON string. Those of <, > and & make SQL hard to read.
var htmlEscapePattern = regexp.MustCompile(`\\(u003[ce]|u0026|.)`)

// writeDefinition writes indented JSON with the members in their stored order, so that a file changes only with its document.
func writeDefinition(output io.Writer, definition json.RawMessage) error {
	var indented bytes.Buffer
	if err := json.Indent(&indented, definition, "", "  "); err != nil {
		return err
	}
	text := htmlEscapePattern.ReplaceAllStringFunc(indented.String(), func(escape string) string {
		return cmp.Or(map[string]string{`\u003c`: "<", `\u003e`: ">", `\u0026`: "&"}[escape], escape)
	})
	_, err := fmt.Fprintln(output, text)
	return err
}

type documentPutCommand struct {
	KeyFlags
	Files []string `arg:"" name:"file" help:"JSON files, or - for standard input. Without the member id, a file's name is its ID."`
}

// Run stores nothing if a file cannot be read. If the server refuses one, it goes on with the others.
func (c *documentPutCommand) Run(ctx context.Context, streams Streams, kind collection) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	documents := make([]document, len(c.Files))
	for index, name := range c.Files {
		if documents[index], err = readDocument(name, streams.Input); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if first := slices.IndexFunc(documents, func(other document) bool { return other.ID == documents[index].ID }); first < index {
			return fmt.Errorf("%s and %s both have the id %q", c.Files[first], name, documents[index].ID)
		}
	}
	var errs []error
	for index, read := range documents {
		if err := tenantClient.CallJSON(ctx, http.MethodPut, kind.formatPath(read.ID), read.definition, nil); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", c.Files[index], err))
		}
	}
	streams.printNotice("Stored %d of %s.", len(documents)-len(errs), formatCount(int64(len(documents)), "file"))
	return errors.Join(errs...)
}

func readDocument(name string, standardInput io.Reader) (read document, err error) {
	data, err := readTextFile(name, standardInput)
	if err != nil {
		return read, err
	}
	if err := json.Unmarshal(data, &read); err != nil {
		return read, fmt.Errorf("expected one JSON object: %w", err)
	}
	if read.ID = cmp.Or(read.ID, strings.TrimSuffix(filepath.Base(name), ".json")); read.ID == "-" {
		return read, errors.New("the object has no member id")
	}
	return read, nil
}

type documentDeleteCommand struct {
	KeyFlags
	ID string `arg:"" help:"ID, from the list."`
}

func (c *documentDeleteCommand) Run(ctx context.Context, kind collection) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	return tenantClient.CallJSON(ctx, http.MethodDelete, kind.formatPath(c.ID), nil, nil)
}
