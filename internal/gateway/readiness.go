package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	readinessInterval = 100 * time.Millisecond
	readinessTimeout  = 2 * time.Second
)

func serveHealth(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string]string{"status": "alive"})
}

func (s *Server) serveReadiness(w http.ResponseWriter, r *http.Request) error {
	if err := s.readiness.call(r.Context()); err != nil {
		return apierror.New(apierror.Unavailable, "not_ready", "%v", err)
	}
	return writeJSON(w, http.StatusOK, map[string]string{"status": "ready"})
}

// checkReady needs no metastore quorum: ingest and stale queries work without one, so load balancers must keep the gateway.
func (s *Server) checkReady() error {
	view := s.Views.GetView()
	switch self, _ := view.GetNode(s.node.Name); {
	case s.isStopping.Load() || self.IsDraining:
		return errors.New("the gateway is stopping or draining")
	case view.RollbackEvidence != "":
		return view.CheckNotHalted()
	case view.Revision == 0:
		return errors.New("the gateway has not loaded its configuration from the metadata store")
	case !slices.ContainsFunc(view.Partitions, func(p metastore.Partition) bool { return p.Owner != "" }):
		return errors.New("no partition is assigned to a writer")
	}
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	if err := s.checkIngestReady(ctx); err != nil {
		return fmt.Errorf("ingest is not ready: %w", err)
	}
	if err := s.Queries.CheckReady(ctx); err != nil {
		return fmt.Errorf("queries are not ready: %w", err)
	}
	return nil
}

// checkIngestReady returns nil once any partition of one shuffle shard has a leader with a quorum.
func (s *Server) checkIngestReady(ctx context.Context) error {
	shard := s.topology.Load().GetSharedShard(tenant.Ref{ID: s.node.Name})
	results := make(chan error, len(shard))
	for _, partition := range shard {
		go func() {
			_, err := s.Queue.Status(ctx, partition)
			results <- err
		}()
	}
	err := errors.New("no shared partition is active")
	for range shard {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}
