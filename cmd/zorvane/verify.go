//go:build unix

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/topology"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	queueclient "github.com/zorvane/zorvane/internal/queue/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
	"github.com/zorvane/zorvane/internal/verify"
)

// devDirectoryFlag supplies the flags that locate the stores from the directory of `zorvane dev`.
type devDirectoryFlag string

// BeforeResolve is a kong hook.
func (devDirectoryFlag) BeforeResolve(parsed *kong.Context, path *kong.Path) error {
	endpoints, err := devcluster.LoadEndpoints(fmt.Sprint(parsed.FlagValue(path.Flag)))
	values := map[string]any{
		"secret": endpoints.Secret, "metastore": strings.Join(endpoints.Metastore, ","), "object-endpoints": strings.Join(endpoints.Objects, ","),
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) { return values[flag.Name], nil }))
	return err
}

type verifyCommand struct {
	DevDir devDirectoryFlag `placeholder:"DIR" help:"The --data-dir of a running development cluster. It replaces --secret, --metastore and --object-endpoints."`
	metastoreAccessFlags
	Objects objstore.Flags `embed:""`
	Options verify.Options `embed:""`
	JSON    bool           `help:"Print the report as JSON."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	store, err := c.openObjectStore(c.Objects)
	if err != nil {
		return err
	}
	return c.useClient(func(client *metastore.Client) error { return c.verifyStores(ctx, client, store) })
}

func (c *verifyCommand) checkPayloads(ctx context.Context, client *metastore.Client, store *objstore.Store) ([]verify.Problem, error) {
	credentials, err := c.NewCredentials()
	if err != nil {
		return nil, err
	}
	views := client.WatchView("")
	view, err := views.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	queueClient := queueclient.New(rpc.NewClient(credentials), topology.New(views))
	defer queueClient.Close()
	return verify.CheckPayloads(ctx, view, queueClient, store)
}

func (c *verifyCommand) verifyStores(ctx context.Context, client *metastore.Client, store *objstore.Store) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if err := loadClusterZones(ctx, client, store, c.Objects); err != nil {
		return err
	}
	c.Options.ListStoredBackups = backup.List
	report, err := verify.Run(ctx, client, catalog.NewReplica(client, logger), store, c.Options)
	if err != nil {
		return err
	}
	problems, err := c.checkPayloads(ctx, client, store)
	if err != nil {
		return err
	}
	report.Problems = append(report.Problems, problems...)
	if err := backup.CheckCopies(ctx, client.Recovery, store); err != nil {
		report.Problems = append(report.Problems, verify.Problem{Kind: verify.KindUnderReplicated, Object: objstore.BackupPrefix, Detail: err.Error()})
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && len(report.Problems) > 0 {
		return fmt.Errorf("verification found %d problems", len(report.Problems))
	}
	return err
}
