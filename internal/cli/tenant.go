package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// TenantCommand is `zorvane tenant`.
type TenantCommand struct {
	Create  tenantCreateCommand  `cmd:"" help:"Create a tenant."`
	Update  tenantUpdateCommand  `cmd:"" help:"Change some limits of a tenant, and keep the others."`
	Show    tenantShowCommand    `cmd:"" aliases:"get" help:"Print a tenant's limits, usage and shard as JSON."`
	List    tenantListCommand    `cmd:"" help:"List the tenants."`
	Storage tenantStorageCommand `cmd:"" help:"Print a tenant's stored events and bytes per day."`
	Usage   tenantUsageCommand   `cmd:"" help:"Print the billable usage of one or all tenants, by table and hour."`
	Suspend tenantSuspendCommand `cmd:"" help:"Refuse a tenant's ingest and queries, and keep its data."`
	Resume  tenantResumeCommand  `cmd:"" help:"End a tenant's suspension."`
	Delete  tenantDeleteCommand  `cmd:"" help:"Delete a tenant with its keys, dashboards and events."`
}

type tenantArgument struct {
	AdminFlags
	Tenant string `arg:"" help:"Tenant ID."`
}

type tenantCreateCommand struct {
	tenantArgument
	Limits []string `arg:"" optional:"" name:"limit=value" help:"Limits, such as ingest_events_per_second=1000 retention=7d tables.audit.retention=400d."`
}

func (c *tenantCreateCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		if _, err := admin.GetTenant(ctx, c.Tenant); err == nil {
			return fmt.Errorf("tenant %q exists: `zorvane tenant update` changes its limits", c.Tenant)
		} else if client.GetStatus(err) != http.StatusNotFound {
			return err
		}
		limits := map[string]any{}
		if err := assignLimits(limits, c.Limits); err != nil {
			return err
		}
		created, err := admin.CreateTenant(ctx, c.Tenant, limits)
		return reportLimits(streams, created, err)
	})
}

type tenantUpdateCommand struct {
	tenantArgument
	confirmationFlag
	Limits []string `arg:"" name:"limit=value" help:"Limits to change, such as tables.audit.retention=400d, which also declares the table. The value \"default\" resets one."`
}

func (c *tenantUpdateCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		current, err := admin.GetTenant(ctx, c.Tenant)
		if err != nil {
			return err
		}
		limits := map[string]any{}
		if err := assignLimits(limits, c.Limits); err != nil {
			return err
		}
		resolveDefaultRetentions(limits, &current)
		// Invalid limits are refused before the question.
		encoded, err := json.Marshal(limits)
		if err != nil {
			return err
		}
		next, err := tenant.ParseLimits(encoded)
		if err != nil {
			return err
		}
		_, setsRetention := limits["retention"]
		if consequence := describeLoweredRetentions(&current, next, setsRetention); consequence != "" {
			if !c.askConfirmation(ctx, streams, "This "+consequence+".", c.Tenant) {
				return fmt.Errorf("tenant %q was not changed: the update %s, so confirm with --yes", c.Tenant, consequence)
			}
		}
		updated, err := admin.UpdateTenant(ctx, c.Tenant, limits)
		return reportLimits(streams, updated, err)
	})
}

// convertLimits returns limits by their JSON names, with exact numbers.
func convertLimits(limits tenant.Limits) (values map[string]any) {
	encoded, _ := json.Marshal(limits) // Limits always encodes, as an object.
	decoder := json.NewDecoder(strings.NewReader(string(encoded)))
	decoder.UseNumber()
	_ = decoder.Decode(&values)
	return values
}

// assignLimits applies assignments of the form NAME=VALUE to limits.
func assignLimits(limits map[string]any, assignments []string) error {
	defaults := convertLimits(tenant.DefaultLimits())
	for _, assignment := range assignments {
		if strings.HasPrefix(assignment, tenant.TablesLimitName) {
			if err := assignTableLimit(limits, assignment); err != nil {
				return err
			}
			continue
		}
		name, value, hasValue := strings.Cut(assignment, "=")
		if name = strings.ReplaceAll(name, "-", "_"); !hasValue || defaults[name] == nil {
			return fmt.Errorf("%q is not LIMIT=VALUE with one of the limits %s", assignment, strings.Join(slices.Sorted(maps.Keys(defaults)), ", "))
		}
		var err error
		if limits[name], err = parseLimit(value, defaults[name]); err != nil {
			return fmt.Errorf("limit %s is %q: expected a value like its default, %v", name, value, defaults[name])
		}
	}
	return nil
}

