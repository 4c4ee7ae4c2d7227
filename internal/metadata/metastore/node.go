package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// SessionTTL is how long a node counts as live, and a controller as elected, after its last renewal.
const SessionTTL = 5 * time.Second

var (
	errNameOfOtherRole = errors.New("the name belongs to a node of another role")
	errNameTaken       = errors.New("another process has taken this node's name")
)

// Registration keeps a node registered and live.
type Registration struct {
	client     *connection
	node       clusterview.Node
	process    *node.Node
	lease      atomic.Int64
	isStopping atomic.Bool
	isReplaced atomic.Bool
	// updateMutex keeps an older session value from overtaking a newer one.
	updateMutex sync.Mutex
	cancel      context.CancelFunc
	done        chan struct{}
}

// Register registers a node in the background, and again whenever its lease has expired. It does not wait for the
// metastore. A registration replaces any earlier one of that name and role. It lasts until it or the client is closed, so that
// a node stays live while it drains. The node fails if its release does not serve the cluster version.
func (c NodeStore) Register(n *node.Node) *Registration {
	ctx, cancel := context.WithCancel(context.Background())
	record := clusterview.Node{Name: n.Name, Role: n.Role, Zone: n.Zone, URL: n.URL, Release: release.GetName(), MaxClusterVersion: release.MaxClusterVersion}
	r := &Registration{client: c.connection, node: record, process: n, cancel: cancel, done: make(chan struct{})}
	c.etcd.StartBackground(ctx, r.run)
	return r
}

// GetLease returns the node's lease, or 0 if it has none. It can lag behind an expiry, so it is no basis for fencing.
func (r *Registration) GetLease() clusterview.LeaseID {
	return r.lease.Load()
}

// CheckReady returns nil if the node is registered and not stopping.
func (r *Registration) CheckReady() error {
	switch {
	case r.isStopping.Load():
		return errors.New("the node is stopping")
	case r.isReplaced.Load():
		return errNameTaken
	case r.GetLease() == 0:
		return errors.New("the node is not registered in the metastore")
	}
	return nil
}

// CheckName returns an error while another process is known to hold the node's name. Unlike CheckReady, it needs no metastore.
func (r *Registration) CheckName() error {
	if r.isReplaced.Load() {
		return errNameTaken
	}
	return nil
}

// MarkStopping sets [clusterview.Node.IsStopping] for the rest of this registration.
func (r *Registration) MarkStopping(ctx context.Context) error {
	r.isStopping.Store(true)
	return r.updateSession(ctx)
}

func (r *Registration) encodeSession() string {
	_, impairment := r.process.GetImpairment()
	return schema.EncodeValue(schema.Session{IsStopping: r.isStopping.Load(), IsImpaired: impairment != nil})
}

func (r *Registration) updateSession(ctx context.Context) error {
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	lease := clientv3.LeaseID(r.GetLease())
	if lease == 0 {
		return nil
	}
	key := schema.SessionPrefix + r.node.Name
	_, err := r.client.etcd.RunTransaction(ctx,
		[]clientv3.Cmp{clientv3.Compare(clientv3.LeaseValue(key), "=", lease)},
		[]clientv3.Op{clientv3.OpPut(key, r.encodeSession(), clientv3.WithLease(lease))}, nil)
	return err
}

// Close revokes the lease, so that every view has this node as down at once.
func (r *Registration) Close() {
	r.cancel()
	<-r.done
}

func (r *Registration) run(ctx context.Context) {
	defer close(r.done)
	var delay retry.Backoff
	for isRenewal := false; ; {
		impairmentChanged, _ := r.process.GetImpairment()
		lease, err := r.startSession(ctx, isRenewal)
		if errors.Is(err, errFirstClusterVersion) {
			if err = r.client.endFirstClusterVersion(ctx); err == nil {
				continue
			}
		}
		r.isReplaced.Store(errors.Is(err, errNameTaken))
		r.client.isNodeReplaced.Store(r.isReplaced.Load())
		if err == nil {
			delay, isRenewal = retry.Backoff{}, true
			r.client.setWaitReason(nil) // Another node may have raised the cluster version.
			r.lease.Store(int64(lease))
			r.maintainSession(ctx, lease, impairmentChanged)
			r.lease.Store(0)
			err = metaapi.ErrLeaseExpired
		} else if errors.As(err, new(release.UnsupportedVersionError)) || errors.Is(err, errNameOfOtherRole) {
			r.process.Fail(err)
			return
		}
		if !delay.Wait(ctx) {
			return
		}
		r.client.logger.Warn("node is not registered; retrying", "error", err)
	}
}

