// Command zorvane runs a node of any role or a whole development cluster, and is the client of the API.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/cli"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// commands lists the subcommands. Each has a method Run(ctx context.Context) error.
type commands struct {
	Version kong.VersionFlag `env:"-" help:"Print the version."`

	Login       cli.LoginCommand       `cmd:"" group:"Events" help:"Sign in through the OpenID Connect provider, and print a token that replaces a key."`
	Ingest      cli.IngestCommand      `cmd:"" group:"Events" help:"Store the events of files or standard input."`
	Query       cli.QueryCommand       `cmd:"" group:"Events" help:"Run an SQL query."`
	Search      cli.SearchCommand      `cmd:"" group:"Events" help:"Print the newest events that match a search."`
	Trace       cli.TraceCommand       `cmd:"" group:"Events" help:"Print the spans and logs of one trace."`
	Export      cli.ExportCommand      `cmd:"" group:"Events" help:"Write all matching events as NDJSON."`
	Context     cli.ContextCommand     `cmd:"" group:"Events" help:"Print the lines of one source around an event."`
	Patterns    cli.PatternsCommand    `cmd:"" group:"Events" help:"Group messages into patterns, or compare them with an earlier range."`
	Services    cli.ServicesCommand    `cmd:"" group:"Events" help:"Print the services of the spans and their callers, with rates, errors and latency."`
	Alert       cli.AlertCommand       `cmd:"" group:"Events" help:"Create, test, list and silence alerts."`
	Tables      cli.TablesCommand      `cmd:"" group:"Events" help:"List the tables that the key may use."`
	Differences cli.DifferencesCommand `cmd:"" group:"Events" help:"List the values that distinguish some events from the others."`
	Tail        cli.TailCommand        `cmd:"" group:"Events" help:"Print events as they arrive."`
	Dashboard   cli.DashboardCommand   `cmd:"" group:"Events" help:"List, get, put and delete dashboards, as JSON files."`
	SavedSearch cli.SavedSearchCommand `cmd:"" group:"Events" help:"List, get, put and delete saved searches, as JSON files."`
	Usage       cli.UsageCommand       `cmd:"" group:"Events" help:"Print the billable usage of the key's tenant, by table and hour."`
	Rules       cli.RulesCommand       `cmd:"" group:"Events" help:"Show and replace the rules that drop and redact new events."`
	Deletion    cli.DeletionCommand    `cmd:"" aliases:"deletions" group:"Events" help:"Delete the events that match a condition, and follow their erasure."`

	Status  cli.StatusCommand  `cmd:"" group:"Administration" help:"Show nodes, partitions and tenants, and fail if the cluster has a problem."`
	Tenant  cli.TenantCommand  `cmd:"" group:"Administration" help:"Create, change, list and delete tenants."`
	Key     cli.KeyCommand     `cmd:"" group:"Administration" help:"Create, list and revoke API keys."`
	Node    cli.NodeCommand    `cmd:"" group:"Administration" help:"List, drain and remove nodes."`
	Queries cli.QueriesCommand `cmd:"" group:"Administration" help:"List and cancel running queries."`
	Audit   cli.AuditCommand   `cmd:"" group:"Administration" help:"Print the log of administrative changes."`
	Cluster cli.ClusterCommand `cmd:"" group:"Administration" help:"Raise the cluster version after an upgrade."`

	Server serverCommands `embed:""`
}

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commands{},
		kong.Name("zorvane"),
		kong.Description("A multi-tenant store for logs, spans and events. Start with: zorvane dev --demo"),
		kong.DefaultEnvars("ZORVANE"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"version": fmt.Sprintf("zorvane %s %s %s/%s", release.GetName(), runtime.Version(), runtime.GOOS, runtime.GOARCH)},
		kong.Bind(cli.Streams{Input: os.Stdin, Output: os.Stdout, Errors: os.Stderr}),
		kong.BindTo(ctx, (*context.Context)(nil)))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser, arguments := newParser(ctx), os.Args[1:]
	if len(arguments) == 0 || arguments[0] == "help" {
		arguments = append(arguments[min(len(arguments), 1):], "--help")
	}
	parsed, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	if err := parsed.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "zorvane: error:", cli.FormatError(err))
		parser.Exit(1)
	}
}
