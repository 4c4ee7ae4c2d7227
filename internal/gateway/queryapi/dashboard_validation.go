package queryapi

import (
	"errors"
	"fmt"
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