// reportLimits prints the limits of a tenant whose change succeeded.
func reportLimits(streams Streams, stored tenant.Tenant, err error) error {
	if err != nil {
		return err
	}
	rows := [][]string{{"LIMIT", "VALUE"}}
	values := convertLimits(stored.Limits)
	delete(values, tenant.TablesLimitName)
	for table, limits := range stored.Limits.Tables {
		values[tableLimitPrefix+table.String()+tableLimitSuffix] = limits.Retention
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		rows = append(rows, formatRow(name, values[name]))
	}
	return writeTable(streams.Output, rows)
}

// defaultLimitValue resets a limit.
const defaultLimitValue = "default"

// parseLimit converts text to the type of defaultValue. The server gives a nil limit its default.
func parseLimit(text string, defaultValue any) (any, error) {
	if text == defaultLimitValue {
		return nil, nil
	}
	switch defaultValue := defaultValue.(type) {
	case bool:
		return strconv.ParseBool(text)
	case string:
		if _, err := time.ParseDuration(defaultValue); err != nil {
			return text, nil //nolint:nilerr // The limit is not a duration.
		}
		duration, err := parseAge(text)
		return duration.String(), err
	default:
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
			return integer, nil
		}
		return strconv.ParseFloat(text, 64)
	}
}

type tenantShowCommand struct{ tenantArgument }

func (c *tenantShowCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		status, err := admin.GetTenantUsage(ctx, c.Tenant)
		if err != nil {
			return err
		}
		return writeIndentedJSON(streams.Output, status)
	})
}

type tenantListCommand struct {
	AdminFlags
	JSONFlag
}

func (c *tenantListCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		tenants, err := admin.ListTenants(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, api.TenantList{Tenants: tenants})
		}
		rows := [][]string{{"TENANT", "EVENTS/S LIMIT", "QUERY CONCURRENCY", "WEIGHT", "RETENTION", "SUSPENDED"}}
		for _, t := range tenants {
			rows = append(rows, formatRow(t.ID, humanize.Comma(t.Limits.IngestEventsPerSecond), t.Limits.QueryConcurrency, t.Limits.Weight, t.Limits.Retention, t.IsSuspended))
		}
		return writeTable(streams.Output, rows)
	})
}

type tenantDeleteCommand struct {
	tenantArgument
	confirmationFlag
}

func (c *tenantDeleteCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		if !c.Yes {
			if err := checkTenantExists(ctx, admin, c.Tenant); err != nil {
				return err
			}
		}
		if !c.askConfirmation(ctx, streams, "This deletes all of the tenant's events.", c.Tenant) {
			return fmt.Errorf("tenant %q was not deleted: its events cannot be recovered, so confirm with --yes", c.Tenant)
		}
		revocation, err := admin.DeleteTenant(ctx, c.Tenant)
		return reportRevocation(streams, revocation, err)
	})
}

// checkTenantExists fails with 404 only if no restore would bring the tenant back.
func checkTenantExists(ctx context.Context, admin *client.Client, id string) error {
	_, err := admin.GetTenant(ctx, id)
	if client.GetStatus(err) != http.StatusNotFound {
		return err
	}
	if err = admin.WaitForTenantDeletion(ctx, id); client.GetStatus(err) != http.StatusNotFound {
		return err
	}
	if _, readErr := admin.GetTenant(ctx, id); client.GetStatus(readErr) != http.StatusNotFound {
		return readErr
	}
	return err // It names the nodes that have not confirmed the deletion.
}

// KeyCommand is `zorvane key`.
type KeyCommand struct {
	Create  keyCreateCommand  `cmd:"" help:"Create a key and print it. It cannot be shown again."`
	List    keyListCommand    `cmd:"" help:"List the IDs and scopes of a tenant's keys."`
	Revoke  keyRevokeCommand  `cmd:"" help:"Revoke a key."`
	Release keyReleaseCommand `cmd:"" help:"Store the requests that a cut-off gateway acknowledged after a key's revocation."`
	Discard keyDiscardCommand `cmd:"" help:"Delete the requests that a cut-off gateway acknowledged after a key's revocation."`
}

