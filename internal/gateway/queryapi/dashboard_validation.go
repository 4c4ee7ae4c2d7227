package queryapi

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// panelTypes are those that the web UI draws. A panel without a type is a table.
var panelTypes = []string{"line", "bar", "stat", "top", "table"}

// validateContents checks the title, and the type and SQL syntax of each panel. It accepts any value that stored has, so that
// a dashboard from a release without these checks can be edited.
func validateContents(dashboard, stored api.Dashboard) error {
	if strings.TrimSpace(dashboard.Title) == "" && dashboard.Title != stored.Title {
		return errors.New("title is blank")
	}
	storedTypes, storedStatements := map[string]bool{}, map[string]bool{}
	for _, panel := range stored.Panels {
		storedTypes[panel.Type], storedStatements[panel.SQL] = true, true
	}
	for index, panel := range dashboard.Panels {
		if panel.Type != "" && !slices.Contains(panelTypes, panel.Type) && !storedTypes[panel.Type] {
			return fmt.Errorf("panels[%d].type is %.100q: expected one of %s", index, panel.Type, strings.Join(panelTypes, ", "))
		}
		if storedStatements[panel.SQL] {
			continue
		}
		// The parser reads $interval as a name, which is valid wherever the web UI's replacement is.
		if _, err := sql.Parse(panel.SQL, sql.DuckDB); err != nil {
			return fmt.Errorf("panels[%d].sql is invalid: %w", index, err)
		}
	}
	return nil
}

// maxVariableCount bounds the queries for choices that the web UI sends when it opens a dashboard.
const maxVariableCount = 20

var (
	variableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,62}$`)
	durationPattern     = regexp.MustCompile(`^[1-9][0-9]{0,5}[smhdw]([0-9]{1,6}[smhdw]){0,4}$`)
)

func validateDashboard(dashboard api.Dashboard) error {
	switch {
	case dashboard.Title == "":
		return errors.New("title is empty")
	case dashboard.RefreshSeconds < 0:
		return fmt.Errorf("refresh_seconds is %d: expected 0 or more", dashboard.RefreshSeconds)
	case len(dashboard.Variables) > maxVariableCount:
		return fmt.Errorf("variables has %d elements: the limit is %d", len(dashboard.Variables), maxVariableCount)
	}
	if index := slices.IndexFunc(dashboard.Panels, func(panel api.Panel) bool { return panel.SQL == "" }); index >= 0 {
		return fmt.Errorf("panels[%d].sql is empty", index)
	}
	for index, variable := range dashboard.Variables {
		if err := validateVariable(variable, dashboard.Variables[:index]); err != nil {
			return fmt.Errorf("variables[%d].%w", index, err)
		}
	}
	return validateOptionalDuration("compare", dashboard.Compare)
}

// validateVariable returns an error that starts with the name of a member.
func validateVariable(variable api.Variable, earlier []api.Variable) error {
	switch {
	case !variableNamePattern.MatchString(variable.Name):
		return fmt.Errorf("name is %.100q: expected letters, digits and underscores, without the $", variable.Name)
	case variable.Name == "interval" || slices.ContainsFunc(earlier, func(other api.Variable) bool { return other.Name == variable.Name }):
		return fmt.Errorf("name is %q, but $%[1]s is already defined", variable.Name)
	case variable.SQL == "":
		return nil
	case len(variable.Values) > 0:
		return errors.New("sql is set beside values: expected either")
	}
	if _, err := sql.Parse(variable.SQL, sql.DuckDB); err != nil {
		return fmt.Errorf("sql is invalid: %w", err)
	}
	return nil
}

func validateOptionalDuration(name, text string) error {
	if text != "" && !durationPattern.MatchString(text) {
		return fmt.Errorf("%s is %.100q: expected a duration such as 15m, 12h or 7d", name, text)
	}
	return nil
}
