package metastore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/durable"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// minMatchingIDBytes is half of a storage ID. Two random IDs have that many equal bytes with a probability below 10^-12.
const minMatchingIDBytes = 13

// partialIDPattern matches enough of a storage ID to identify its cluster.
var partialIDPattern = regexp.MustCompile(fmt.Sprintf("[A-Z2-7]{%d}", minMatchingIDBytes))

// clusterBinding ties a data directory to the cluster whose storage ID is saved in it.
//
// Invariant: the node neither registers in another cluster's metastore nor applies its view, unless that store is halted or has an
// unfinished restore, in which states nothing is deleted. Partition IDs are unique only within a cluster, so such a view would make a
// queue node drop its records.
type clusterBinding struct {
	node *node.Node
	// wasBound is true if the file identified a cluster when the process started.
	wasBound bool
	// saved is the contents of the file, or nil until it identifies a cluster. It has the ID on two lines, which may be corrupt.
	saved atomic.Pointer[[]byte]
}

func formatSavedID(storageID []byte) []byte { return fmt.Appendf(nil, "%s\n%[1]s\n", storageID) }

func (b *clusterBinding) acceptsStorageID(storageID []byte) bool {
	saved := b.saved.Load()
	if saved == nil {
		return true
	}
	secondLine := (*saved)[min(len(storageID)+1, len(*saved)):]
	return len(storageID) > 0 && bytes.Contains(*saved, storageID) ||
		max(countEqualBytes(*saved, storageID), countEqualBytes(secondLine, storageID)) >= minMatchingIDBytes
}

func countEqualBytes(a, b []byte) (count int) {
	for index := range min(len(a), len(b)) {
		if a[index] == b[index] {
			count++
		}
	}
	return count
}

// BindToCluster makes n fail if its data directory belongs to another cluster. REQUIRES: no watcher or registration has started.
func (c *Client) BindToCluster(n *node.Node) error {
	c.binding.node = n
	path := filepath.Join(n.DataDirectory, metaapi.StorageIDRecordName)
	if saved, err := os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if partialIDPattern.Match(saved) { // Any other file counts as missing, as on an empty disk.
		c.binding.wasBound = true
		c.binding.saved.Store(&saved)
		if firstLine, _, _ := bytes.Cut(saved, []byte("\n")); bytes.Equal(saved, formatSavedID(firstLine)) {
			return nil
		}
	}
	c.etcd.StartBackground(context.Background(), func(ctx context.Context) {
		for isRunning := true; isRunning; isRunning = retry.Sleep(ctx, time.Second) {
			if isSaved, err := c.saveStorageID(ctx, path); err != nil && !errors.Is(err, metaapi.ErrUnavailable) && ctx.Err() == nil {
				c.logger.Warn("cannot save the cluster's storage ID", "path", path, "error", err)
			} else if isSaved {
				return
			}
		}
	})
	return nil
}

// storeIdentity is the result of one transaction.
type storeIdentity struct {
	storageID []byte
	// isProvisional is true if the store is halted or has an unfinished restore.
	isProvisional, hasTenants bool
}

func (c *connection) readStoreIdentity(ctx context.Context) (identity storeIdentity, err error) {
	response, err := c.etcd.RunTransaction(ctx, nil, []clientv3.Op{
		clientv3.OpGet(schema.RecordPrefix + metaapi.StorageIDRecordName), clientv3.OpGet(schema.HaltedKey), clientv3.OpGet(schema.RestoreKey),
		clientv3.OpGet(schema.TenantPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)),
	}, nil)
	if err != nil {
		return identity, err
	}
	identity.isProvisional = etcdclient.GetFirstResult(response, 1) != nil || etcdclient.GetFirstResult(response, 2) != nil
	identity.hasTenants = etcdclient.GetFirstResult(response, 3) != nil
	if stored := etcdclient.GetFirstResult(response, 0); stored != nil {
		identity.storageID, err = schema.DecodeBytes(stored)
	}
	return identity, err
}

// saveStorageID does nothing while the store has no ID, is another cluster's, or may be restored from another file.
func (c *connection) saveStorageID(ctx context.Context, path string) (isSaved bool, err error) {
	identity, err := c.readStoreIdentity(ctx)
	if err != nil || identity.storageID == nil || identity.isProvisional || !c.binding.acceptsStorageID(identity.storageID) {
		return false, err
	}
	contents := formatSavedID(identity.storageID)
	if err := renameio.WriteFile(path, contents, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return false, err
	}
	c.binding.saved.Store(&contents)
	return true, durable.SyncDirectory(filepath.Dir(path))
}

// checkClusterBinding fails the node if the store is another cluster's. A store without tenants is halted instead: it results from a
// second bootstrap, and its gateways would answer 401, after which agents drop their events.
func (c *connection) checkClusterBinding(ctx context.Context) error {
	saved, n := c.binding.saved.Load(), c.binding.node
	if saved == nil {
		return nil
	}
	identity, err := c.readStoreIdentity(ctx)
	if err != nil || identity.isProvisional || c.binding.acceptsStorageID(identity.storageID) {
		return err
	}
	savedID, _, _ := bytes.Cut(*saved, []byte("\n"))
	mismatch := fmt.Sprintf("the --data-dir of %s belongs to the cluster %q, and the metastore to the cluster %q", n.Name, savedID, identity.storageID)
	if !identity.hasTenants {
		return c.etcd.HaltUnconditionally(ctx, mismatch)
	}
	err = fmt.Errorf("%s: correct --metastore, restore the metastore, or empty %s to join that cluster", mismatch, n.DataDirectory)
	n.Fail(err)
	return err
}
