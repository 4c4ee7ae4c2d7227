// Command zorvane runs a node of any role or a whole development cluster, and is the client of the API.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists the subcommands. Each has a method Run(ctx context.Context) error.
type commands struct {
	// Roles.
	Gateway      gatewayCommand      `cmd:"" help:"Run a gateway, which serves the public API."`
	Metastore    metastoreCommand    `cmd:"" help:"Run a member of the metadata store."`
	Queue        queueCommand        `cmd:"" help:"Run a queue node, which replicates acknowledged requests until they are committed."`
	Catalog      catalogCommand      `cmd:"" help:"Run a catalog, which lists files and may be elected controller."`
	Compactor    compactorCommand    `cmd:"" help:"Run a compactor, which merges files."`
	QueryWorker  queryWorkerCommand  `cmd:"" help:"Run a query worker, which coordinates queries and scans files."`
	ObjectStore  objectStoreCommand  `cmd:"" help:"Run an S3 server over a local directory."`
	Writer       writerCommand       `cmd:"" help:"Run a writer, which turns queue records into Parquet files."`
	Deduplicator deduplicatorCommand `cmd:"" help:"Run a deduplicator, which picks one copy of each request."`

	// Operations.
	Dev            devCommand            `cmd:"" help:"Run a whole cluster on this machine."`
	Bench          benchCommand          `cmd:"" help:"Load a cluster, check every answer, and report speed and CPU."`
	MetastoreAdmin metastoreAdminCommand `cmd:"" help:"Manage the members and backups of the metadata store."`
	Verify         verifyCommand         `cmd:"" help:"Check the metadata against the stored objects, and look for leaked objects."`

	// Clients.
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands{},
		kong.Name("zorvane"),
		kong.Description("A multi-tenant store for logs, spans and events."),
		kong.DefaultEnvars("ZORVANE"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
