// Package backup keeps a copy of the metadata store in the object store, from which a restore loses no acknowledged event.
//
// A backup is an etcd snapshot, split into parts, and a manifest that is written last. The change log holds every later
// transaction, and lags by a fraction of a second. Whatever cannot be undone waits for it: see [GuardQueue] and
// [Service.Sync]. So the records of a commit that the log lacks are still in the queue. docs/formats/metadata.md
// describes the objects.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	objectPrefix    = objstore.BackupPrefix
	manifestSuffix  = backupformat.ManifestSuffix
	defaultPartSize = backupformat.MaxPartSize
)

// Create takes a backup and returns its name. The snapshot passes through a file in temporaryDirectory, so that a slow
// upload does not hold a read transaction open on a member. With an error, a name is that of a backup that will never be complete.
func Create(ctx context.Context, client recovery.Store, store *objstore.Store, temporaryDirectory string) (string, error) {
	return createWithPartSize(ctx, client, store, temporaryDirectory, defaultPartSize, false)
}

func createWithPartSize(ctx context.Context, client recovery.Store, store *objstore.Store, temporaryDirectory string, partSize int64, isScheduled bool) (string, error) {
	file, err := os.CreateTemp(temporaryDirectory, "backup-")
	if err != nil {
		return "", err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil { // The space is freed even if the process is killed.
		return "", err
	}
	startTime := clock.Now().UTC()
	name := fmt.Sprintf("%s-%08x", startTime.Format("20060102T150405Z"), rand.Uint32())
	if err := client.BeginBackup(ctx, recovery.Backup{Name: name, Time: startTime, IsScheduled: isScheduled}); err != nil {
		return "", fmt.Errorf("begin backup %s: %w", name, err)
	}
	hash := sha256.New()
	if err := client.WriteSnapshot(ctx, io.MultiWriter(file, hash)); err != nil {
		return name, fmt.Errorf("take the snapshot of backup %s: %w", name, err)
	}
	size, err := file.Seek(0, io.SeekCurrent)
	var parts []objstore.Object
	for offset := int64(0); err == nil && offset < size; offset += partSize {
		part, contents := objstore.Object{Name: backupformat.FormatPartName(name, offset/partSize)}, io.NewSectionReader(file, offset, min(partSize, size-offset))
		part.Locations, err = store.PutFrom(ctx, part.Name, contents, contents.Size())
		parts = append(parts, part)
	}
	if err == nil {
		description := backupformat.Manifest{Version: backupformat.Version, Size: size, PartSize: partSize, SHA256: hex.EncodeToString(hash.Sum(nil))}
		_, err = store.Put(ctx, objectPrefix+name+manifestSuffix, description.Encode())
	}
	for _, part := range parts {
		if err == nil { // A repair copies no part without the manifest, which has its checksum.
			err = store.CheckCopiesExist(ctx, part.Name, part.Locations)
		}
	}
	if err != nil {
		return name, fmt.Errorf("upload backup %s: %w", name, err)
	}
	if err := client.CompleteBackup(ctx, name); err != nil {
		return "", fmt.Errorf("complete backup %s: %w", name, errors.Join(err, deleteIfAbandoned(ctx, store, name, err)))
	}
	return name, nil
}

// deleteIfAbandoned deletes the objects of a backup whose record was pruned while it was in progress.
func deleteIfAbandoned(ctx context.Context, store *objstore.Store, name string, completionError error) error {
	if !apierror.HasCode(completionError, "backup_not_found") {
		return nil
	}
	var failures []error
	for _, location := range store.Locations() {
		failures = append(failures, deleteObjects(ctx, store, location, name))
	}
	return errors.Join(failures...)
}

// List returns the sorted names of the backups that have a manifest. It needs no metastore, and fails if the endpoints that
// do not answer could have every copy of one.
func List(ctx context.Context, store *objstore.Store) ([]string, error) {
	names, err := listQuorum(ctx, store, nil, func(ctx context.Context, location string) (names []string, err error) {
		err = store.List(ctx, location, objectPrefix, func(object objstore.Info) error {
			if name, isManifest := strings.CutSuffix(object.Name[len(objectPrefix):], manifestSuffix); isManifest {
				names = append(names, name)
			}
			return nil
		})
		return names, err
	})
	if err != nil {
		return nil, fmt.Errorf("list backups: %w", err)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Download writes the snapshot of a backup to output. After an error, discard the output.
func Download(ctx context.Context, store *objstore.Store, name string, output io.Writer) error {
	source, _, err := backupformat.FindIntactSnapshot(ctx, store, name)
	if err == nil {
		_, err = backupformat.ReadSnapshot(ctx, source, name, output)
	}
	return err
}

// deleteObjects deletes the manifest first, so that a partly deleted backup is not listed.
func deleteObjects(ctx context.Context, store *objstore.Store, location, name string) error {
	if err := store.Delete(ctx, objectPrefix+name+manifestSuffix, location); err != nil {
		return err
	}
	if err := store.List(ctx, location, objectPrefix+name+"/", func(object objstore.Info) error {
		return store.Delete(ctx, object.Name, location)
	}); err != nil {
		return err
	}
	// While versioning is suspended, the reply to a deletion may not show that it left versions.
	versions, err := store.ListDeleted(ctx, location, objectPrefix+name+"/")
	if err != nil {
		return err
	}
	return store.EraseDeleted(ctx, location, versions)
}
