// Command zorvane runs a node of any role or a whole development cluster, and is the client of the API.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/node"
)

// commands lists the subcommands. Each has a method Run(ctx context.Context) error.
type commands struct {
	// Roles.
	Gateway     gatewayCommand     `cmd:"" help:"Run a gateway, which serves the public API."`
	Metastore   metastoreCommand   `cmd:"" help:"Run a member of the metadata store."`
	Queue       queueCommand       `cmd:"" help:"Run a queue node, which replicates acknowledged requests until they are committed."`
	Catalog     catalogCommand     `cmd:"" help:"Run a catalog, which lists files and may be elected controller."`
	Compactor   compactorCommand   `cmd:"" help:"Run a compactor, which merges files."`
	QueryWorker queryWorkerCommand `cmd:"" help:"Run a query worker, which coordinates queries and scans files."`
	ObjectStore objectStoreCommand `cmd:"" help:"Run an S3 server over a local directory."`

	// Operations.
	Dev    devCommand    `cmd:"" help:"Run a whole cluster on this machine."`
	Verify verifyCommand `cmd:"" help:"Check the metadata against the stored objects, and look for leaked objects."`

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

// runNode starts a node of role and calls run, which returns when ctx ends.
func runNode(ctx context.Context, role string, flags node.Flags, run func(*node.Node) error) error {
	n, err := node.Start(role, flags)
	if err != nil {
		return err
	}
	defer n.Close()
	slog.SetDefault(n.Logger)
	n.Logger.Info("node started", "role", role, "url", n.URL)
	if err := run(n); ctx.Err() == nil {
		return err
	}
	return nil
}
