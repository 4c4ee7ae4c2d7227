package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	readinessInterval = 100 * time.Millisecond
	readinessTimeout  = 2 * time.Second
)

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
	view := s.Views.GetView()
	switch {
	case s.drain.hasLasted(0):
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
	if err := s.ingestAPI.CheckReady(ctx); err != nil {
		return fmt.Errorf("ingest is not ready: %w", err)
	}
	if err := s.Queries.CheckReady(ctx); err != nil {
		return fmt.Errorf("queries are not ready: %w", err)
	}
	return nil
}