// maintainSession renews lease until it expires, ctx ends or the session is lost. A process that registers under the same name detaches
// the session key from lease, whose renewals still succeed.
func (r *Registration) maintainSession(ctx context.Context, lease clientv3.LeaseID, impairmentChanged <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for retry.Sleep(ctx, SessionTTL) {
			if r.isSessionLost(ctx) {
				cancel()
			}
		}
	})
	group.Go(func() { r.publishImpairments(ctx, impairmentChanged) })
	r.client.etcd.MaintainLease(ctx, lease, SessionTTL)
}

// publishImpairments updates the session after each change of the node's impairment, of which changed signals the first, until ctx ends.
func (r *Registration) publishImpairments(ctx context.Context, changed <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		changed, _ = r.process.GetImpairment()
		for delay := (retry.Backoff{}); r.updateSession(ctx) != nil; {
			if !delay.Wait(ctx) {
				return
			}
		}
	}
}

// isSessionLost reports whether another process has certainly replaced or deleted the node's session.
func (r *Registration) isSessionLost(ctx context.Context) bool {
	nodeKey, sessionKey, isLost := schema.NodePrefix+r.node.Name, schema.SessionPrefix+r.node.Name, false
	_, err := r.client.etcd.UpdateKeys(ctx, []string{nodeKey, sessionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if isLost = current[sessionKey] == nil || current[nodeKey] == nil; isLost {
			return nil, nil
		}
		record, err := schema.DecodeValue[clusterview.Node](current[nodeKey])
		isLost = record.URL != r.node.URL
		return nil, err
	})
	return err == nil && isLost && !r.client.isNodeStopped.Load()
}

// startSession refuses a renewal while another process holds the name: that one replaced this one while it was cut off.
func (r *Registration) startSession(ctx context.Context, isRenewal bool) (clientv3.LeaseID, error) {
	if err := r.client.checkClusterBinding(ctx); err != nil {
		return 0, err
	}
	lease, err := r.client.etcd.GrantLease(ctx, SessionTTL)
	if err != nil {
		return 0, err
	}
	nodeKey, sessionKey := schema.NodePrefix+r.node.Name, schema.SessionPrefix+r.node.Name
	_, err = r.client.etcd.UpdateKeys(ctx, []string{nodeKey, sessionKey, schema.ClusterVersionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[sessionKey].GetLease() == int64(lease) {
			return nil, nil
		}
		if err := checkClusterVersion(current[schema.ClusterVersionKey]); err != nil {
			return nil, err
		}
		record := r.node
		if current[nodeKey] != nil {
			previous, err := schema.DecodeValue[clusterview.Node](current[nodeKey])
			if err != nil {
				return nil, err
			}
			if previous.Role != record.Role && !previous.IsStopped {
				return nil, fmt.Errorf("%w: %s at %s; choose another --name, or remove that node", errNameOfOtherRole, previous.Role, previous.URL)
			}
			if isRenewal && current[sessionKey] != nil && previous.URL != record.URL {
				return nil, fmt.Errorf("%w; stop this process or the one at %s", errNameTaken, previous.URL)
			}
			record.IsDraining = previous.IsDraining
		}
		putSession := clientv3.OpPut(sessionKey, r.encodeSession(), clientv3.WithLease(lease))
		return append(current.PlanPut(nodeKey, schema.EncodeValue(record)), putSession), nil
	})
	if err != nil {
		r.client.etcd.RevokeLease(ctx, lease)
		return 0, fmt.Errorf("register node %s: %w", r.node.Name, err)
	}
	return lease, nil
}

// SetNodeDraining sets or clears [clusterview.Node.IsDraining].
func (c NodeStore) SetNodeDraining(ctx context.Context, name string, isDraining bool) error {
	key := schema.NodePrefix + name
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, metaapi.NewNotFoundError("node", name)
		}
		record, err := schema.DecodeValue[clusterview.Node](current[key])
		if err != nil || record.IsDraining == isDraining {
			return nil, err
		}
		record.IsDraining = isDraining
		return []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(record), clientv3.WithIgnoreLease())}, nil
	})
	return err
}

// RemoveNode deletes the record of a node that is neither live nor a metastore member: without its record, a dead voter would be
// invisible. The caller checks that no partition still names it.
func (c NodeStore) RemoveNode(ctx context.Context, name string) error {
	nodeKey, sessionKey := schema.NodePrefix+name, schema.SessionPrefix+name
	wasFound := false
	_, err := c.etcd.UpdateKeys(ctx, []string{nodeKey, sessionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		switch {
		case current[sessionKey] != nil:
			return nil, apierror.New(apierror.Invalid, "node_is_live", "node %q is live: stop it before removing it", name)
		case current[nodeKey] != nil:
			wasFound = true
			return []clientv3.Op{clientv3.OpDelete(nodeKey)}, c.checkNotMember(ctx, name, current[nodeKey])
		case wasFound:
			return nil, nil
		}
		return nil, metaapi.NewNotFoundError("node", name)
	})
	return err
}
