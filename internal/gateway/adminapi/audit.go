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

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

const (
	maxAuditedBodyBytes = 1 << 10
	// The log is trimmed to keptAuditEntries once per auditTrimInterval changes.
	keptAuditEntries  = 100_000
	auditTrimInterval = 256
	maxAuditPageSize  = 1000
	// keptTenantAuditEntries bounds the entries of one tenant's own changes, so that it cannot displace the others.
	keptTenantAuditEntries = 1000
)

// ServeAudited calls serve. A request that can change something enters the audit log. user is empty for the admin token.
func (a *API) ServeAudited(w http.ResponseWriter, r *http.Request, user string, serve httpapi.Handler) error {
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return serve(w, r)
	}
	body := bufio.NewReaderSize(r.Body, maxAuditedBodyBytes)
	bodyStart, _ := body.Peek(maxAuditedBodyBytes) // A read error recurs in serve.
	r.Body = io.NopCloser(body)
	return a.runAudited(w, r, api.AuditEntry{User: user, Body: string(bodyStart)}, func() error { return serve(w, r) })
}

// RecordTenantChange returns serve with an entry in the audit log. The entry omits the body, which can hold personal data.
func (a *API) RecordTenantChange(serve auth.Handler) auth.Handler {
	return func(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
		return a.runTenantChange(w, r, caller, "", func() error { return serve(w, r, caller) })
	}
}

// runTenantChange runs a change that a tenant makes with its own key, under the tenant's rate of changes. summary takes the place of
// the body in the audit log.
func (a *API) runTenantChange(w http.ResponseWriter, r *http.Request, caller auth.Caller, summary string, change func() error) error {
	if err := a.Meters.GetOrCreate(caller.Tenant).AdmitChange(); err != nil {
		return err
	}
	entry := api.AuditEntry{Tenant: caller.ID, Key: caller.GetKeyID(), User: caller.User, Body: summary}
	return a.requireFinishedRestore(func(http.ResponseWriter, *http.Request) error { return a.runAudited(w, r, entry, change) })(w, r)
}

// runAudited completes entry from r, and runs change. The entry is written first, so no change lacks one.
func (a *API) runAudited(w http.ResponseWriter, r *http.Request, entry api.AuditEntry, change func() error) error {
	entry.Time = clock.Now().UTC()
	entry.ID, entry.Request = fmt.Sprintf("%019d-%.8s", entry.Time.UnixNano(), rand.Text()), fmt.Sprintf("%s %.300s", r.Method, r.URL.Path)
	entry.Client, entry.Gateway, entry.Outcome = r.RemoteAddr, a.node.Name, "unknown"
	if err := a.Audit.CreateAuditEntry(r.Context(), entry); err != nil {
		return err
	}
	changeErr := change()
	if entry.Outcome, entry.Created = "ok", w.Header().Get("Location"); changeErr != nil {
		entry.Outcome = apierror.From(changeErr).Code
	}
	ctx := context.WithoutCancel(r.Context())
	err := a.Audit.PutAuditEntry(ctx, entry)
	if err == nil && entry.Tenant != "" {
		err = a.Audit.TrimTenantAuditEntries(ctx, entry.Tenant, keptTenantAuditEntries)
	}
	if err == nil && a.auditedCount.Add(1)%auditTrimInterval == 1 {
		err = a.Audit.TrimAuditLog(ctx, keptAuditEntries)
	}
	if err != nil {
		a.node.Logger.Warn("the audit log was not updated after a change", "request", entry.Request, "outcome", entry.Outcome, "error", err)
	}
	return changeErr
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
