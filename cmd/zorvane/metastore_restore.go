//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/controller/partitions"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/server"
	"github.com/zorvane/zorvane/internal/metadata/topology"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	queueclient "github.com/zorvane/zorvane/internal/queue/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// restoreFileFlags are the flags of the commands that create a file for metastore --restore.
type restoreFileFlags struct {
	clusterSecretFlag
	Objects   objstore.Flags `embed:""`
	StopAtGap bool           `env:"-" help:"If the change log has a gap, apply only the changes before it. Acknowledged events may be lost."`
}

// createFile creates path with the database that copyDatabase writes, and applies the change log to it.
func (f restoreFileFlags) createFile(ctx context.Context, path string, copyDatabase func(*objstore.Store, io.Writer) error) error {
	store, err := f.openObjectStore(f.Objects)
	if err != nil {
		return err
	}
	result, err := f.replayDatabase(ctx, store, path, copyDatabase)
	if err == nil {
		printReplayResult(result)
	}
	return err
}

// replayDatabase is createFile without output. After an error, path does not exist unless it did before.
func (f restoreFileFlags) replayDatabase(ctx context.Context, store *objstore.Store, path string, copyDatabase func(*objstore.Store, io.Writer) error,
) (result server.ReplayResult, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return result, err
	}
	if err := errors.Join(copyDatabase(store, file), file.Close()); err != nil {
		return result, errors.Join(err, os.Remove(path))
	}
	location := clusterview.LogLocation{
		Endpoints: strings.Join(f.Objects.Endpoints, ","), Bucket: f.Objects.Bucket, Region: f.Objects.Region, CopyCount: f.Objects.Copies,
	}
	result, err = server.ReplayLog(ctx, path, location, backup.Replayer{Store: store, StopsAtGap: f.StopAtGap})
	if errors.Is(err, backup.ErrLogGap) {
		err = fmt.Errorf("%w; use a newer backup, or pass --stop-at-gap", err)
	}
	if err != nil {
		err = errors.Join(err, os.Remove(path))
	}
	return result, err
}

func printReplayResult(result server.ReplayResult) {
	switch {
	case result.Base.IsPrepared:
		fmt.Fprintln(os.Stderr, "the database was prepared for a restore before, so no change was applied to it")
	case result.Base.HasLog():
		fmt.Fprintf(os.Stderr, "applied the change log from revision %d to revision %d\n", result.Base.Revision, result.Revision)
	default:
		fmt.Fprintf(os.Stderr, "the database has no change log, so the file lacks every change after revision %d\n", result.Revision)
	}
}

type metastoreRestoreCommand struct {
	restoreFileFlags
	metastore.Config
	Members        map[string]string `env:"ZORVANE_MEMBERS" required:"" mapsep:"," placeholder:"NAME=URL,..." help:"Name and internal URL of every member, as in the members' own flag."`
	Backup         string            `env:"-" xor:"source" placeholder:"NAME" help:"Backup to restore (default: the newest)."`
	Database       string            `env:"-" xor:"source" type:"path" placeholder:"FILE" help:"Restore this copy of a stopped member's etcd/member/snap/db instead of a backup."`
	AcceptDataLoss bool              `env:"-" help:"Finish although the restored metadata or the queue lacks records. Acknowledged events may be lost."`
}

func (c *metastoreRestoreCommand) describeSource() string {
	source := "the newest backup"
	if c.Backup != "" {
		source = "backup " + c.Backup
	} else if c.Database != "" {
		source = "database " + c.Database
	}
	if c.StopAtGap {
		return source + " up to a gap"
	}
	return source
}

// createSourceFile creates path from the database or the backup that the flags name.
func (c *metastoreRestoreCommand) createSourceFile(ctx context.Context, path string) error {
	if c.Database == "" && c.Backup == "" {
		store, err := c.openObjectStore(c.Objects)
		if err != nil {
			return err
		}
		return c.createNewestFile(ctx, store, path)
	}
	return c.createFile(ctx, path, func(store *objstore.Store, output io.Writer) error {
		if c.Backup != "" {
			fmt.Fprintln(os.Stderr, "restoring backup", c.Backup)
			return backup.Download(ctx, store, c.Backup, output)
		}
		database, err := os.Open(c.Database)
		if err != nil {
			return err
		}
		defer database.Close()
		_, err = io.Copy(output, database)
		return err
	})
}

