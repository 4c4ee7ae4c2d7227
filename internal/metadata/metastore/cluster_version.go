package metastore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// The cluster version only rises.
//
// Invariant: every node that has not stopped cleanly supports it. A registration compares the version's key, and a raise compares
// the records of all nodes.
const (
	clusterVersionKey = configPrefix + "version"
	// clusterVersionHeader does not follow valueFormatVersion, so that every release can read why it must not run.
	clusterVersionHeader = "\x01"
	// firstClusterVersion is that of a cluster that is older than the key. Its nodes cannot read what this release writes, so
	// it ends with a stop of all nodes and not with a raise by the operator.
	firstClusterVersion = 1
)

var errFirstClusterVersion = errors.New("the cluster has version 1, whose nodes cannot read what this release writes")

func encodeClusterVersion(version int) string { return clusterVersionHeader + strconv.Itoa(version) }

func decodeClusterVersion(stored *mvccpb.KeyValue) (int, error) {
	if stored == nil {
		return firstClusterVersion, nil
	}
	version, err := strconv.Atoi(strings.TrimPrefix(string(stored.Value), clusterVersionHeader))
	if err != nil {
		return 0, newDecodeError(stored, err)
	}
	return version, nil
}

// checkClusterVersion fails if this release cannot join the cluster, or must call endFirstClusterVersion first.
// REQUIRES: s includes clusterVersionKey.
func (s readSet) checkClusterVersion() error {
	version, err := decodeClusterVersion(s[clusterVersionKey])
	if err != nil {
		return err
	}
	if version == firstClusterVersion {
		return errFirstClusterVersion
	}
	return release.CheckClusterVersion(version)
}

// requireSupportedClusterVersion ends firstClusterVersion, and returns the version after that if this release serves it.
func (c *connection) requireSupportedClusterVersion(ctx context.Context) (version int, err error) {
	if err := c.endFirstClusterVersion(ctx); err != nil {
		return 0, err
	}
	_, err = c.updateKeys(ctx, []string{clusterVersionKey}, func(current readSet) ([]clientv3.Op, error) {
		version, _ = decodeClusterVersion(current[clusterVersionKey]) // The check returns the error.
		return nil, current.checkClusterVersion()
	})
	return version, err
}

// endFirstClusterVersion raises firstClusterVersion by one, after which the nodes of that version are outdated. It fails while
// any has a session. No other node has one at that version. A cluster without a version and partitions is new, and gets the newest.
func (c *connection) endFirstClusterVersion(ctx context.Context) error {
	reads := []clientv3.Op{clientv3.OpGet(clusterVersionKey), clientv3.OpGet(sessionPrefix, clientv3.WithPrefix()), clientv3.OpGet(nextPartitionKey)}
	response, err := c.runTransaction(ctx, nil, reads, nil)
	for err == nil {
		if version, err := decodeClusterVersion(getFirstResult(response, 0)); err != nil || version != firstClusterVersion {
			c.setWaitReason(nil)
			return err
		}
		var liveNames []string
		for _, stored := range response.Responses[1].GetResponseRange().GetKvs() {
			liveNames = append(liveNames, string(stored.Key[len(sessionPrefix):]))
		}
		if len(liveNames) > 0 {
			err := fmt.Errorf("%w: stop %.1000s", errFirstClusterVersion, strings.Join(liveNames, ", "))
			c.setWaitReason(err)
			return err
		}
		c.setWaitReason(nil)
		nextVersion := firstClusterVersion + 1
		if getFirstResult(response, 0) == nil && getFirstResult(response, 2) == nil {
			nextVersion = release.MaxClusterVersion
		}
		response, err = c.putClusterVersion(ctx, firstClusterVersion, nextVersion, sessionPrefix, response.Header.Revision, reads)
		if err == nil && response.Succeeded {
			return nil
		}
	}
	return err
}

// waitForFirstClusterVersionEnd repeats endFirstClusterVersion until it succeeds or ctx ends.
func (c *connection) waitForFirstClusterVersionEnd(ctx context.Context) error {
	for delay := (retry.Backoff{}); ; {
		err := c.endFirstClusterVersion(ctx)
		if err == nil || !delay.Wait(ctx) {
			return err
		}
		c.logger.Warn("waiting until no node of cluster version 1 runs", "error", err)
	}
}

