// Command zorvane runs a node of any role or a whole development cluster, and is the client of the API.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/cli"
)

// commands lists the subcommands. Each has a method Run(ctx context.Context) error.
type commands struct {
	Version kong.VersionFlag `env:"-" help:"Print the version."`

	Ingest cli.IngestCommand `cmd:"" group:"Events" help:"Store the events of files or standard input."`
	Query  cli.QueryCommand  `cmd:"" group:"Events" help:"Run an SQL query."`
	Tail   cli.TailCommand   `cmd:"" group:"Events" help:"Print events as they arrive."`

	Status cli.StatusCommand `cmd:"" group:"Administration" help:"Show nodes, partitions and tenants, and fail if the cluster has a problem."`
	Tenant cli.TenantCommand `cmd:"" group:"Administration" help:"Create, change, list and delete tenants."`
	Key    cli.KeyCommand    `cmd:"" group:"Administration" help:"Create, list and revoke API keys."`
	Node   cli.NodeCommand   `cmd:"" group:"Administration" help:"List, drain and remove nodes."`

	Gateway      gatewayCommand      `cmd:"" group:"Roles" help:"Run a gateway, which serves the public API."`
	Metastore    metastoreCommand    `cmd:"" group:"Roles" help:"Run a member of the metadata store."`
	Queue        queueCommand        `cmd:"" group:"Roles" help:"Run a queue node, which replicates acknowledged requests until they are committed."`
	Catalog      catalogCommand      `cmd:"" group:"Roles" help:"Run a catalog, which lists files and may be elected controller."`
	Compactor    compactorCommand    `cmd:"" group:"Roles" help:"Run a compactor, which merges files."`
	QueryWorker  queryWorkerCommand  `cmd:"" group:"Roles" help:"Run a query worker, which coordinates queries and scans files."`
	ObjectStore  objectStoreCommand  `cmd:"" group:"Roles" help:"Run an S3 server over a local directory."`
	Writer       writerCommand       `cmd:"" group:"Roles" help:"Run a writer, which turns queue records into Parquet files."`
	Deduplicator deduplicatorCommand `cmd:"" group:"Roles" help:"Run a deduplicator, which picks one copy of each request."`

	Dev            devCommand            `cmd:"" group:"Tools" help:"Run a whole cluster on this machine."`
	Bench          benchCommand          `cmd:"" group:"Tools" help:"Load a cluster, check every answer, and report speed and CPU."`
	MetastoreAdmin metastoreAdminCommand `cmd:"" group:"Tools" help:"Manage the members and backups of the metadata store."`
	Verify         verifyCommand         `cmd:"" group:"Tools" help:"Check the metadata against the stored objects, and look for leaked objects."`
	Credentials    credentialsCommand    `cmd:"" group:"Tools" help:"Print what Prometheus needs to scrape the nodes."`
}

// version is set by the release script. Other builds report the version that the go command recorded.
var version string

func getVersion() string {
	if info, isFound := debug.ReadBuildInfo(); isFound && version == "" {
		return info.Main.Version
	}
	return version
}

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commands{},
		kong.Name("zorvane"),
		kong.Description("A multi-tenant store for logs, spans and events. Start with: zorvane dev --demo"),
		kong.DefaultEnvars("ZORVANE"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"version": fmt.Sprintf("zorvane %s %s %s/%s", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)},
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
