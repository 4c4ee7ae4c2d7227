package metastore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/apierror"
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
		retry.Sleep(ctx, maxBackoff) // Lets another candidate win.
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
			return nil, fmt.Errorf("campaign for controller: %w: %w", ErrUnavailable, ctx.Err())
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
	lease, err := c.grantLease(ctx, SessionTTL)
	if err != nil {
		return nil, err
	}
	isVersionUnchanged := clientv3.Compare(clientv3.Value(clusterVersionKey), "=", encodeClusterVersion(version))
	stored, err := c.createLeasedKey(ctx, selectElectionKey(version), encodeValue(name), lease, isVersionUnchanged)
	if err == nil && stored.GetLease() == int64(lease) {
		return c.startTerm(ctx, stored), nil
	}
	c.revokeLease(ctx, lease)
	if err != nil || stored.GetLease() == 0 { // Without a lease, the version was raised.
		return nil, err
	}
	if string(stored.Value) == encodeValue(name) && !c.isNodeReplaced.Load() {
		c.revokeLease(ctx, clientv3.LeaseID(stored.Lease))
	}
	return nil, c.waitForTermEnd(ctx, string(stored.Key), stored.CreateRevision)
}

// isControllerOutdated returns [Node.IsOutdated] for the node that the election key names, or false if that has no record.
func (c *Client) isControllerOutdated(ctx context.Context, election *mvccpb.KeyValue) (bool, error) {
	name, err := decodeValue[string](election)
	if err != nil {
		return false, err
	}
	response, err := c.readKeys(ctx, nodePrefix+name)
	if err != nil || len(response.Kvs) == 0 {
		return false, err
	}
	record, err := decodeValue[Node](response.Kvs[0])
	return record.IsOutdated(), err
}

func (c *Client) startTerm(ctx context.Context, stored *mvccpb.KeyValue) *Leadership {
	l := &Leadership{client: c.connection, Term: stored.CreateRevision, key: string(stored.Key), done: make(chan struct{})}
	l.ctx, l.cancel = context.WithCancel(ctx)
	c.startBackground(l.ctx, func(ctx context.Context) {
		defer close(l.done)
		defer l.cancel()
		c.maintainLease(ctx, clientv3.LeaseID(stored.Lease), SessionTTL)
	})
	return l
}

// waitForTermEnd returns nil once the election key of term has been deleted. It revokes the lease of an outdated controller,
// which can be elected before it has written its node record.
func (c *Client) waitForTermEnd(ctx context.Context, termKey string, term int64) error {
	for {
		response, err := c.readKeys(ctx, termKey)
		if err != nil || len(response.Kvs) == 0 || response.Kvs[0].CreateRevision != term {
			return err
		}
		isOutdated, err := c.isControllerOutdated(ctx, response.Kvs[0])
		if err != nil {
			return err
		}
		if isOutdated {
			c.revokeLease(ctx, clientv3.LeaseID(response.Kvs[0].Lease))
		}
		isProvisional, err := c.isRevisionProvisional(ctx, response.Header.Revision)
		if err != nil {
			return err
		}
		err = c.watchPrefix(ctx, configPrefix, response.Header.Revision, isProvisional, nil, func(events []*mvccpb.Event, _ int64) error {
			for _, event := range events {
				if key := string(event.Kv.Key); key == termKey || strings.HasPrefix(key, nodePrefix) {
					return errKeyChanged
				}
			}
			return nil
		})
		if !errors.Is(err, errKeyChanged) && !errors.Is(err, ErrCompacted) {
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

// updateKeys is Client.updateKeys, fenced by the term.
func (l *Leadership) updateKeys(ctx context.Context, keys []string, plan func(current readSet) ([]clientv3.Op, error)) (int64, error) {
	return l.client.updateKeys(ctx, append([]string{l.key}, keys...), func(current readSet) ([]clientv3.Op, error) {
		if current[l.key].GetCreateRevision() != l.Term {
			return nil, l.endFencedTerm()
		}
		return plan(current)
	})
}

// endFencedTerm cancels the context of a term that the store has ended, and returns ErrFenced.
func (l *Leadership) endFencedTerm() error {
	l.cancel()
	return fmt.Errorf("%w: controller term %d has ended", ErrFenced, l.Term)
}

// CallController runs call with the URL of the elected controller. The context of call ends when the view names another
// controller, as it does after one froze.
func CallController(ctx context.Context, getView func() *View, call func(ctx context.Context, url string) error) error {
	view := getView()
	controller, exists := view.GetNode(view.Controller)
	if !exists {
		return apierror.New(apierror.Unavailable, ErrNotController.Code, "no controller is elected")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for view := getView(); view.Controller == controller.Name; view = getView() {
			select {
			case <-view.Changed():
			case <-ctx.Done():
				return
			}
		}
	}()
	return call(ctx, controller.URL)
}
