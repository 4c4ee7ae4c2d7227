//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/verify"
)

type metastoreAdminCommand struct {
	Members        metastoreMembersCommand        `cmd:"" help:"List the members."`
	RemoveMember   metastoreRemoveMemberCommand   `cmd:"" help:"Remove a member permanently."`
	Backup         metastoreBackupCommand         `cmd:"" help:"Copy the metadata store to the object store."`
	ListBackups    metastoreListBackupsCommand    `cmd:"" help:"List the backups in the object store."`
	Restore        metastoreRestoreCommand        `cmd:"" help:"Restore a backup and the changes after it on members with empty disks, and finish that restore. It can be repeated."`
	DownloadBackup metastoreDownloadCommand       `cmd:"" help:"Write a backup and the changes after it to a file, for metastore --restore."`
	UpdateDatabase metastoreUpdateDatabaseCommand `cmd:"" help:"Write a surviving member's database and the changes after it to a file, for metastore --restore."`
	FinishRestore  metastoreFinishRestoreCommand  `cmd:"" help:"After a restore, check that no acknowledged event is missing, and resume trimming and garbage collection."`
	SuspendGC      metastoreSuspendGCCommand      `cmd:"" name:"suspend-gc" help:"Stop the deletion of objects."`
	ResumeGC       metastoreResumeGCCommand       `cmd:"" name:"resume-gc" help:"Allow the deletion of objects, which a restore suspends."`

	CreditDowntime    metastoreCreditDowntimeCommand    `cmd:"" help:"Count time in which no catalog ran toward retention. The events that then expire are deleted."`
	AcknowledgeLosses metastoreAcknowledgeLossesCommand `cmd:"" help:"Clear the errors that zorvane status reports for the queue records and claims that were lost so far."`
}

type metastoreMembersCommand struct{ metastoreAccessFlags }

func (c *metastoreMembersCommand) Run(ctx context.Context) error {
	return c.useClient(func(client *metastore.Client) error {
		members, err := client.ListMembers(ctx)
		for _, member := range members {
			fmt.Printf("%s\t%s\tlearner=%t\n", member.Name, strings.Join(member.ClientURLs, ","), member.IsLearner)
		}
		return err
	})
}

type metastoreRemoveMemberCommand struct {
	metastoreAccessFlags
	Member string `arg:"" help:"Name of the member."`
}

func (c *metastoreRemoveMemberCommand) Run(ctx context.Context) error {
	return c.useClient(func(client *metastore.Client) error { return client.RemoveMember(ctx, c.Member) })
}

type metastoreBackupCommand struct {
	metastoreAccessFlags
	Objects objstore.Flags `embed:""`
}

func (c *metastoreBackupCommand) Run(ctx context.Context) error {
	store, err := c.openObjectStore(c.Objects)
	if err != nil {
		return err
	}
	return c.useClient(func(client *metastore.Client) error {
		if err := loadClusterZones(ctx, client, store, c.Objects); err != nil {
			return err
		}
		if err := (backup.RollbackDetector{Metastore: client, Store: store, Logger: slog.Default()}).CheckStore(ctx); err != nil {
			return err
		}
		name, err := backup.Create(ctx, client.Recovery, store, os.TempDir())
		if err == nil {
			fmt.Println(name)
		}
		return err
	})
}

type metastoreListBackupsCommand struct {
	clusterSecretFlag
	Objects objstore.Flags `embed:""`
}

func (c *metastoreListBackupsCommand) Run(ctx context.Context) error {
	store, err := c.openObjectStore(c.Objects)
	if err != nil {
		return err
	}
	names, err := backup.List(ctx, store)
	for _, name := range names {
		fmt.Println(name)
	}
	return err
}

type metastoreAcknowledgeLossesCommand struct{ metastoreAccessFlags }