// createNewestFile creates path from the newest backup, unless the bucket is marked as another cluster's.
func (c *metastoreRestoreCommand) createNewestFile(ctx context.Context, store *objstore.Store, path string) error {
	names, err := backup.List(ctx, store)
	if err != nil || len(names) == 0 {
		return cmp.Or(err, fmt.Errorf("bucket %q at --object-endpoints has no backup", c.Objects.Bucket))
	}
	replayBackup := func(name, path string) (server.ReplayResult, error) {
		return c.replayDatabase(ctx, store, path, func(store *objstore.Store, output io.Writer) error { return backup.Download(ctx, store, name, output) })
	}
	newest := slices.Max(names)
	fmt.Fprintln(os.Stderr, "restoring backup", newest)
	result, replayErr := replayBackup(newest, path)
	if replayErr != nil && result.StorageID == "" {
		return replayErr
	}
	err = backup.CheckNewestBackup(ctx, store, names, func(name string) string {
		if name == newest {
			return result.StorageID
		}
		defer os.Remove(path + ".other")
		other, _ := replayBackup(name, path+".other") // The restore of that backup reports its error.
		return other.StorageID
	})
	if err = cmp.Or(err, replayErr); err == nil {
		printReplayResult(result)
	}
	return err
}

func (c *metastoreRestoreCommand) Run(ctx context.Context) error {
	credentials, err := c.NewCredentials()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "zorvane-restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	restorer := server.Restorer{RPC: rpc.NewClient(credentials), Members: c.Members, Source: c.describeSource(), CreateFile: func(ctx context.Context) (string, error) {
		path := filepath.Join(directory, "backup")
		return path, c.createSourceFile(ctx, path)
	}}
	if err := restorer.RestoreMembers(ctx); err != nil {
		return err
	}
	finish := metastoreFinishRestoreCommand{metastoreAccessFlags{c.clusterSecretFlag, c.Config}, c.Objects, c.AcceptDataLoss}
	if err = finish.Run(ctx); errors.Is(err, backup.ErrNoRestore) {
		fmt.Printf("the members were restored from %s before, and nothing was changed; another restore needs empty data directories\n", restorer.Source)
		return nil
	}
	return err
}

type metastoreDownloadCommand struct {
	restoreFileFlags
	Backup string `arg:"" help:"Name of the backup."`
	File   string `arg:"" type:"path" help:"File to create."`
}

func (c *metastoreDownloadCommand) Run(ctx context.Context) error {
	return c.createFile(ctx, c.File, func(store *objstore.Store, output io.Writer) error {
		return backup.Download(ctx, store, c.Backup, output)
	})
}

type metastoreUpdateDatabaseCommand struct {
	restoreFileFlags
	Database *os.File `arg:"" help:"The file etcd/member/snap/db of a stopped member. It is not changed."`
	File     string   `arg:"" type:"path" help:"File to create."`
}

func (c *metastoreUpdateDatabaseCommand) Run(ctx context.Context) error {
	defer c.Database.Close()
	return c.createFile(ctx, c.File, func(_ *objstore.Store, output io.Writer) error {
		_, err := io.Copy(output, c.Database)
		return err
	})
}

type metastoreFinishRestoreCommand struct {
	metastoreAccessFlags
	Objects        objstore.Flags `embed:""`
	AcceptDataLoss bool           `env:"-" help:"Finish although the restored metadata or the queue lacks records. Acknowledged events may be lost."`
}

// BeforeResolve is called by the flag parser. It makes --object-endpoints optional, since a downloaded file names its bucket.
func (*metastoreFinishRestoreCommand) BeforeResolve(parser *kong.Context) error {
	for _, flag := range parser.Flags() {
		flag.Required = flag.Required && flag.Name != "object-endpoints"
	}
	return nil
}

