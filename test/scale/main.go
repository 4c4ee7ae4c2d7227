// Command scale holds the tools of the runs in docs/scale.md that `zorvane bench` lacks: it fills a test
// cluster with state that would take hours to ingest, and combines and plots the reports of several drivers.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

type commands struct {
	LoadLogs    loadLogsCommand    `cmd:"" help:"Add the corpus of the incident queries to a tenant, as compacted files."`
	LoadFiles   loadFilesCommand   `cmd:"" help:"Add generated files to a table of a tenant. No catalog may be running."`
	LinkObjects linkObjectsCommand `cmd:"" help:"Create the hard links of --links, or of bench --history-events, on one object store."`
	Record      recordCommand      `cmd:"" help:"Record the counters of this machine, and the metrics and profiles of its nodes."`
	LoadMonth   loadMonthCommand   `cmd:"" help:"Add the entries of 30 days, or more, at full scale, with small files. No catalog may be running."`
	LoadIDs     loadIDsCommand     `cmd:"" name:"load-ids" help:"Add files with distinct IDs to a tenant's logs. No catalog may be running."`
	LookUpIDs   lookUpIDsCommand   `cmd:"" name:"look-up-ids" help:"Time searches for the IDs of load-ids, and for absent ones."`
	LoadClaims  loadClaimsCommand  `cmd:"" help:"Claim generated request IDs, or check that earlier claims still win."`
	LoadCommits loadCommitsCommand `cmd:"" help:"Time the calls that writers make to an otherwise unused metastore."`
	Merge       mergeCommand       `cmd:"" help:"Print one report for all drivers of a run."`
	Plot        plotCommand        `cmd:"" help:"Plot a run as SVG."`
}

// clusterFlags locate a cluster.
type clusterFlags struct {
	Secret    string           `required:"" help:"Cluster secret."`
	Metastore metastore.Config `embed:""`
}

func (f clusterFlags) connect() (*rpc.Credentials, *metastore.Client, error) {
	credentials, err := rpc.NewCredentials(f.Secret)
	if err != nil {
		return nil, nil, err
	}
	client, err := metastore.NewClient(f.Metastore.Endpoints, credentials.ClientTLSConfig(), slog.Default())
	return credentials, client, err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed := kong.Parse(&commands{}, kong.DefaultEnvars("ZORVANE"), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
