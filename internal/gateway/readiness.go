package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
)

const (
	readinessInterval = 100 * time.Millisecond
	readinessTimeout  = 2 * time.Second
	maxCheckWait      = 500 * time.Millisecond
	// startupTimeout is how long a gateway waits for both ingest and the query path after its start.
	startupTimeout = 30 * time.Second
)

// startupCheck delays only the first readiness. An outage of the writers, catalogs or query workers affects every gateway alike, and
// a load balancer that removed all of them would stop ingest too.
type startupCheck struct {
	startTimer sync.Once
	isDone     atomic.Bool
}

// checkOnce calls check until it has succeeded once, or startupTimeout has passed since the first call.
func (c *startupCheck) checkOnce(check func() error) error {
	c.startTimer.Do(func() { time.AfterFunc(startupTimeout, func() { c.isDone.Store(true) }) })
	if !c.isDone.Load() {
		if err := check(); err != nil {
			return err
		}
		c.isDone.Store(true)
	}
	return nil
}

func serveHealth(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, http.StatusOK, map[string]string{"status": "alive"})
}

func (s *Server) serveReadiness(w http.ResponseWriter, r *http.Request) error {
	if err := s.readiness.Call(r.Context()); err != nil {
		return apierror.New(apierror.Unavailable, "not_ready", "%v", err)
	}
	return httpapi.WriteJSON(w, http.StatusOK, map[string]string{"status": "ready"})
}

// checkConfiguration makes no call.
func (s *Server) checkConfiguration() error {
	if err := s.Views.CheckCaughtUp(); err != nil {
		return err
	}
	if err := s.checkNodeName(); err != nil {
		return err
	}
	view := s.Views.GetView()
	switch {
	case s.drain.hasLasted(0):
		return errors.New("the gateway is stopping or draining")
	case view.RollbackEvidence != "":
		return view.CheckNotHalted()
	case view.Revision == 0:
		return errors.New("the gateway has not loaded its configuration from the metadata store")
	}
	return nil
}

// checkReady needs no metastore quorum: ingest and stale queries work without one, so load balancers must keep the gateway.
func (s *Server) checkReady() error {
	if err := s.checkConfiguration(); err != nil {
		return err
	}
	if err := s.startup.checkOnce(s.checkIngestAndQueries); err != nil {
		return err
	}
	return s.queueAccess.getResult(s.checkQueueAccess)
}

func (s *Server) checkIngest() error {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	if err := s.ingestAPI.CheckReady(ctx); err != nil {
		return fmt.Errorf("ingest is not ready: %w", err)
	}
	return nil
}

func (s *Server) checkIngestAndQueries() error {
	if err := s.checkIngest(); err != nil {
		return err
	}
	return s.checkQueryPath()
}

// checkQueueAccess is checkIngest, unless the outage is the queue's and not this gateway's: it reaches the metastore and the query path,
// and no other gateway is ready. A load balancer that removed all gateways then would also cut off queries and administration.
func (s *Server) checkQueueAccess() error {
	ingestErr := s.checkIngest()
	if ingestErr == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	var checks errgroup.Group
	checks.Go(s.checkQueryPath)
	checks.Go(func() error { return s.authenticator.RefreshView(ctx) })
	for _, peer := range s.Views.GetView().ListNodes(Role) {
		checks.Go(func() error {
			if peer.Name != s.node.Name && node.CheckReady(ctx, s.node.RPC, peer.URL) == nil {
				return ingestErr
			}
			return nil
		})
	}
	if checks.Wait() != nil {
		return ingestErr
	}
	return nil
}

// slowCheck answers within maxCheckWait, which is below the timeout of a load balancer's probe, however long a run takes.
type slowCheck struct {
	runs singleflight.Group
	// lastResult is nil until a run has ended.
	lastResult atomic.Pointer[error]
}

// getResult returns the result of a run of check or, if that takes long, that of the run before.
func (c *slowCheck) getResult(check func() error) error {
	var timeout <-chan time.Time
	if c.lastResult.Load() != nil {
		timeout = time.After(maxCheckWait)
	}
	select {
	case <-c.runs.DoChan("", func() (any, error) {
		c.lastResult.Store(new(check()))
		return nil, nil
	}):
	case <-timeout:
	}
	return *c.lastResult.Load()
}

// checkNodeName returns an error while another process is known to hold the gateway's name.
func (s *Server) checkNodeName() error {
	if registration := s.registration.Load(); registration != nil {
		return registration.CheckName()
	}
	return nil
}

// checkNodeReady is the readiness on the internal port, which the status and the alerts read. It includes the query path.
func (s *Server) checkNodeReady(ctx context.Context) error {
	if err := s.checkConfiguration(); err != nil {
		return err
	}
	err := s.nodeReadiness.Call(ctx)
	if err == nil {
		s.startup.isDone.Store(true) // A load balancer's first probe may come during an outage.
	}
	return err
}

// checkQueryPath returns nil if new events can become visible.
func (s *Server) checkQueryPath() error {
	if !slices.ContainsFunc(s.Views.GetView().Partitions, func(p clusterview.Partition) bool { return p.Owner != "" }) {
		return errors.New("no partition is assigned to a writer")
	}
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	if err := s.Queries.CheckReady(ctx); err != nil {
		return fmt.Errorf("queries are not ready: %w", err)
	}
	return nil
}
