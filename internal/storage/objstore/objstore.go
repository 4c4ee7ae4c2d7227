// Package objstore stores immutable objects on one or more S3 endpoints.
//
// With one endpoint, durability is that endpoint's job. With several, [Store.Put] returns only after
// the object is on two of them, the caller records the returned locations, and reads use either.
// Object names must be unique: a name is never written twice with different contents, which makes
// every operation safe to retry and to hedge.
package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// BackupPrefix starts the names of the metastore's backups and change log. The object-store role reserves disk space for them.
const BackupPrefix = "backups/"

// PayloadPrefix starts the names of the objects of the bulk path. The object-store role refuses them before it refuses packs.
const PayloadPrefix = "payloads/"

// ErrNotFound reports that every endpoint that could hold an object answered that it does not.
var ErrNotFound = errors.New("object not found")

// ErrInvalidRange reports that a byte range extends past the end of the stored object.
var ErrInvalidRange = errors.New("byte range is outside the object")

// ErrNoSpace reports that an endpoint refused an upload because it is full.
var ErrNoSpace = errors.New("the store is full")

// Object identifies a stored object.
type Object struct {
	Name string
	// Locations names the endpoints that hold a copy. Reads try these first, then the others, since a
	// repair may have added a copy. It may be empty.
	Locations []string
}

// Info describes one copy of an object.
type Info struct {
	Name string
	Size int64
}

// Backend is one endpoint. Each call is a single attempt; [Store] adds retries, hedging and replication.
type Backend interface {
	// Put stores size bytes from body durably, and fails if their CRC32C differs from checksum.
	Put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) error
	// Get opens length bytes at offset; length is positive.
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// Stat returns the size of an object.
	Stat(ctx context.Context, name string) (int64, error)
	// List returns one page of the objects with the prefix, in name order. token is empty for the first
	// page, and nextToken after the last. Any page may be empty.
	List(ctx context.Context, prefix, token string) (page []Info, nextToken string, err error)
	// Delete removes an object. A missing object is not an error.
	Delete(ctx context.Context, name string) error
	// GetZone returns the zone that the endpoint last reported, or "". It performs no I/O.
	GetZone() string
	// GetRelease is GetZone for the release of an object-store node.
	GetRelease() string
}

// Endpoint is a backend with the location name under which metadata entries record it.
type Endpoint struct {
	Location string
	Backend  Backend
}

// Store replicates objects over endpoints. It is safe for concurrent use.
type Store struct {
	endpoints  []*endpoint
	copyCount  int
	getLatency *latencyEstimator
	putLatency *latencyEstimator
	// lookUpZones may be nil. recordedZones caches its result.
	lookUpZones   func(context.Context) (map[string]string, error)
	recordedZones *atomic.Value
	clusterZones  *atomic.Pointer[ClusterZones]
	traffic       *traffic
	// flow is set only by WaitForReadShare.
	flow Flow
	// jobRunner is nil if jobs run in this process.
	jobRunner JobRunner
}

// NewStore returns a store that keeps min(copyCount, len(endpoints)) copies of each object.
// REQUIRES: at least one endpoint, distinct locations, copyCount >= 1.
func NewStore(endpoints []Endpoint, copyCount int) *Store {
	return newStore(endpoints, copyCount, newTraffic())
}

func newStore(endpoints []Endpoint, copyCount int, traffic *traffic) *Store {
	store := &Store{
		traffic:    traffic,
		copyCount:  min(copyCount, len(endpoints)),
		getLatency: newLatencyEstimator(60*time.Millisecond, 10*time.Millisecond),
		putLatency: newLatencyEstimator(250*time.Millisecond, 150*time.Millisecond),

		recordedZones: new(atomic.Value),
		clusterZones:  new(atomic.Pointer[ClusterZones]),
	}
	for _, e := range endpoints {
		store.endpoints = append(store.endpoints, &endpoint{Endpoint: e, traffic: traffic})
	}
	return store
}

// Locations returns the names of all endpoints, in configuration order.
func (s *Store) Locations() []string {
	locations := make([]string, len(s.endpoints))
	for i, e := range s.endpoints {
		locations[i] = e.Location
	}
	return locations
}

// CopyCount returns the number of copies that Put creates.
func (s *Store) CopyCount() int { return s.copyCount }

func (s *Store) findEndpoint(location string) (*endpoint, error) {
	for _, e := range s.endpoints {
		if e.Location == location {
			return e, nil
		}
	}
	return nil, fmt.Errorf("object store location %q is not among the configured endpoints %q", location, s.Locations())
}

// maxAttemptsPerEndpoint bounds the attempts of one operation on one endpoint.
const maxAttemptsPerEndpoint = 12

// computeBackoff returns a jittered delay after failureCount consecutive failures, of which err is the last. The delays of an
// operation add up to 2-3 s, which outlasts a burst of errors or the restart of an endpoint. Those after throttles add up to
// 16-32 s, because a store needs that long to add capacity, and quick retries are the load that it refuses.
func computeBackoff(failureCount int, err error) time.Duration {
	var limit time.Duration
	switch {
	case errors.Is(err, errThrottled):
		limit = 50 * time.Millisecond << min(failureCount-1, 7)
	case failureCount > 1:
		limit = 10 * time.Millisecond << min(failureCount-2, 6)
	default:
		return 0
	}
	return limit/2 + rand.N(limit/2)
}

// isPermanent reports whether repeating the request on the same endpoint would fail the same way.
func isPermanent(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidRange) || errors.Is(err, errRejected) || errors.Is(err, errUnresponsive)
}

// errRejected marks a request that the endpoint refused, such as one with wrong credentials.
var errRejected = errors.New("request rejected")

// errThrottled marks a reply that asks the client to lower its request rate.
var errThrottled = errors.New("request throttled")

// retry repeats operation, which transfers size bytes, on one endpoint until it succeeds, fails permanently, uses up its
// attempts or times out twice.
func (e *endpoint) retry(ctx context.Context, size int64, operation func(context.Context, *transfer) error) error {
	timeoutCount := 0
	for failureCount := 1; ; failureCount++ {
		var progress transfer
		err := e.runAttempt(ctx, &progress, size, func(ctx context.Context) error { return operation(ctx, &progress) })
		if errors.Is(err, errStalled) {
			timeoutCount++
		}
		if err == nil {
			return nil
		}
		if isPermanent(err) || failureCount == maxAttemptsPerEndpoint || timeoutCount == 2 {
			return fmt.Errorf("location %s: %w", e.Location, err)
		}
		if !retry.Sleep(ctx, computeBackoff(failureCount, err)) {
			return ctx.Err()
		}
	}
}