func (c *metastoreAcknowledgeLossesCommand) Run(ctx context.Context) error {
	return c.useClient(func(client *metastore.Client) error {
		losses, err := client.AcknowledgeLosses(ctx)
		for _, loss := range losses {
			fmt.Printf("acknowledged the loss in partition %d that was found at %s\n", loss.Partition, loss.Time.UTC().Format(time.RFC3339))
		}
		if err != nil {
			return err
		}
		return c.waitForChangeLog(ctx, client)
	})
}

// changeLogTimeout covers an election of the controller and the first backup after a restore.
const changeLogTimeout = time.Minute

// waitForChangeLog returns nil once a restore would keep every change so far. Without a controller, as in the steps of a restore, it only warns.
func (f metastoreAccessFlags) waitForChangeLog(ctx context.Context, client *metastore.Client) error {
	ctx, cancel := context.WithTimeout(ctx, changeLogTimeout)
	defer cancel()
	views := client.WatchView("")
	view, err := views.Refresh(ctx)
	if err != nil {
		return err
	}
	err = errNoController
	if view.Controller != "" {
		err = f.syncChangeLog(ctx, views)
	}
	if errors.Is(err, errNoController) {
		fmt.Fprintln(os.Stderr, err)
	} else if err != nil {
		return fmt.Errorf("the change is in force, but a restore could undo it; repeat the command: %w", err)
	}
	return nil
}

var errNoController = errors.New("no controller runs: until one does, a restore can undo this change")

// syncChangeLog is [backup.Client.Sync], but returns errNoController once the leases of the controller and of all catalogs have ended.
func (f metastoreAccessFlags) syncChangeLog(ctx context.Context, views *metastore.Watcher) error {
	credentials, err := f.NewCredentials()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if _, err := views.WaitUntil(ctx, func(view *clusterview.View) bool {
			return view.Controller == "" && !slices.ContainsFunc(view.ListNodes(catalogclient.Role), func(n clusterview.Node) bool { return n.IsLive })
		}); err == nil {
			cancel(errNoController)
		}
	}()
	err = backup.Client{RPC: rpc.NewClient(credentials), Views: views}.Sync(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNoController) {
		return errNoController
	}
	return err
}

type metastoreSuspendGCCommand struct{ metastoreAccessFlags }

func (c *metastoreSuspendGCCommand) Run(ctx context.Context) error {
	return c.useClient(func(client *metastore.Client) error {
		if err := client.Recovery.SetGarbageCollectionSuspended(ctx, true); err != nil {
			return err
		}
		// The change log takes nothing from a halted store, or before a restore is finished.
		status, err := client.Recovery.ReadLogStatus(ctx)
		if err = cmp.Or(err, status.Suspension); err != nil {
			return fmt.Errorf("the suspension is in force, but a restore could undo it; repeat the command after any finish-restore, before the catalogs start: %w", err)
		}
		return c.waitForChangeLog(ctx, client)
	})
}

type metastoreResumeGCCommand struct {
	metastoreAccessFlags
	Objects        objstore.Flags `embed:""`
	AcceptDataLoss bool           `env:"-" help:"Resume even if unreferenced packs exist. The controller deletes them, with any events that were committed after the restored backup."`
}

func (c *metastoreResumeGCCommand) Run(ctx context.Context) error {
	store, err := c.openObjectStore(c.Objects)
	if err != nil {
		return err
	}
	return c.useClient(func(client *metastore.Client) error { return c.resumeCollection(ctx, client, store) })
}

func (c *metastoreResumeGCCommand) resumeCollection(ctx context.Context, client *metastore.Client, store *objstore.Store) error {
	if !c.AcceptDataLoss {
		orphans, err := verify.ListOrphans(ctx, client, catalog.NewReplica(client, slog.Default()), store)
		if err != nil {
			return err
		}
		if len(orphans) > 0 {
			return fmt.Errorf("garbage collection was not resumed: it would delete %d unreferenced packs, such as %s, which may hold acknowledged events; "+
				"list them with zorvane verify, copy those you need, and pass --accept-data-loss", len(orphans), orphans[0])
		}
	}
	return client.Recovery.SetGarbageCollectionSuspended(ctx, false)
}
