package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// ReplacementDelay is how long a queue node or a metastore member may be without a lease before the cluster stops depending on
// it. It exceeds the time of a restart, and leaves half a minute to finish the replacement within a minute of the failure.
const ReplacementDelay = 20 * time.Second

// MemberRole is the role under which embedded members register.
const MemberRole = "metastore"

// LeaseID identifies one session of a node. A node gets a new one when it restarts or after its lease expired.
type LeaseID = int64

// Node is a registered process. Its record outlives its lease, until [NodeStore.RemoveNode] or an hour after [NodeStore.MarkNodeStopped].
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Zone is the node's failure domain. It is empty for a node without --zone.
	Zone string `json:"zone,omitempty"`
	// URL is the base URL of the node's internal listener.
	URL string `json:"url"`
	// Release names the build that registered last, and MaxClusterVersion is the newest version that it serves.
	Release           string `json:"release,omitempty"`
	MaxClusterVersion int    `json:"max_cluster_version,omitempty"`
	// IsDraining is set by an operator and survives restarts: work should move off the node permanently.
	IsDraining bool `json:"draining,omitempty"`
	// IsStopped is true from the clean shutdown of a node that holds no data until it registers again. Such a node is not missed.
	IsStopped bool `json:"stopped,omitempty"`

	// IsLive is true while the node's lease exists, and Lease is then that lease.
	IsLive bool    `json:"live,omitempty"`
	Lease  LeaseID `json:"lease,omitempty"`
	// IsStopping is true while a live process shuts down. It may return soon.
	IsStopping bool `json:"stopping,omitempty"`
	// DownSince is when this process first saw the node without a lease, for use with time.Since. It is zero if IsLive.
	DownSince time.Time `json:"-"`
}

// GetNameAndZone returns the node's identity for a selection across zones.
func (n Node) GetNameAndZone() (name, zone string) { return n.Name, n.Zone }

// IsAvailable reports whether the node should be given new work.
func (n Node) IsAvailable() bool {
	return n.IsLive && !n.IsDraining && !n.IsStopping
}

// IsOutdated reports whether the node last registered with a release that shares no cluster version with this one.
// The first release ignores the cluster version, and so registers in any cluster.
func (n Node) IsOutdated() bool { return n.MaxClusterVersion < release.MinClusterVersion }

// IsDead reports whether the node has been down for ReplacementDelay.
func (n Node) IsDead() bool {
	return !n.IsLive && time.Since(n.DownSince) >= ReplacementDelay
}

// session is the value of a node's leased key.
type session struct {
	IsStopping bool `json:"stopping,omitempty"`
}

var (
	errNameOfOtherRole = errors.New("the name belongs to a node of another role")
	errNameTaken       = errors.New("another process has taken this node's name")
)

// Registration keeps a node registered and live.
type Registration struct {
	client     *connection
	node       Node
	failNode   func(error)
	lease      atomic.Int64
	isStopping atomic.Bool
	isReplaced atomic.Bool
	cancel     context.CancelFunc
	done       chan struct{}
}

// Register registers a node in the background, and again whenever its lease has expired. It does not wait for the
// metastore. A registration replaces any earlier one of that name and role. It lasts until it or the client is closed, so that
// a node stays live while it drains. The node fails if its release does not serve the cluster version.
func (c NodeStore) Register(n *node.Node) *Registration {
	ctx, cancel := context.WithCancel(context.Background())
	record := Node{Name: n.Name, Role: n.Role, Zone: n.Zone, URL: n.URL, Release: release.GetName(), MaxClusterVersion: release.MaxClusterVersion}
	r := &Registration{client: c.connection, node: record, failNode: n.Fail, cancel: cancel, done: make(chan struct{})}
	c.startBackground(ctx, r.run)
	return r
}

