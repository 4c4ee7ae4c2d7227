// Package etcdclient makes the metastore's etcd calls: reads, optimistic transactions, scans, watches and leases.
//
// Every call fails over between members and retries until its context ends or [CallTimeout] passes. A request that timed out
// may still be applied at any later time. A watch that finds the store rolled back halts it.
package etcdclient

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

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// GetFirstResult returns the first key that the operation at index of a transaction read, or nil. The getters of
// KeyValue accept nil.
func GetFirstResult(response *clientv3.TxnResponse, index int) *mvccpb.KeyValue {
	if results := response.Responses[index].GetResponseRange().GetKvs(); len(results) > 0 {
		return results[0]
	}
	return nil
}

// Client makes etcd calls, with failover between members. It is safe for concurrent use.
type Client struct {
	// Endpoints is in the order of the URLs.
	Endpoints []*Endpoint
	// PreferredIndex is the index of the endpoint that receives calls. It advances when that endpoint fails.
	PreferredIndex atomic.Int32
	// preferredTerm is the Raft term whose leader was last looked for, or 0.
	preferredTerm atomic.Uint64
	logger        *slog.Logger
	reads, writes batcher

	// lifetime ends the background goroutines, which background counts.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// New returns a client that prefers a random one of endpointURLs. It does not wait for a connection.
func New(endpointURLs []string, tlsConfig *tls.Config, logger *slog.Logger) (*Client, error) {
	if len(endpointURLs) == 0 {
		return nil, errors.New("--metastore is empty: expected at least one client URL")
	}
	c := &Client{logger: logger}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	for _, url := range endpointURLs {
		e, err := newEndpoint(url, len(c.Endpoints), tlsConfig)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.Endpoints = append(c.Endpoints, e)
	}
	c.PreferredIndex.Store(rand.Int32N(int32(len(c.Endpoints))))
	return c, nil
}

// Close ends the background tasks, waits for them, and closes the connections.
func (c *Client) Close() {
	c.cancel()
	c.background.Wait()
	for _, e := range c.Endpoints {
		_ = e.Connection.Close() // The only error is a repeated Close.
	}
}

// StartBackground runs task in a goroutine whose context ends with ctx or with the client. Close waits for it.
func (c *Client) StartBackground(ctx context.Context, task func(ctx context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.lifetime, cancel)
	c.background.Go(func() {
		defer cancel()
		defer stop()
		task(ctx)
	})
}

// ReadRevision returns the current revision. It is linearizable: every write that finished earlier is covered.
func (c *Client) ReadRevision(ctx context.Context) (int64, error) {
	response, err := c.ReadKeys(ctx, schema.RootPrefix, clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

// ReadKeys is a linearizable read. Use ScanPrefix for a range without a small bound.
func (c *Client) ReadKeys(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return CallWithFailover(ctx, c, func(ctx context.Context, e *Endpoint) (*clientv3.GetResponse, error) {
		return e.KV.Get(ctx, key, options...)
	})
}

// ReadKeysFromAnyMember is a serializable read. It queries all members at once, because most of them may be frozen.
func (c *Client) ReadKeysFromAnyMember(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	options = append(options, clientv3.WithSerializable())
	responses, failures := make([]*clientv3.GetResponse, len(c.Endpoints)), make([]error, len(c.Endpoints))
	var group sync.WaitGroup
	for index, e := range c.Endpoints {
		group.Go(func() {
			if responses[index], failures[index] = e.KV.Get(ctx, key, options...); failures[index] == nil {
				cancel()
			}
		})
	}
	group.Wait()
	if index := slices.Index(failures, nil); index >= 0 {
		return responses[index], nil
	}
	return nil, NewUnavailableError(ctx, c.Endpoints[0], failures[0])
}

// RunTransaction runs a transaction. It retries, so a comparison may fail because an earlier attempt was applied.
func (c *Client) RunTransaction(ctx context.Context, comparisons []clientv3.Cmp, onSuccess, onFailure []clientv3.Op) (*clientv3.TxnResponse, error) {
	return CallWithFailover(ctx, c, func(ctx context.Context, e *Endpoint) (*clientv3.TxnResponse, error) {
		return e.KV.Txn(ctx).If(comparisons...).Then(onSuccess...).Else(onFailure...).Commit()
	})
}
