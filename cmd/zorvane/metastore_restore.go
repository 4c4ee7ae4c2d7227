package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/backup"
	"github.com/zorvane/zorvane/internal/metastore/server"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/queue/queueclient"
	"github.com/zorvane/zorvane/internal/queue/queuetopology"
	"github.com/zorvane/zorvane/internal/rpc"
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
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(copyDatabase(store, file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	result, err := server.ReplayLog(path, func(logID string, afterRevision int64, apply func(int64, []metastore.Change) error) (bool, error) {
		err := backup.ReadLog(ctx, store, logID, afterRevision, apply)
		switch {
		case !errors.Is(err, backup.ErrLogGap):
			return true, err
		case f.StopAtGap:
			return false, nil
		}
		return false, fmt.Errorf("%w; use a newer backup, or pass --stop-at-gap", err)
	})
	switch {
	case err != nil:
		return errors.Join(err, os.Remove(path))
	case result.HasLog:
		fmt.Fprintf(os.Stderr, "applied the change log from revision %d to revision %d\n", result.BaseRevision, result.Revision)
	default:
		fmt.Fprintf(os.Stderr, "the database has no change log, so the file lacks every change after revision %d\n", result.Revision)
	}
	return nil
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
	AcceptDataLoss bool `env:"-" help:"Skip the records that were committed after the restored revision and that the queue no longer has."`
}

func (c *metastoreFinishRestoreCommand) Run(ctx context.Context) error {
	credentials, err := rpc.NewCredentials(c.Secret)
	if err != nil {
		return err
	}
	return c.useClient(func(client *metastore.Client) error {
		views := client.WatchView("")
		if _, err := views.Refresh(ctx); err != nil {
			return err
		}
		queueClient := queueclient.New(rpc.NewClient(credentials), queuetopology.New(views))
		defer queueClient.Close()
		report, err := backup.FinishRestore(ctx, client, queueClient, c.AcceptDataLoss)
		for _, advance := range report.Skipped {
			fmt.Printf("partition %d: skipped %d records from offset %d\n", advance.Partition, advance.Next.Offset-advance.Previous.Offset, advance.Previous.Offset)
		}
		for _, partition := range report.DivergedPartitions {
			fmt.Printf("partition %d: the queue has lost committed records, so its later records cannot be committed\n", partition)
		}
		for _, ref := range report.RecoveredTenants {
			fmt.Printf("tenant %s: recovered with default limits and no keys\n", ref.ID)
		}
		switch {
		case errors.Is(err, backup.ErrRecordsLost):
			return fmt.Errorf("%w; restore again from a file with the whole change log, or pass --accept-data-loss", err)
		case err == nil && report.IsLossless:
			fmt.Println("no acknowledged event was lost")
		case err == nil:
			fmt.Println("events may be lost, so garbage collection stays suspended until resume-gc")
		}
		return err
	})
}