// openLogStore opens the bucket that the flags name, or else that of location.
func (c *metastoreFinishRestoreCommand) openLogStore(location clusterview.LogLocation) (*objstore.Store, error) {
	flags := c.Objects
	if len(flags.Endpoints) == 0 {
		if location.Endpoints == "" {
			return nil, errors.New("the restored file does not name its bucket: pass --object-endpoints")
		}
		flags.Endpoints, flags.Bucket, flags.Region, flags.Copies = strings.Split(location.Endpoints, ","), location.Bucket, location.Region, location.CopyCount
	}
	return c.openObjectStore(flags)
}

func (c *metastoreFinishRestoreCommand) Run(ctx context.Context) error {
	credentials, err := c.NewCredentials()
	if err != nil {
		return err
	}
	rpcClient := rpc.NewClient(credentials)
	listReplicas := func(ctx context.Context, url string) ([]queue.Replica, error) {
		replicas, err := queue.ListReplicas.Call(ctx, rpcClient, url, &struct{}{})
		if err != nil {
			return nil, err
		}
		return *replicas, nil
	}
	return c.useClient(func(client *metastore.Client) error {
		views := client.WatchView("")
		view, err := views.Refresh(ctx)
		if err != nil {
			return err
		}
		if view.Restore.Revision == 0 {
			return cmp.Or(view.CheckNotHalted(), backup.ErrNoRestore)
		}
		store, err := c.openLogStore(view.Restore.LogLocation)
		if err != nil {
			return err
		}
		queueClient := queueclient.New(rpcClient, topology.New(views))
		defer queueClient.Close()
		readUnknown := func(ctx context.Context, partition queue.Partition, from queue.Position) (queue.ReadResult, error) {
			reader := queueclient.New(rpcClient, topology.WithPartition(topology.New(views), partition))
			defer reader.Close()
			return reader.Read(ctx, queue.ReadRequest{Partition: partition.ID, From: from, MaxWait: time.Millisecond})
		}
		finisher := backup.Finisher{
			Metastore: client, Queue: queueClient, Store: store, ListReplicas: listReplicas, ReadUnknown: readUnknown,
			ReadLastEnds: partitions.ReadLastEnds, Sleep: retry.Sleep,
			ListTenants: func(ctx context.Context, url string) ([]tenant.Ref, error) {
				return metastore.ListPeerTenants(ctx, rpcClient, url)
			},
		}
		report, err := finisher.FinishRestore(ctx, c.AcceptDataLoss)
		if errors.Is(err, backup.ErrIncompleteRestore) {
			return fmt.Errorf("%w\nrestore again from a file with the whole change log, or pass --accept-data-loss", err)
		}
		if err == nil {
			printRestoreReport(report)
		}
		return err
	})
}

func printRestoreReport(report backup.Report) {
	for _, problem := range report.Problems {
		fmt.Println(problem)
	}
	if report.SkippedCount > 0 {
		fmt.Printf("skipped %d records\n", report.SkippedCount)
	}
	if report.SalvagedRowCount > 0 {
		fmt.Printf("recovered %d events from packs that the change log lacks\n", report.SalvagedRowCount)
	}
	if report.RepeatedDeletionCount > 0 {
		fmt.Printf("applied %d deletions again whose conditions the bucket still had\n", report.RepeatedDeletionCount)
	}
	for _, ref := range report.RecoveredTenants {
		fmt.Printf("tenant %s: recovered with default limits and no keys; its events are kept until you set its retention\n", ref.ID)
	}
	if report.IsLossless {
		fmt.Println("no acknowledged event was lost")
	}
	if report.HasUnloggedDeletion || !report.IsLossless {
		since := "the cluster was created"
		if !report.RestoredTime.IsZero() {
			since = report.RestoredTime.UTC().Format(time.RFC3339)
		}
		fmt.Printf("deleted events may be visible again: repeat each deletion, change of rules and revocation of a key since %s\n", since)
	}
	if !report.IsLossless {
		fmt.Println("retentions may be reverted, so no event expires: check them with zorvane tenant list before resume-gc")
		fmt.Println("events may be lost, so garbage collection stays suspended until resume-gc")
	}
}
