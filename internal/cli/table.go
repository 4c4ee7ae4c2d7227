package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/zorvane/zorvane/internal/tenant"
)

// TablesCommand is `zorvane tables`.
type TablesCommand struct {
	KeyFlags
	JSONFlag
}

// Run lists the tables that the key may use.
func (c *TablesCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	list, err := tenantClient.ListTables(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return writeIndentedJSON(streams.Output, list)
	}
	rows := [][]string{{"TABLE", "RETENTION"}}
	for _, table := range list.Tables {
		rows = append(rows, formatRow(table.Name, table.Retention))
	}
	return writeTable(streams.Output, rows)
}

// The name of a table's retention among the limits is tableLimitPrefix + TABLE + tableLimitSuffix.
const (
	tableLimitPrefix = tenant.TablesLimitName + "."
	tableLimitSuffix = ".retention"
)

// assignTableLimit applies an assignment of the form tables.NAME.retention=VALUE to limits.
func assignTableLimit(limits map[string]any, assignment string) error {
	path, value, _ := strings.Cut(assignment, "=")
	name, hasSuffix := strings.CutSuffix(strings.TrimPrefix(path, tableLimitPrefix), tableLimitSuffix)
	retention, err := parseAge(value)
	if !hasSuffix || err != nil && value != defaultLimitValue {
		return fmt.Errorf("%q is not tables.NAME.retention=DURATION, such as tables.audit.retention=400d", assignment)
	}
	tables, exists := limits[tenant.TablesLimitName].(map[string]any)
	if !exists {
		tables = map[string]any{}
		limits[tenant.TablesLimitName] = tables
	}
	if tables[name] = map[string]string{}; value != defaultLimitValue {
		tables[name] = map[string]string{"retention": retention.String()}
	}
	return nil
}

// resolveDefaultRetentions gives the tenant's retention to each table that limits resets and that has its own. The server would keep that.
func resolveDefaultRetentions(limits map[string]any, current *tenant.Tenant) {
	retention := current.Limits.Retention.String()
	if changed, isChanged := limits["retention"]; isChanged {
		retention, _ = changed.(string)
	}
	tables, _ := limits[tenant.TablesLimitName].(map[string]any)
	for table := range current.Limits.Tables {
		if changes, isChanged := tables[table.String()].(map[string]string); isChanged && len(changes) == 0 {
			changes["retention"] = cmp.Or(retention, tenant.DefaultRetention.String())
		}
	}
}

// describeLoweredRetentions returns what an update to the limits next removes, or "". setsRetention is false if it omits the tenant's retention.
func describeLoweredRetentions(current *tenant.Tenant, next tenant.Limits, setsRetention bool) string {
	var consequences []string
	if setsRetention && next.Retention < current.Limits.Retention {
		consequences = append(consequences, fmt.Sprintf("lowers the retention from %v to %v, which removes all of the tenant's older events", current.Limits.Retention, next.Retention))
	}
	for _, table := range current.ListTables() {
		if limits, isSet := next.Tables[table]; isSet && limits.Retention != 0 && limits.Retention < current.GetRetentionPolicy(table).Retention {
			consequences = append(consequences, fmt.Sprintf("lowers the retention of the table %s from %v to %v, which removes its older events",
				table, current.GetRetentionPolicy(table).Retention, limits.Retention))
		}
	}
	return strings.Join(consequences, ", and ")
}