// GetLease returns the node's lease, or 0 if it has none. It can lag behind an expiry, so it is no basis for fencing.
func (r *Registration) GetLease() LeaseID {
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

// MarkStopping sets [Node.IsStopping] for the rest of this registration.
func (r *Registration) MarkStopping(ctx context.Context) error {
	r.isStopping.Store(true)
	lease := clientv3.LeaseID(r.GetLease())
	if lease == 0 {
		return nil
	}
	key := sessionPrefix + r.node.Name
	_, err := r.client.runTransaction(ctx,
		[]clientv3.Cmp{clientv3.Compare(clientv3.LeaseValue(key), "=", lease)},
		[]clientv3.Op{clientv3.OpPut(key, encodeValue(session{IsStopping: true}), clientv3.WithLease(lease))}, nil)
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
			r.maintainSession(ctx, lease)
			r.lease.Store(0)
			err = ErrLeaseExpired
		} else if errors.As(err, new(release.UnsupportedVersionError)) || errors.Is(err, errNameOfOtherRole) {
			r.failNode(err)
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
func (r *Registration) maintainSession(ctx context.Context, lease clientv3.LeaseID) {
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
	r.client.maintainLease(ctx, lease, SessionTTL)
}

// isSessionLost reports whether another process has certainly replaced or deleted the node's session.
func (r *Registration) isSessionLost(ctx context.Context) bool {
	nodeKey, sessionKey, isLost := nodePrefix+r.node.Name, sessionPrefix+r.node.Name, false
	_, err := r.client.updateKeys(ctx, []string{nodeKey, sessionKey}, func(current readSet) ([]clientv3.Op, error) {
		if isLost = current[sessionKey] == nil || current[nodeKey] == nil; isLost {
			return nil, nil
		}
		record, err := decodeValue[Node](current[nodeKey])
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
	lease, err := r.client.grantLease(ctx, SessionTTL)
	if err != nil {
		return 0, err
	}
	nodeKey, sessionKey := nodePrefix+r.node.Name, sessionPrefix+r.node.Name
	_, err = r.client.updateKeys(ctx, []string{nodeKey, sessionKey, clusterVersionKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[sessionKey].GetLease() == int64(lease) {
			return nil, nil
		}
		if err := current.checkClusterVersion(); err != nil {
			return nil, err
		}
		record := r.node
		if current[nodeKey] != nil {
			previous, err := decodeValue[Node](current[nodeKey])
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
		putSession := clientv3.OpPut(sessionKey, encodeValue(session{IsStopping: r.isStopping.Load()}), clientv3.WithLease(lease))
		return append(current.planPut(nodeKey, encodeValue(record)), putSession), nil
	})
	if err != nil {
		r.client.revokeLease(ctx, lease)
		return 0, fmt.Errorf("register node %s: %w", r.node.Name, err)
	}
	return lease, nil
}

// SetNodeDraining sets or clears [Node.IsDraining].
func (c NodeStore) SetNodeDraining(ctx context.Context, name string, isDraining bool) error {
	key := nodePrefix + name
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, newNotFoundError("node", name)
		}
		record, err := decodeValue[Node](current[key])
		if err != nil || record.IsDraining == isDraining {
			return nil, err
		}
		record.IsDraining = isDraining
		return []clientv3.Op{clientv3.OpPut(key, encodeValue(record), clientv3.WithIgnoreLease())}, nil
	})
	return err
}

// RemoveNode deletes the record of a node that is neither live nor a metastore member: without its record, a dead voter would be
// invisible. The caller checks that no partition still names it.
func (c NodeStore) RemoveNode(ctx context.Context, name string) error {
	nodeKey, sessionKey := nodePrefix+name, sessionPrefix+name
	wasFound := false
	_, err := c.updateKeys(ctx, []string{nodeKey, sessionKey}, func(current readSet) ([]clientv3.Op, error) {
		switch {
		case current[sessionKey] != nil:
			return nil, apierror.New(apierror.Invalid, "node_is_live", "node %q is live: stop it before removing it", name)
		case current[nodeKey] != nil:
			wasFound = true
			return []clientv3.Op{clientv3.OpDelete(nodeKey)}, c.checkNotMember(ctx, name, current[nodeKey])
		case wasFound:
			return nil, nil
		}
		return nil, newNotFoundError("node", name)
	})
	return err
}