// GetClusterVersion returns ClusterVersion, or firstClusterVersion for a cluster that has partitions and is older than clusterVersionKey.
func (v *View) GetClusterVersion() int {
	if v.ClusterVersion == 0 && len(v.Partitions) > 0 {
		return firstClusterVersion
	}
	return v.ClusterVersion
}

// CheckSavedClusterVersion fails if the saved view has a cluster version that this release does not serve, unless the metastore
// now has one that it does. A node calls it before it opens its data, since it does not wait for its registration.
// If the saved version is firstClusterVersion, it waits until that has ended.
func (w *Watcher) CheckSavedClusterVersion(ctx context.Context) error {
	version := w.GetView().GetClusterVersion()
	if version == 0 || release.CheckClusterVersion(version) == nil {
		return nil
	}
	if version == firstClusterVersion {
		if err := w.client.waitForFirstClusterVersionEnd(ctx); err != nil {
			return err
		}
		version++
	}
	if response, err := w.client.runTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(clusterVersionKey)}, nil); err == nil {
		if version, err = decodeClusterVersion(getFirstResult(response, 0)); err != nil {
			return err
		}
	}
	return release.CheckClusterVersion(version)
}

// RaiseClusterVersion raises the cluster version by one, to version, if every node supports that. It causes an election of the
// controller, and can be repeated.
func (c NodeStore) RaiseClusterVersion(ctx context.Context, version int) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reads := []clientv3.Op{clientv3.OpGet(clusterVersionKey), clientv3.OpGet(nodePrefix, clientv3.WithPrefix())}
	response, err := c.runTransaction(ctx, nil, reads, nil)
	for err == nil {
		current, decodeErr := decodeClusterVersion(getFirstResult(response, 0))
		if decodeErr != nil || version == current {
			return decodeErr
		}
		if version != current+1 {
			return apierror.New(apierror.Invalid, "invalid_cluster_version", "version is %d: the cluster has version %d, which can only rise to %d", version, current, current+1)
		}
		if err := checkNodesSupport(response.Responses[1].GetResponseRange().GetKvs(), version); err != nil {
			return err
		}
		response, err = c.putClusterVersion(ctx, current, version, nodePrefix, response.Header.Revision, reads)
		if err == nil && response.Succeeded {
			return nil
		}
	}
	return err
}

// putClusterVersion ends the controller's term, and then replaces the version previous by next. If the version or a key under prefix has
// changed after revision, or a candidate was faster, it runs reads instead.
func (c *connection) putClusterVersion(ctx context.Context, previous, next int, prefix string, revision int64, reads []clientv3.Op) (*clientv3.TxnResponse, error) {
	termKey := selectElectionKey(previous)
	response, err := c.readKeys(ctx, termKey)
	if err != nil {
		return nil, err
	}
	for _, term := range response.Kvs {
		if term.CreateRevision <= revision { // A later term can belong to the next version.
			c.revokeLease(ctx, clientv3.LeaseID(term.Lease))
		}
	}
	writes := []clientv3.Op{clientv3.OpPut(clusterVersionKey, encodeClusterVersion(next))}
	if selectElectionKey(next) != termKey {
		writes = append(writes, clientv3.OpPut(termKey, encodeValue("")))
	}
	return c.runTransaction(ctx, []clientv3.Cmp{
		clientv3.Compare(clientv3.ModRevision(clusterVersionKey), "<", revision+1),
		clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix(),
		clientv3.Compare(clientv3.CreateRevision(termKey), "=", 0),
	}, writes, reads)
}

// checkNodesSupport also counts a node that is down, which may be cut off and still run.
func checkNodesSupport(records []*mvccpb.KeyValue, version int) error {
	var outdated []string
	for _, stored := range records {
		record, err := decodeValue[Node](stored)
		if err != nil {
			return err
		}
		if !record.IsStopped && record.MaxClusterVersion < version {
			outdated = append(outdated, fmt.Sprintf("%s (%s)", record.Name, record.Release))
		}
	}
	if len(outdated) > 0 {
		return apierror.New(apierror.Invalid, "nodes_outdated", "upgrade or remove the nodes whose release does not serve cluster version %d: %.1000s", version, strings.Join(outdated, ", "))
	}
	return nil
}
