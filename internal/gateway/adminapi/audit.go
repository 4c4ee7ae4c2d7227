package adminapi

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

const (
	maxAuditedBodyBytes = 1 << 10
	// The log is trimmed to keptAuditEntries once per auditTrimInterval requests of a route.
	keptAuditEntries  = 100_000
	auditTrimInterval = 256
	maxAuditPageSize  = 1000
)

// recordChange returns serve with an entry in the audit log. The entry is written first, so no change lacks one.
func (a *API) recordChange(serve httpapi.Handler) httpapi.Handler {
	var requestCount atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) error {
		body, now := bufio.NewReaderSize(r.Body, maxAuditedBodyBytes), clock.Now().UTC()
		bodyStart, _ := body.Peek(maxAuditedBodyBytes) // A read error recurs in serve.
		r.Body = io.NopCloser(body)
		entry := api.AuditEntry{
			ID: fmt.Sprintf("%019d-%.8s", now.UnixNano(), rand.Text()), Time: now, Request: fmt.Sprintf("%s %.300s", r.Method, r.URL.Path),
			Body: string(bodyStart), Client: r.RemoteAddr, Gateway: a.node.Name, Outcome: "unknown",
		}
		if err := a.Audit.CreateAuditEntry(r.Context(), entry); err != nil {
			return err
		}
		changeErr := serve(w, r)
		if entry.Outcome, entry.Created = "ok", w.Header().Get("Location"); changeErr != nil {
			entry.Outcome = apierror.From(changeErr).Code
		}
		ctx := context.WithoutCancel(r.Context())
		err := a.Audit.PutAuditEntry(ctx, entry)
		if err == nil && requestCount.Add(1)%auditTrimInterval == 1 {
			err = a.Audit.TrimAuditLog(ctx, keptAuditEntries)
		}
		if err != nil {
			a.node.Logger.Warn("the audit log was not updated after a change", "request", entry.Request, "outcome", entry.Outcome, "error", err)
		}
		return changeErr
	}
}

func (a *API) listAuditEntries(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), "100"))
	if err != nil || limit < 1 || limit > maxAuditPageSize {
		return apierror.New(apierror.Invalid, "invalid_request", "limit is %.40q: expected a number from 1 to %d", query.Get("limit"), maxAuditPageSize)
	}
	entries, err := a.Audit.ListAuditEntries(r.Context(), query.Get("before"), limit)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, api.AuditLog{Entries: entries})
}
