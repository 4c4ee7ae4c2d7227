// Package metastore is the typed client of the metadata store, an etcd cluster. Every role uses it.
//
// Configuration (tenants, keys, nodes, partitions) changes rarely, and every role mirrors it in a [clusterview.View], which a [Watcher]
// keeps current. Committed positions and file entries, whose format is in package packmeta, change with every commit, and only writers
// and catalogs read them. Backups, the change log and restores are in package recovery.
//
// Every call fails over between members and retries until its context ends or the call timeout passes. A request that
// timed out may still be applied at any later time, so every write is a transaction whose comparisons make a late or
// repeated application harmless. All errors are or wrap an *apierror.Error, and package metaapi has those that callers test for.
package metastore

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/node"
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
	DocumentStore
	AuditStore
	NodeStore
	PartitionStore
	EntryStore
	RecordStore
	Recovery recovery.Store
}

type (
	// TenantStore holds tenants and their API keys.
	TenantStore struct{ *connection }
	// DocumentStore holds the documents of tenants, such as dashboards.
	DocumentStore struct{ *connection }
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
)

// connection is the state that the parts of a Client share.
type connection struct {
	etcd *etcdclient.Client

	// isNodeStopped is set before this process deletes its own session, so that its registration does not restore it.
	isNodeStopped atomic.Bool
	// isNodeReplaced is true while another process is known to hold the name that this one registered.
	isNodeReplaced atomic.Bool
	// memberStartTime is the members' median wall time at an uptime of zero. It is nil until FollowMemberClocks has read it.
	memberStartTime atomic.Pointer[time.Time]

	// setWaitReason receives the error that names the nodes that block an upgrade, and nil once none does.
	setWaitReason func(error)

	binding     clusterBinding
	logger      *slog.Logger
	spaceWriter spaceWriter
	// documentKeys is nil unless UseDocumentKeys has been called.
	documentKeys *documentKeys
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
	etcd, err := etcdclient.New(endpointURLs, tlsConfig, logger)
	if err != nil {
		return nil, err
	}
	shared := &connection{etcd: etcd, logger: logger, setWaitReason: func(error) {}}
	return &Client{
		shared, TenantStore{shared}, DocumentStore{shared}, AuditStore{shared}, NodeStore{shared},
		PartitionStore{shared}, EntryStore{shared}, RecordStore{shared}, recovery.NewStore(etcd),
	}, nil
}

// Close stops the client's watchers, revokes its leases if the metastore is reachable, and closes its connections.
func (c *Client) Close() {
	c.etcd.Close()
}

// ReadRevision returns the current revision. It is linearizable: every write that finished earlier is covered.
func (c *connection) ReadRevision(ctx context.Context) (int64, error) {
	return c.etcd.ReadRevision(ctx)
}
