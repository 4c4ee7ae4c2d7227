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

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	readinessInterval = 100 * time.Millisecond
	readinessTimeout  = 2 * time.Second
	// startupTimeout is how long a gateway that can ingest waits for the query path after its start.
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

// checkReady needs no metastore quorum: ingest and stale queries work without one, so load balancers must keep the gateway.
func (s *Server) checkReady() error {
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
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	if err := s.ingestAPI.CheckReady(ctx); err != nil {
		return fmt.Errorf("ingest is not ready: %w", err)
	}
	return s.startup.checkOnce(s.checkQueryPath)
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
	if err := s.readiness.Call(ctx); err != nil {
		return err
	}
	return s.queryReadiness.Call(ctx)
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
