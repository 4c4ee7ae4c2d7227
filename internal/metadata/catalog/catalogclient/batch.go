package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxBatchDelay is how long requests wait for the call before them. That call may be slow, or may wait for a quorum.
	maxBatchDelay = 3 * time.Millisecond
	maxBatchSize  = 32
	// maxLoadAttempts gives a catalog about 30 s to read the manifests of a listing.
	maxLoadAttempts = 15
)

// batch is the requests that one call to a catalog answers.
//
// Invariant: a request joins a batch only before its call starts, so its snapshot is as new as that of a call of its own.
type batch struct {
	requests    []ListRequest
	callerCount int
	isStarted   bool
	// paired is closed when the second caller joins.
	paired chan struct{}
	// listings and err are valid once done is closed.
	done     chan struct{}
	listings []*Listing
	err      error
}

// getBatchKey returns the part of request that all requests of a batch have in common. A tenant thus waits only for itself.
func getBatchKey(request ListRequest) ListRequest {
	if request.Table, request.Start, request.End = tenant.Logs, 0, 0; request.AllowIncomplete {
		request.AfterSnapshot = 0
	}
	return request
}

// ListFiles returns the files that request selects. Its errors are *apierror.Error of class Unavailable, or that of ctx.
//
// The panels of a dashboard arrive together. The first makes a call at once, and the others share the next one.
func (c *Client) ListFiles(ctx context.Context, request ListRequest) (*Listing, error) {
	listings, err := c.ListAll(ctx, []ListRequest{request})
	if err != nil {
		return nil, err
	}
	return listings[0], nil
}

// ListAll is ListFiles for several requests in one call. The snapshots of the listings ascend.
// REQUIRES: requests is not empty, and its elements differ only in Table, Start, End and, with AllowIncomplete, AfterSnapshot.
func (c *Client) ListAll(ctx context.Context, requests []ListRequest) ([]*Listing, error) {
	listings, err := c.listInBatch(ctx, requests)
	// The repetitions join no batch, so they delay no request that needs other manifests.
	for attempt := 0; attempt < maxLoadAttempts && apierror.HasCode(err, CodeManifestsLoading); attempt++ {
		listings, err = c.listOnBestCatalog(ctx, requests)
	}
	return listings, err
}

func (c *Client) listInBatch(ctx context.Context, requests []ListRequest) ([]*Listing, error) {
	key := getBatchKey(requests[0])
	c.batchMutex.Lock()
	b := c.newestBatches[key]
	if b == nil && !key.IsPaired {
		// No other request can join this batch, so it needs no goroutine of its own.
		b = &batch{requests: requests, isStarted: true, done: make(chan struct{})}
		c.newestBatches[key] = b
		c.batchMutex.Unlock()
		c.runBatch(ctx, key, b, nil)
		return b.waitForListings(ctx, 0, len(requests))
	}
	if previous := b; b == nil || b.isStarted || len(b.requests) >= maxBatchSize {
		b = &batch{paired: make(chan struct{}), done: make(chan struct{})}
		c.newestBatches[key] = b
		go c.runBatch(context.WithoutCancel(ctx), key, b, previous)
	}
	index := len(b.requests)
	b.requests = append(b.requests, requests...)
	if b.callerCount++; b.callerCount == 2 {
		close(b.paired)
	}
	c.batchMutex.Unlock()
	listings, err := b.waitForListings(ctx, index, len(requests))
	if apierror.HasCode(err, CodeManifestUnreadable) && len(b.requests) > len(requests) { // Only another caller may need that manifest.
		return c.listOnBestCatalog(ctx, requests)
	}
	return listings, err
}

func (b *batch) waitForListings(ctx context.Context, index, count int) ([]*Listing, error) {
	select {
	case <-ctx.Done():
	case <-b.done:
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if b.err != nil {
		return nil, b.err
	}
	return b.listings[index : index+count : index+count], nil
}

func (c *Client) runBatch(ctx context.Context, key ListRequest, b, previous *batch) {
	defer close(b.done)
	if previous != nil || key.IsPaired {
		ready := b.paired
		if previous != nil {
			ready = previous.done
		}
		select {
		case <-ready:
		case <-time.After(maxBatchDelay):
		}
	}
	c.batchMutex.Lock()
	b.isStarted = true
	c.batchMutex.Unlock()
	b.listings, b.err = c.listOnBestCatalog(ctx, b.requests)
	c.batchMutex.Lock()
	defer c.batchMutex.Unlock()
	if c.newestBatches[key] == b {
		delete(c.newestBatches, key)
	}
}
