// Package metastore is the typed client of the metadata store, an etcd cluster. Every role uses it.
//
// Configuration (tenants, keys, nodes, partitions) changes rarely, and every role mirrors it in a [View]. Committed
// positions and file entries change with every commit, and only writers and catalogs read them.
// docs/formats/metadata.md lists the keys. The files form four layers, from the bottom:
//
//   - etcd access: client, endpoint, update, scan, watch, lease, schema.
//   - Configuration: tenant, node, partition, election and flag write it; view* mirror it.
//   - Data: pack and entry* describe files; commit, swap, garbage, position and upload_lease change them; poll reads their snapshot.
//   - Recovery: backup, change_log, restore*, halt.
//
// Every call fails over between members and retries until its context ends or the call timeout passes. A request that
// timed out may still be applied at any later time, so every write is a transaction whose comparisons make a late or
// repeated application harmless. All errors are or wrap an *apierror.Error.
package metastore

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/node"
)

// Limits that the members set.
const (
	// MaxTransactionOperations is etcd's --max-txn-ops. A commit needs two comparisons per partition.
	MaxTransactionOperations = 4096
	// MaxRequestBytes is etcd's --max-request-bytes.
	MaxRequestBytes = 8 << 20
)

// Config holds the flags that locate the metadata store. Embed it in a role's command with `embed:""`.
type Config struct {
	Endpoints []string `name:"metastore" required:"" placeholder:"URL" help:"Client URLs of the metastore members, comma-separated."`
}

// Client is the whole metadata store. Code that needs one or two of its parts takes those instead. The parts share one
// connection, and are safe for concurrent use.
type Client struct {
	*connection
	TenantStore
	DashboardStore
	AuditStore
	NodeStore
	PartitionStore
	EntryStore
	RecordStore
	RecoveryStore
}

type (
	// TenantStore holds tenants and their API keys.
	TenantStore struct{ *connection }
	// DashboardStore holds saved dashboards.
	DashboardStore struct{ *connection }
	// AuditStore holds the log of administrative changes.
	AuditStore struct{ *connection }
	// NodeStore holds node registrations, the cluster version, and the state of the metastore's own members.
	NodeStore struct{ *connection }
	// PartitionStore holds the reservations and committed positions of partitions, and commits packs.
	PartitionStore struct{ *connection }
	// EntryStore holds file entries, garbage records and upload leases.
	EntryStore struct{ *connection }
	// RecordStore reads the named records that the controller writes.
	RecordStore struct{ *connection }
	// RecoveryStore serves backups, the change log and restores.
	RecoveryStore struct{ *connection }
)

// connection makes etcd calls, with failover between members.
type connection struct {
	// isNodeStopped is set before this process deletes its own session, so that its registration does not restore it.
	isNodeStopped atomic.Bool
	// isNodeReplaced is true while another process is known to hold the name that this one registered.
	isNodeReplaced atomic.Bool

	// setWaitReason receives the error that names the nodes that block an upgrade, and nil once none does.
	setWaitReason func(error)

	binding   clusterBinding
	logger    *slog.Logger
	endpoints []*endpoint
	// preferredIndex is the index of the endpoint that receives calls. It advances when that endpoint fails.
	preferredIndex atomic.Int32
	// preferredTerm is the Raft term whose leader was last looked for, or 0.
	preferredTerm atomic.Uint64
	// tenantWrites has one slot, in which a value in tenant space is written.
	tenantWrites *fairqueue.Scheduler

	// lifetime ends the background goroutines, which background counts.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// Connect returns a client for a node. It does not wait for the metastore to be reachable.
func Connect(config Config, n *node.Node) (*Client, error) {
	client, err := NewClient(config.Endpoints, n.Credentials.ClientTLSConfig(), n.Logger)
	if err == nil {
		client.setWaitReason = n.SetWaitReason
	}
	return client, err
}

// NewClient returns a client for the given endpoints. An endpoint is https://HOST:PORT or HOST:PORT, which use
// tlsConfig, or http://HOST:PORT for the server of a test.
func NewClient(endpointURLs []string, tlsConfig *tls.Config, logger *slog.Logger) (*Client, error) {
	if len(endpointURLs) == 0 {
		return nil, errors.New("--metastore is empty: expected at least one client URL")
	}
	shared := &connection{logger: logger, setWaitReason: func(error) {}, tenantWrites: fairqueue.NewScheduler(1)}
	c := &Client{
		shared, TenantStore{shared}, DashboardStore{shared}, AuditStore{shared}, NodeStore{shared},
		PartitionStore{shared}, EntryStore{shared}, RecordStore{shared}, RecoveryStore{shared},
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	for _, url := range endpointURLs {
		e, err := newEndpoint(url, len(c.endpoints), tlsConfig)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.endpoints = append(c.endpoints, e)
	}
	c.preferredIndex.Store(rand.Int32N(int32(len(c.endpoints))))
	return c, nil
}

// Close stops the client's watchers, revokes its leases if the metastore is reachable, and closes its connections.
func (c *Client) Close() {
	c.cancel()
	c.background.Wait()
	for _, e := range c.endpoints {
		_ = e.connection.Close() // The only error is a repeated Close.
	}
}

// startBackground runs task in a goroutine whose context ends with ctx or with the client. Close waits for it.
func (c *connection) startBackground(ctx context.Context, task func(ctx context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.lifetime, cancel)
	c.background.Go(func() {
		defer cancel()
		defer stop()
		task(ctx)
	})
}

// ReadRevision returns the current revision. It is linearizable: every write that finished earlier is covered.
func (c *connection) ReadRevision(ctx context.Context) (int64, error) {
	response, err := c.readKeys(ctx, rootPrefix, clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

// readKeys is a linearizable read. Use scanPrefix for a range without a small bound.
func (c *connection) readKeys(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return callWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*clientv3.GetResponse, error) {
		return e.kv.Get(ctx, key, options...)
	})
}

// readKeysFromAnyMember is a serializable read. It queries all members at once, because most of them may be frozen.
func (c *connection) readKeysFromAnyMember(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	options = append(options, clientv3.WithSerializable())
	responses, failures := make([]*clientv3.GetResponse, len(c.endpoints)), make([]error, len(c.endpoints))
	var group sync.WaitGroup
	for index, e := range c.endpoints {
		group.Go(func() {
			if responses[index], failures[index] = e.kv.Get(ctx, key, options...); failures[index] == nil {
				cancel()
			}
		})
	}
	group.Wait()
	if index := slices.Index(failures, nil); index >= 0 {
		return responses[index], nil
	}
	return nil, newUnavailableError(ctx, c.endpoints[0], failures[0])
}

// runTransaction runs a transaction. It retries, so a comparison may fail because an earlier attempt was applied.
func (c *connection) runTransaction(ctx context.Context, comparisons []clientv3.Cmp, onSuccess, onFailure []clientv3.Op) (*clientv3.TxnResponse, error) {
	return callWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*clientv3.TxnResponse, error) {
		return e.kv.Txn(ctx).If(comparisons...).Then(onSuccess...).Else(onFailure...).Commit()
	})
}

// getFirstResult returns the first key that the operation at index of a transaction read, or nil. The getters of
// KeyValue accept nil.
func getFirstResult(response *clientv3.TxnResponse, index int) *mvccpb.KeyValue {
	if results := response.Responses[index].GetResponseRange().GetKvs(); len(results) > 0 {
		return results[0]
	}
	return nil
}