type keyCreateCommand struct {
	keyOwnerFlags
	Tenant string `arg:"" optional:"" help:"Tenant ID, which needs the admin token (default: the tenant of the API key)."`
	JSONFlag
	Scopes    []tenant.Scope `env:"-" aliases:"scope" default:"ingest,query" help:"What the key allows: ingest, read (queries and dashboards), query (read, and editing dashboards), admin (the tenant's keys, rules and deletions)."`
	Name      string         `env:"-" help:"Description of the key's user."`
	Tables    []tenant.Table `env:"-" aliases:"table" placeholder:"TABLE" help:"The only tables that the key may use (default: all)."`
	ExpiresIn string         `env:"-" placeholder:"DURATION" help:"Lifetime of the key, such as 12h or 90d (default: unlimited)."`
}

func (c *keyCreateCommand) Run(ctx context.Context, streams Streams) error {
	request := api.CreateKeyRequest{Scopes: c.Scopes, KeyOptions: tenant.KeyOptions{Name: c.Name, Tables: c.Tables}}
	if c.ExpiresIn != "" {
		lifetime, err := parseAge(c.ExpiresIn)
		if err != nil {
			return fmt.Errorf("--expires-in is %q: expected a duration such as 12h or 90d", c.ExpiresIn)
		}
		request.ExpiresAt = time.Now().Add(lifetime).UTC()
	}
	return c.useKeyStore(c.Tenant, func(store keyStore) error {
		key, err := store.createKey(ctx, request)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, key)
		}
		streams.printNotice("Created key %s of %s with the scopes %s.", key.ID, store.owner, formatScopes(key.Scopes))
		_, err = fmt.Fprintln(streams.Output, key.Secret)
		return err
	})
}

func formatScopes(scopes []tenant.Scope) string {
	names := make([]string, len(scopes))
	for index, scope := range scopes {
		names[index] = string(scope)
	}
	return strings.Join(names, ",")
}

type keyListCommand struct {
	keyOwnerFlags
	Tenant string `arg:"" optional:"" help:"Tenant ID, which needs the admin token (default: the tenant of the API key)."`
	JSONFlag
}

func (c *keyListCommand) Run(ctx context.Context, streams Streams) error {
	return c.useKeyStore(c.Tenant, func(store keyStore) error {
		keys, err := store.listKeys(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, api.KeyList{Keys: keys})
		}
		rows := [][]string{{"ID", "SCOPES", "TABLES", "EXPIRES", "NAME"}}
		for _, key := range keys {
			expiry := "never"
			if !key.ExpiresAt.IsZero() {
				expiry = key.ExpiresAt.UTC().Format(time.RFC3339)
			}
			rows = append(rows, formatRow(key.ID, formatScopes(key.Scopes), cmp.Or(strings.Join(key.Tables.ListNames(), ","), "all"), expiry, key.Name))
		}
		return writeTable(streams.Output, rows)
	})
}

type keyRevokeCommand struct {
	keyOwnerFlags
	Arguments []string `arg:"" name:"[tenant] key-id" help:"ID of the key, from key list. With a tenant ID before it, the command needs the admin token."`
}

func (c *keyRevokeCommand) Run(ctx context.Context, streams Streams) error {
	tenantID, keyID := "", c.Arguments[len(c.Arguments)-1]
	if len(c.Arguments) > 2 {
		return fmt.Errorf("the command has %d arguments: expected KEY_ID or TENANT KEY_ID", len(c.Arguments))
	} else if len(c.Arguments) == 2 {
		tenantID = c.Arguments[0]
	}
	return c.useKeyStore(tenantID, func(store keyStore) error {
		revocation, err := store.revokeKey(ctx, keyID)
		return reportRevocation(streams, revocation, err)
	})
}

// reportRevocation warns of what has not confirmed a revocation that succeeded.
func reportRevocation(streams Streams, revocation api.Revocation, err error) error {
	if len(revocation.Unconfirmed) > 0 {
		fmt.Fprintf(streams.Errors, "warning: these nodes have not saved the revocation, and may accept the key until they reach the cluster again: %s\n", strings.Join(revocation.Unconfirmed, ", "))
	}
	if err == nil && !revocation.BackedUp {
		fmt.Fprintln(streams.Errors, "warning: the revocation is not in the metadata store's backup yet")
	}
	return err
}
