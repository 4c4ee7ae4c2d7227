package metastore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

var errFirstClusterVersion = errors.New("the cluster has version 1, whose nodes cannot read what this release writes")

// checkClusterVersion fails if this release cannot join the cluster, or must call endFirstClusterVersion first.
// stored is the value of schema.ClusterVersionKey, or nil.
func checkClusterVersion(stored *mvccpb.KeyValue) error {
	version, err := schema.DecodeClusterVersion(stored)
	if err != nil {
		return err
	}
	if version == clusterview.FirstClusterVersion {
		return errFirstClusterVersion
	}
	return release.CheckClusterVersion(version)
}

// requireSupportedClusterVersion ends clusterview.FirstClusterVersion, and returns the version after that if this release serves it.
func (c *connection) requireSupportedClusterVersion(ctx context.Context) (version int, err error) {
	if err := c.endFirstClusterVersion(ctx); err != nil {
		return 0, err
	}
	_, err = c.etcd.UpdateKeys(ctx, []string{schema.ClusterVersionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		version, _ = schema.DecodeClusterVersion(current[schema.ClusterVersionKey]) // The check returns the error.
		return nil, checkClusterVersion(current[schema.ClusterVersionKey])
	})
	return version, err
}

// endFirstClusterVersion raises clusterview.FirstClusterVersion by one, after which the nodes of that version are outdated. It fails while
// any has a session. No other node has one at that version. A cluster without a version and partitions is new, and gets the newest.
func (c *connection) endFirstClusterVersion(ctx context.Context) error {
	reads := []clientv3.Op{clientv3.OpGet(schema.ClusterVersionKey), clientv3.OpGet(schema.SessionPrefix, clientv3.WithPrefix()), clientv3.OpGet(schema.NextPartitionKey)}
	response, err := c.etcd.RunTransaction(ctx, nil, reads, nil)
	for err == nil {
		if version, err := schema.DecodeClusterVersion(etcdclient.GetFirstResult(response, 0)); err != nil || version != clusterview.FirstClusterVersion {
			c.setWaitReason(nil)
			return err
		}
		var liveNames []string
		for _, stored := range response.Responses[1].GetResponseRange().GetKvs() {
			liveNames = append(liveNames, string(stored.Key[len(schema.SessionPrefix):]))
		}
		if len(liveNames) > 0 {
			err := fmt.Errorf("%w: stop %.1000s", errFirstClusterVersion, strings.Join(liveNames, ", "))
			c.setWaitReason(err)
			return err
		}
		c.setWaitReason(nil)
		nextVersion := clusterview.FirstClusterVersion + 1
		if etcdclient.GetFirstResult(response, 0) == nil && etcdclient.GetFirstResult(response, 2) == nil {
			nextVersion = release.MaxClusterVersion
		}
		response, err = c.putClusterVersion(ctx, clusterview.FirstClusterVersion, nextVersion, schema.SessionPrefix, response.Header.Revision, reads)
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

// CheckSavedClusterVersion fails if the saved view has a cluster version that this release does not serve, unless the metastore
// now has one that it does. A node calls it before it opens its data, since it does not wait for its registration.
// If the saved version is clusterview.FirstClusterVersion, it waits until that has ended.
func (w *Watcher) CheckSavedClusterVersion(ctx context.Context) error {
	version := w.GetView().GetClusterVersion()
	if version == 0 || release.CheckClusterVersion(version) == nil {
		return nil
	}
	if version == clusterview.FirstClusterVersion {
		if err := w.client.waitForFirstClusterVersionEnd(ctx); err != nil {
			return err
		}
		version++
	}
	if response, err := w.client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(schema.ClusterVersionKey)}, nil); err == nil {
		if version, err = schema.DecodeClusterVersion(etcdclient.GetFirstResult(response, 0)); err != nil {
			return err
		}
	}
	return release.CheckClusterVersion(version)
}

// RaiseClusterVersion raises the cluster version by one, to version, if every node supports that. It causes an election of the
// controller, and can be repeated.
func (c NodeStore) RaiseClusterVersion(ctx context.Context, version int) error {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	reads := []clientv3.Op{clientv3.OpGet(schema.ClusterVersionKey), clientv3.OpGet(schema.NodePrefix, clientv3.WithPrefix())}
	response, err := c.etcd.RunTransaction(ctx, nil, reads, nil)
	for err == nil {
		current, decodeErr := schema.DecodeClusterVersion(etcdclient.GetFirstResult(response, 0))
		if decodeErr != nil || version == current {
			return decodeErr
		}
		if version != current+1 {
			return apierror.New(apierror.Invalid, "invalid_cluster_version", "version is %d: the cluster has version %d, which can only rise to %d", version, current, current+1)
		}
		if err := checkNodesSupport(response.Responses[1].GetResponseRange().GetKvs(), version); err != nil {
			return err
		}
		response, err = c.putClusterVersion(ctx, current, version, schema.NodePrefix, response.Header.Revision, reads)
		if err == nil && response.Succeeded {
			return nil
		}
	}
	return err
}

// putClusterVersion ends the controller's term, and then replaces the version previous by next. If the version or a key under prefix has
// changed after revision, or a candidate was faster, it runs reads instead.
func (c *connection) putClusterVersion(ctx context.Context, previous, next int, prefix string, revision int64, reads []clientv3.Op) (*clientv3.TxnResponse, error) {
	termKey := schema.SelectElectionKey(previous)
	response, err := c.etcd.ReadKeys(ctx, termKey)
	if err != nil {
		return nil, err
	}
	for _, term := range response.Kvs {
		if term.CreateRevision <= revision { // A later term can belong to the next version.
			c.etcd.RevokeLease(ctx, clientv3.LeaseID(term.Lease))
		}
	}
	writes := []clientv3.Op{clientv3.OpPut(schema.ClusterVersionKey, schema.EncodeClusterVersion(next))}
	if schema.SelectElectionKey(next) != termKey {
		writes = append(writes, clientv3.OpPut(termKey, schema.EncodeValue("")))
	}
	return c.etcd.RunTransaction(ctx, []clientv3.Cmp{
		clientv3.Compare(clientv3.ModRevision(schema.ClusterVersionKey), "<", revision+1),
		clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix(),
		clientv3.Compare(clientv3.CreateRevision(termKey), "=", 0),
	}, writes, reads)
}

// checkNodesSupport also counts a node that is down or stopped, which may be cut off and still run, or start again.
func checkNodesSupport(records []*mvccpb.KeyValue, version int) error {
	var outdated []string
	for _, stored := range records {
		record, err := schema.DecodeValue[clusterview.Node](stored)
		if err != nil {
			return err
		}
		if record.MaxClusterVersion < version {
			outdated = append(outdated, fmt.Sprintf("%s (%s)", record.Name, record.Release))
		}
	}
	if len(outdated) > 0 {
		return apierror.New(apierror.Invalid, "nodes_outdated", "upgrade or remove the nodes whose release does not serve cluster version %d: %.1000s", version, strings.Join(outdated, ", "))
	}
	return nil
}
