package metastore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// Leadership is one term of the elected controller.
//
// Invariant: every write through it compares the election key's create revision, so a deposed controller changes
// nothing, however long it was paused. Such a write returns ErrFenced.
type Leadership struct {
	client *connection
	// Term is the revision of the election. A later term is greater.
	Term int64
	// key is the election key that the term holds.
	key string

	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	// creationMutex serializes CreatePartitions, so that a retry finds its own token in the counter.
	creationMutex sync.Mutex
}

var errKeyChanged = errors.New("the election key or a node record changed")

// RunAsController campaigns under name until ctx ends, and calls lead for each term that it wins. The context of lead
// ends with the term. When lead returns, the term is given up and its error is logged.
func (c *Client) RunAsController(ctx context.Context, name string, lead func(ctx context.Context, leadership *Leadership) error) {
	for {
		leadership, err := c.Campaign(ctx, name)
		if err != nil {
			return
		}
		c.logger.Info("elected as controller", "term", leadership.Term)
		err = lead(leadership.Context(), leadership)
		leadership.Resign()
		if ctx.Err() != nil {
			return
		}
		c.logger.Warn("controller term ended", "term", leadership.Term, "error", err)
		retry.Sleep(ctx, etcdclient.MaxBackoff) // Lets another candidate win.
	}
}

// Campaign waits until this caller is the controller. It fails only when ctx ends, which also ends the term. name must
// be unique among running candidates: a term under the same name is taken over without waiting for its lease, unless
// another process has replaced this one's registration. So is the term of an outdated node.
func (c *Client) Campaign(ctx context.Context, name string) (*Leadership, error) {
	var delay retry.Backoff
	for {
		leadership, err := c.tryCampaign(ctx, name)
		if leadership != nil {
			return leadership, nil
		}
		if err == nil {
			continue
		}
		if !delay.Wait(ctx) {
			return nil, fmt.Errorf("campaign for controller: %w: %w", metaapi.ErrUnavailable, ctx.Err())
		}
		c.logger.Warn("controller election failed; retrying", "error", err)
	}
}

// tryCampaign wins the election, or waits for the current term to end and returns nil.
func (c *Client) tryCampaign(ctx context.Context, name string) (*Leadership, error) {
	// A catalog without a saved view campaigns before its registration is refused.
	version, err := c.requireSupportedClusterVersion(ctx)
	if err != nil {
		return nil, err
	}
	lease, err := c.etcd.GrantLease(ctx, SessionTTL)
	if err != nil {
		return nil, err
	}
	isVersionUnchanged := clientv3.Compare(clientv3.Value(schema.ClusterVersionKey), "=", schema.EncodeClusterVersion(version))
	stored, err := c.etcd.CreateLeasedKey(ctx, schema.SelectElectionKey(version), schema.EncodeValue(name), lease, isVersionUnchanged)
	if err == nil && stored.GetLease() == int64(lease) {
		return c.startTerm(ctx, stored), nil
	}
	c.etcd.RevokeLease(ctx, lease)
	if err != nil || stored.GetLease() == 0 { // Without a lease, the version was raised.
		return nil, err
	}
	if string(stored.Value) == schema.EncodeValue(name) && !c.isNodeReplaced.Load() {
		c.etcd.RevokeLease(ctx, clientv3.LeaseID(stored.Lease))
	}
	return nil, c.waitForTermEnd(ctx, string(stored.Key), stored.CreateRevision)
}

// isControllerOutdated returns [clusterview.Node.IsOutdated] for the node that the election key names, or false if that has no record.
func (c *Client) isControllerOutdated(ctx context.Context, election *mvccpb.KeyValue) (bool, error) {
	name, err := schema.DecodeValue[string](election)
	if err != nil {
		return false, err
	}
	response, err := c.etcd.ReadKeys(ctx, schema.NodePrefix+name)
	if err != nil || len(response.Kvs) == 0 {
		return false, err
	}
	record, err := schema.DecodeValue[clusterview.Node](response.Kvs[0])
	return record.IsOutdated(), err
}

func (c *Client) startTerm(ctx context.Context, stored *mvccpb.KeyValue) *Leadership {
	l := &Leadership{client: c.connection, Term: stored.CreateRevision, key: string(stored.Key), done: make(chan struct{})}
	l.ctx, l.cancel = context.WithCancel(ctx)
	c.etcd.StartBackground(l.ctx, func(ctx context.Context) {
		defer close(l.done)
		defer l.cancel()
		c.etcd.MaintainLease(ctx, clientv3.LeaseID(stored.Lease), SessionTTL)
	})
	return l
}

// waitForTermEnd returns nil once the election key of term has been deleted. It revokes the lease of an outdated controller,
// which can be elected before it has written its node record.
func (c *Client) waitForTermEnd(ctx context.Context, termKey string, term int64) error {
	for {
		response, err := c.etcd.ReadKeys(ctx, termKey)
		if err != nil || len(response.Kvs) == 0 || response.Kvs[0].CreateRevision != term {
			return err
		}
		isOutdated, err := c.isControllerOutdated(ctx, response.Kvs[0])
		if err != nil {
			return err
		}
		if isOutdated {
			c.etcd.RevokeLease(ctx, clientv3.LeaseID(response.Kvs[0].Lease))
		}
		isProvisional, err := c.etcd.IsRevisionProvisional(ctx, response.Header.Revision)
		if err != nil {
			return err
		}
		err = c.etcd.WatchPrefix(ctx, schema.ConfigPrefix, response.Header.Revision, isProvisional, nil, func(events []*mvccpb.Event, _ int64) error {
			for _, event := range events {
				if key := string(event.Kv.Key); key == termKey || strings.HasPrefix(key, schema.NodePrefix) {
					return errKeyChanged
				}
			}
			return nil
		})
		if !errors.Is(err, errKeyChanged) && !errors.Is(err, metaapi.ErrCompacted) {
			return err
		}
	}
}

// Context returns a context that ends when the term is known to be over, which can be later than its actual end.
func (l *Leadership) Context() context.Context {
	return l.ctx
}

// Resign ends the term, so that another candidate is elected at once.
func (l *Leadership) Resign() {
	l.cancel()
	<-l.done
}

// buildComparison returns the comparison that holds while the term lasts.
func (l *Leadership) buildComparison() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(l.key), "=", l.Term)
}

// updateKeys is [etcdclient.Client.UpdateKeys], fenced by the term.
func (l *Leadership) updateKeys(ctx context.Context, keys []string, plan func(current etcdclient.ReadSet) ([]clientv3.Op, error)) (int64, error) {
	return l.client.etcd.UpdateKeys(ctx, append([]string{l.key}, keys...), func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[l.key].GetCreateRevision() != l.Term {
			return nil, l.endFencedTerm()
		}
		return plan(current)
	})
}

// endFencedTerm cancels the context of a term that the store has ended, and returns ErrFenced.
func (l *Leadership) endFencedTerm() error {
	l.cancel()
	return fmt.Errorf("%w: controller term %d has ended", metaapi.ErrFenced, l.Term)
}
