//go:build unix

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

const commandsPreamble = `# Commands

Every command but the [server roles](configuration.md). Results go to standard output, and everything else to standard error. The exit status is 1 after a failure, and 80 after a usage error.
[Client behaviour](../internal/cli/README.md) covers retries, failover and output. ` + "`GOOS=windows go build ./cmd/zorvane`" + ` builds the client commands for Windows.

` + "`go test ./cmd/zorvane -update`" + ` generates this page.

## Connection flags

A client command needs a key or the admin token. Set these as ` + "`ZORVANE_URL`, `ZORVANE_CA_FILE`, `ZORVANE_KEY` and `ZORVANE_ADMIN_TOKEN`" + `.

`

var connectionFlagNames = []string{"url", "ca-file", "key", "admin-token"}

// renderCommand renders command and its subcommands. It omits the flags whose rows are in omittedRows.
func renderCommand(command *kong.Node, omittedRows []string) string {
	section := ""
	for _, argument := range command.Positional {
		section += fmt.Sprintf("| `%s` | | %s |\n", argument.ShortSummary(), argument.Help)
	}
	for _, f := range command.Flags {
		if row := renderFlagRow(f); !f.Hidden && !slices.Contains(omittedRows, row) {
			section += row
		}
	}
	if section != "" {
		section = "\n" + flagTableHeader + section
	}
	name := command.Name
	for parent := command.Parent; parent != nil; parent = parent.Parent {
		name = parent.Name + " " + name
	}
	section = fmt.Sprintf("\n### %s\n\n%s\n%s", name, command.Help, section)
	for _, child := range command.Children {
		if !child.Hidden {
			section += renderCommand(child, omittedRows)
		}
	}
	return section
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	commands := newParser(t.Context()).Model.Children
	var connectionRows []string
	for _, command := range commands {
		for _, f := range command.Flags {
			isConnectionFlag := (command.Name == "query" || command.Name == "status") && slices.Contains(connectionFlagNames, f.Name)
			if row := renderFlagRow(f); isConnectionFlag && !slices.Contains(connectionRows, row) {
				connectionRows = append(connectionRows, row)
			}
		}
	}
	page := commandsPreamble + flagTableHeader + strings.Join(connectionRows, "")
	for _, group := range []string{"Events", "Administration", "Tools"} {
		page += "\n## " + group + "\n"
		for _, command := range commands {
			if command.Group.Title == group {
				page += renderCommand(command, connectionRows)
			}
		}
	}
	requireCurrentPage(t, "cli.md", page)
}
