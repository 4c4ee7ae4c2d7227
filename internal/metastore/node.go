package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/retry"
)

// LeaseID identifies one session of a node. A node gets a new one when it restarts or after its lease expired.
type LeaseID = int64

// Node is a registered process. Its record outlives its lease, until [Client.RemoveNode].
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// URL is the base URL of the node's internal listener.
	URL string `json:"url"`
	// IsDraining is set by an operator and survives restarts: work should move off the node permanently.
	IsDraining bool `json:"draining,omitempty"`

	// IsLive is true while the node's lease exists, and Lease is then that lease.
	IsLive bool    `json:"live,omitempty"`
	Lease  LeaseID `json:"lease,omitempty"`
	// IsStopping is true while a live process shuts down. It may return soon.
	IsStopping bool `json:"stopping,omitempty"`
	// DownSince is when this process first saw the node without a lease, for use with time.Since. It is zero if IsLive.
	DownSince time.Time `json:"-"`
}

// IsAvailable reports whether the node should be given new work.
func (n Node) IsAvailable() bool {
	return n.IsLive && !n.IsDraining && !n.IsStopping
}

// session is the value of a node's leased key.
type session struct {
	IsStopping bool `json:"stopping,omitempty"`
}

// Registration keeps a node registered and live.
type Registration struct {
	client     *Client
	node       Node
	lease      atomic.Int64
	isStopping atomic.Bool
	cancel     context.CancelFunc
	done       chan struct{}
}

// Register registers a node in the background, and again whenever its lease has expired. It does not wait for the
// metastore. A registration replaces any earlier one of that name. It lasts until it or the client is closed, so that
// a node stays live while it drains.
func (c *Client) Register(name, role, url string) *Registration {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Registration{client: c, node: Node{Name: name, Role: role, URL: url}, cancel: cancel, done: make(chan struct{})}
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
	case r.GetLease() == 0:
		return errors.New("the node is not registered in the metastore")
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

// Close revokes the lease, so that other nodes see this one as down at once.
func (r *Registration) Close() {
	r.cancel()
	<-r.done
}

func (r *Registration) run(ctx context.Context) {
	defer close(r.done)
	var delay retry.Backoff
	for {
		lease, err := r.startSession(ctx)
		if err == nil {
			delay = retry.Backoff{}
			r.lease.Store(int64(lease))
			r.client.maintainLease(ctx, lease, SessionTTL)
			r.lease.Store(0)
			err = ErrLeaseExpired
		}
		if !delay.Wait(ctx) {
			return
		}
		r.client.logger.Warn("node is not registered; retrying", "error", err)
	}
}

func (r *Registration) startSession(ctx context.Context) (clientv3.LeaseID, error) {
	lease, err := r.client.grantLease(ctx, SessionTTL)
	if err != nil {
		return 0, err
	}
	nodeKey, sessionKey := nodePrefix+r.node.Name, sessionPrefix+r.node.Name
	_, err = r.client.updateKeys(ctx, []string{nodeKey, sessionKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[sessionKey].GetLease() == int64(lease) {
			return nil, nil
		}
		record := r.node
		if current[nodeKey] != nil {
			previous, err := decodeValue[Node](current[nodeKey])
			if err != nil {
				return nil, err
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
func (c *Client) SetNodeDraining(ctx context.Context, name string, isDraining bool) error {
	key := nodePrefix + name
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, newNotFoundError("node", name)
		}
		record, err := decodeValue[Node](current[key])
		record.IsDraining = isDraining
		return current.planPut(key, encodeValue(record)), err
	})
	return err
}

// RemoveNode deletes the record of a node that is not live. The caller checks that no partition still names it.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	nodeKey, sessionKey := nodePrefix+name, sessionPrefix+name
	wasFound := false
	_, err := c.updateKeys(ctx, []string{nodeKey, sessionKey}, func(current readSet) ([]clientv3.Op, error) {
		switch {
		case current[sessionKey] != nil:
			return nil, apierror.New(apierror.Invalid, "node_is_live", "node %q is live: stop it before removing it", name)
		case current[nodeKey] != nil:
			wasFound = true
			return []clientv3.Op{clientv3.OpDelete(nodeKey)}, nil
		case wasFound:
			return nil, nil
		}
		return nil, newNotFoundError("node", name)
	})
	return err
}
