package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/directhttp"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

// connectionCloseTime is how long a stopping gateway ends connections by its replies, before it closes the idle ones. An
// HTTP/1 request fails if it is sent while its connection is being closed.
const connectionCloseTime = time.Second

// drainState is the progress of a drain, which SIGTERM or `zorvane node drain` starts.
//
// Invariant: health checks have failed for Config.DrainDelay before a reply ends its connection. A client that reconnected
// earlier could be sent back to this gateway, and a load balancer fails the streams that a GOAWAY refuses.
type drainState struct {
	// stoppingSince and markedSince are uptimes, or 0.
	stoppingSince, markedSince atomic.Int64
	// callCount counts the running requests other than ingest that began before the drain had lasted for Config.DrainDelay.
	callCount atomic.Int64
}

// setMarked records whether the metastore has this gateway's drain mark.
func (d *drainState) setMarked(isMarked bool) {
	if isMarked {
		d.markedSince.CompareAndSwap(0, int64(clock.GetUptime()))
	} else {
		d.markedSince.Store(0)
	}
}

// hasLasted reports whether a drain began at least duration ago.
func (d *drainState) hasLasted(duration time.Duration) bool {
	for _, since := range [...]int64{d.stoppingSince.Load(), d.markedSince.Load()} {
		if since != 0 && clock.GetUptime()-time.Duration(since) >= duration {
			return true
		}
	}
	return false
}

// serveRequest routes a request, and decides how its connection ends.
func (s *Server) serveRequest(w http.ResponseWriter, r *http.Request) {
	if s.drain.hasLasted(s.config.DrainDelay) {
		w.Header().Set("Connection", "close") // On HTTP/2, net/http sends GOAWAY instead.
	} else if !ingestapi.IsIngestPath(r.URL.Path) {
		s.drain.callCount.Add(1)
		defer s.endCall(r)
	}
	if s.refuseAdminRequest(w, r) {
		return
	}
	s.mux.ServeHTTP(w, r)
	httpapi.DiscardBodyAfterReply(w, r)
}

// endCall removes a request from callCount. An export that ends during a stop stays in it, and so keeps the listener open for all
// of Config.DrainTimeout: its client may still be reading megabytes from buffers that the gateway cannot observe.
func (s *Server) endCall(r *http.Request) {
	if r.URL.Path != "/v1/export" || s.drain.stoppingSince.Load() == 0 {
		s.drain.callCount.Add(-1)
	}
}

// shutDown completes the drain, and gives the requests in flight Config.DrainTimeout. REQUIRES: stoppingSince is set.
func (s *Server) shutDown(ctx context.Context, apiServer *directhttp.Server) error {
	for s.config.DrainDelay > 0 && !s.drain.hasLasted(s.config.DrainDelay+connectionCloseTime) {
		time.Sleep(readinessInterval)
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.DrainTimeout)
	defer cancel()
	// The listener stays open for them, because a load balancer aborts its calls to a gateway whose health check gets no reply.
	for s.config.DrainDelay > 0 && s.drain.callCount.Load() > 0 && ctx.Err() == nil {
		time.Sleep(readinessInterval)
	}
	if apiServer.Shutdown(ctx) != nil {
		return apiServer.Close()
	}
	return nil
}
