//go:build unix

package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the generated pages under docs/")

const flagTableHeader = "| flag | default | meaning |\n|---|---|---|\n"

const configurationPreamble = `# Configuration

The flags of every role. Each flag has an environment variable: ` + "`--data-dir` is `ZORVANE_DATA_DIR`" + `. A flag overrides its variable,
and a role ignores the variables of other roles. Pass secrets as variables, because other users can read a process's arguments.
Lists are comma-separated. A change needs a restart of the node. [Tenants' limits](limits.md) change at run time.

` + "`go test ./cmd/zorvane -update`" + ` generates this page.
`

func listRoles(t *testing.T) []*kong.Node {
	return slices.DeleteFunc(newParser(t.Context()).Model.Children, func(command *kong.Node) bool { return command.Group.Title != "Roles" })
}

// renderConfiguration lists each flag once, under the set of roles that have it.
func renderConfiguration(roles []*kong.Node) string {
	var rows, headings []string
	rolesByRow, rowsByHeading := map[string][]string{}, map[string]string{}
	for _, role := range roles {
		for _, f := range role.Flags {
			row := renderFlagRow(f)
			if rolesByRow[row] == nil {
				rows = append(rows, row)
			}
			rolesByRow[row] = append(rolesByRow[row], role.Name)
		}
	}
	slices.SortStableFunc(rows, func(a, b string) int { return len(rolesByRow[b]) - len(rolesByRow[a]) })
	for _, row := range rows {
		heading := strings.Join(rolesByRow[row], ", ")
		if len(rolesByRow[row]) == len(roles) {
			heading = "Every role"
		}
		if rowsByHeading[heading] == "" {
			headings = append(headings, heading)
		}
		rowsByHeading[heading] += row
	}
	page := configurationPreamble
	for _, heading := range headings {
		page += "\n## " + heading + "\n\n" + flagTableHeader + rowsByHeading[heading]
	}
	return page
}

// requireCurrentPage compares a generated page under docs/ with expected, after rewriting it if -update is set.
func requireCurrentPage(t *testing.T, name, expected string) {
	path := filepath.Join("../../docs", name)
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), "run: go test ./cmd/zorvane -update")
}

// renderFlagRow returns the row of f in a table with the header flagTableHeader.
func renderFlagRow(f *kong.Flag) string {
	name, defaultValue := "`--"+f.Name+"`", ""
	if f.Short != 0 {
		name = fmt.Sprintf("`-%c`, %s", f.Short, name)
	}
	if f.Required {
		defaultValue = "required"
	} else if f.Default != "" {
		defaultValue = "`" + f.Default + "`"
	}
	return fmt.Sprintf("| %s | %s | %s |\n", name, defaultValue, strings.ReplaceAll(f.Help, "|", `\|`))
}

func TestConfigurationReferenceIsCurrent(t *testing.T) {
	requireCurrentPage(t, "configuration.md", renderConfiguration(listRoles(t)))
}

func TestEveryFlagHasTheDocumentedVariable(t *testing.T) {
	for _, role := range listRoles(t) {
		for _, f := range role.Flags {
			require.Equal(t, []string{"ZORVANE_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))}, f.Envs)
		}
	}
}

func TestExampleDeploymentSetsOnlyKnownFlags(t *testing.T) {
	for _, role := range listRoles(t) {
		contents, err := os.ReadFile(filepath.Join("../../deploy/systemd", role.Name+".env"))
		require.NoError(t, err)
		require.NotContains(t, string(contents), "ZORVANE_BOOTSTRAP", "an installed file must not permit creating an empty cluster")
		for _, variable := range regexp.MustCompile(`(?m)^\w+`).FindAllString(string(contents), -1) {
			require.True(t, slices.ContainsFunc(role.Flags, func(f *kong.Flag) bool { return slices.Contains(f.Envs, variable) }), "%s has no %s", role.Name, variable)
		}
	}
}
