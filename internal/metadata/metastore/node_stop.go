package metastore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/node"
)

// stoppedNodeTTL is how long the record of a stopped node lasts. For that time a restart keeps the drain mark, and revocations are
// sent to the node, which may have started again where it cannot register.
const stoppedNodeTTL = time.Hour

// MarkNodeStopped sets [clusterview.Node.IsStopped], and makes the record expire. It does nothing if another process
// has taken the name. It tries only briefly, even if ctx has ended: after a failure the node counts as down.
func (c NodeStore) MarkNodeStopped(ctx context.Context, n *node.Node) error {
	c.isNodeStopped.Store(true)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), etcdclient.AttemptTimeout)
	defer cancel()
	lease, err := c.etcd.GrantLease(ctx, stoppedNodeTTL)
	if err != nil {
		return err
	}
	nodeKey, sessionKey := schema.NodePrefix+n.Name, schema.SessionPrefix+n.Name
	_, err = c.etcd.UpdateKeys(ctx, []string{nodeKey, sessionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[nodeKey] == nil {
			return nil, nil
		}
		record, err := schema.DecodeValue[clusterview.Node](current[nodeKey])
		if err != nil || record.IsStopped || record.URL != n.URL {
			return nil, err
		}
		record.IsStopped = true
		return []clientv3.Op{clientv3.OpPut(nodeKey, schema.EncodeValue(record), clientv3.WithLease(lease)), clientv3.OpDelete(sessionKey)}, nil
	})
	return err
}

// RenewStoppedNode gives the record of a node a new lease if it is stopped, because the change log has no leases.
func (c NodeStore) RenewStoppedNode(ctx context.Context, name string) error {
	lease, err := c.etcd.GrantLease(ctx, stoppedNodeTTL)
	if err != nil {
		return err
	}
	key := schema.NodePrefix + name
	_, err = c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, nil
		}
		if record, err := schema.DecodeValue[clusterview.Node](current[key]); err != nil || !record.IsStopped {
			return nil, err
		}
		return []clientv3.Op{clientv3.OpPut(key, string(current[key].Value), clientv3.WithLease(lease))}, nil
	})
	return err
}
