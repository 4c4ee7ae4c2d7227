package adminapi

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	maxPredicateBytes = 64 << 10
	maxReferenceBytes = 200
	// hideTimeout bounds the controller's part of a deletion: an upload, a swap and a write.
	hideTimeout = 20 * time.Second

	codeDeletionUnconfirmed = "deletion_unconfirmed"
)

// EventCounter counts the events of a deletion. It calls prepare with its request before it sends that.
type EventCounter func(ctx context.Context, caller auth.Caller, filter api.EventFilter, prepare func(*queryclient.Request)) (int64, *queryclient.Response, error)

// createDeletion serves POST /v1/deletions.
func (a *API) createDeletion(w http.ResponseWriter, r *http.Request, caller auth.Caller, count EventCounter) error {
	var request api.DeletionRequest
	if err := httpapi.ReadJSON(r, &request); err != nil {
		return err
	}
	if caller.IsSuspended {
		if request.DryRun {
			return apierror.New(apierror.Forbidden, "tenant_suspended", "tenant %q is suspended, and a dry run is a query", caller.ID)
		}
		count = omitStoredValues(count)
	}
	if err := cmp.Or(validateDeletion(request), a.requireClusterVersion3("events can be deleted")); err != nil {
		return err
	}
	table, err := caller.FindTable(request.Table)
	if err != nil {
		return err
	}
	d := &deletionCall{API: a, count: count, caller: caller, filter: request.EventFilter, reply: api.Deletion{
		State: api.DeletionDryRun, Table: table, Reference: request.Reference, Key: caller.GetActor(),
	}}
	if request.DryRun {
		_, err = d.countEvents(r.Context())
	} else {
		d.reply.ID = a.deriveDeletionID(r.Header.Get("Idempotency-Key"), request)
		err = a.runTenantChange(w, r, caller, summarizeDeletion(request), func() error { return d.deleteEvents(r.Context(), w.Header()) })
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, d.reply)
}

// omitStoredValues returns count without the messages that can quote events, for a tenant that may delete events but not read them.
func omitStoredValues(count EventCounter) EventCounter {
	return func(ctx context.Context, caller auth.Caller, filter api.EventFilter, prepare func(*queryclient.Request)) (int64, *queryclient.Response, error) {
		matchedCount, response, err := count(ctx, caller, filter, prepare)
		if err == nil {
			response.Result.Warnings = nil
		} else if failure := apierror.From(err); failure.Class == apierror.Invalid {
			err = apierror.New(failure.Class, failure.Code, "the events could not be counted, and the cause is not shown while tenant %q is suspended", caller.ID)
		}
		return matchedCount, response, err
	}
}

func validateDeletion(request api.DeletionRequest) error {
	newError := func(format string, arguments ...any) error {
		return apierror.New(apierror.Invalid, "invalid_request", format, arguments...)
	}
	switch size := len(request.Where) + len(request.Search); {
	case request.Table == "":
		return newError(`the request has no "table"`)
	case strings.TrimSpace(request.Where+request.Search) == "":
		return newError(`the request has neither "where" nor "search": to delete every event of the time range, send "where": "true"`)
	case size > maxPredicateBytes:
		return newError(`"where" and "search" have %d bytes: the limit is %d`, size, maxPredicateBytes)
	case len(request.Reference) > maxReferenceBytes:
		return newError(`"reference" has %d bytes: the limit is %d`, len(request.Reference), maxReferenceBytes)
	}
	return nil
}

// summarizeDeletion returns request for the audit log, without its predicate.
func summarizeDeletion(request api.DeletionRequest) string {
	request.Where, request.Search = "", ""
	summary, _ := json.Marshal(request) // It was decoded from JSON.
	return string(summary)
}

// deriveDeletionID returns the same ID for equal requests with the same idempotencyKey, unless that is empty. The ID outlives the
// predicate, so it is keyed: a plain hash would confirm a guess.
func (a *API) deriveDeletionID(idempotencyKey string, request api.DeletionRequest) string {
	hash := hmac.New(sha256.New, a.node.Credentials.DeriveKeys("deletion ID")[0])
	_ = json.NewEncoder(hash).Encode([]any{cmp.Or(idempotencyKey, rand.Text()), request})
	return fmt.Sprintf("%.12x", hash.Sum(nil))
}

// deletionCall is one request to count or delete events.
type deletionCall struct {
	*API
	count  EventCounter
	caller auth.Caller
	filter api.EventFilter
	reply  api.Deletion
	// query is the statement of the count.
	query plan.Request
}

// setQuery fixes the version of its searches, so that the stored predicate has the meaning of the count.
func (d *deletionCall) setQuery(query plan.Request) {
	d.query = query
	d.query.SearchVersion = search.SelectVersion(d.Views.GetView().ClusterVersion)
}

// countEvents completes d.reply from a snapshot that has every acknowledged event, and returns that snapshot.
func (d *deletionCall) countEvents(ctx context.Context) (snapshot int64, err error) {
	if snapshot, err = d.Catalog.WaitForCommits(ctx, d.caller.Ref()); err != nil {
		return 0, err
	}
	d.reply.CreatedAt = clock.Now().UTC()
	d.filter.End = cmp.Or(d.filter.End, new(time.Unix(0, catalogclient.MaxTime).UTC())) // The snapshot bounds a deletion, and no _time does.
	count, response, err := d.count(ctx, d.caller, d.filter, func(request *queryclient.Request) {
		d.setQuery(request.Query)
		request.Query, request.MinSnapshot = d.query, snapshot
	})
	if err != nil {
		return 0, err
	}
	d.reply.Matched, d.reply.TimeRange, d.reply.Warnings = count, d.filter.TimeRange, response.Result.Warnings
	return response.Snapshot, nil
}

// deleteEvents returns nil once no query returns the events, and no restore brings them back. It names the deletion in header.
func (d *deletionCall) deleteEvents(ctx context.Context, header http.Header) error {
	var record metastore.DeletionRecord
	readRecord := func() (err error) {
		record, err = d.Records.GetDeletion(ctx, d.caller.Ref(), d.reply.ID)
		return err
	}
	err := readRecord()
	if err != nil && apierror.From(err).Class == apierror.NotFound {
		if err = d.hideEvents(ctx); err == nil {
			err = readRecord()
		}
	}
	if err == nil && !record.IsSettled {
		header.Set("Location", "/v1/deletions/"+record.ID)
		if err = d.settleDeletion(ctx, record); err == nil {
			err = readRecord()
		}
	}
	if err != nil {
		return err
	}
	record.Warnings = d.reply.Warnings
	d.reply = record.Deletion
	header.Set("Location", "/v1/deletions/"+record.ID)
	if err := d.RefreshView(ctx); err != nil {
		return err
	}
	var logErr error
	var group sync.WaitGroup
	group.Go(func() {
		logErr = d.waitForChangeLog(ctx, fmt.Sprintf("deletion %s is in force, but a restore could undo it", record.ID))
	})
	confirmationErr := d.confirmDeletion(ctx, record.ID)
	group.Wait()
	return cmp.Or(logErr, confirmationErr)
}

// hideEvents counts the events and has the controller hide them. The count comes first, so a predicate that fails or takes too long
// deletes nothing.
func (d *deletionCall) hideEvents(ctx context.Context) error {
	countedSnapshot, err := d.countEvents(ctx)
	if err != nil {
		return err
	}
	request, err := d.newControllerRequest(d.reply)
	if err != nil {
		return err
	}
	snapshot, err := d.callController(ctx, request)
	if err != nil {
		return err
	}
	// The deletion also covers what was committed during the count.
	if addedCount, _ := d.countCommits(ctx, countedSnapshot, snapshot-1); addedCount > 0 {
		request.Deletion.Matched += addedCount
		_, err = d.callController(ctx, request)
	}
	return err
}

// settleDeletion extends the deletion to the matches that writers have committed since its entry. A writer that had checked a retry
// before the record existed can commit it after the entry. Each such retry was in the queue by then, and each later one is recognized.
func (d *deletionCall) settleDeletion(ctx context.Context, record metastore.DeletionRecord) error {
	var snapshot int64
	err := d.checkNoRequestIsWithheld(ctx) // It comes first, so that the wait covers each retry that was checked before a release.
	if err == nil {
		snapshot, err = d.Catalog.WaitForCommits(ctx, d.caller.Ref())
	}
	if err != nil {
		return apierror.New(apierror.Unavailable, codeDeletionUnconfirmed,
			"deletion %s is in force, but may not cover the requests that were sent during it; repeat the request: %v", record.ID, err)
	}
	if !d.reply.CreatedAt.Equal(record.CreatedAt) { // An earlier attempt has set the time range.
		d.filter.End, d.query = record.End, plan.Request{}
	}
	addedCount, isKnown := d.countCommits(ctx, record.Snapshot, max(snapshot, record.Snapshot))
	if d.query.SQL == "" { // The count was refused before it had a statement.
		return apierror.New(apierror.Unavailable, codeDeletionUnconfirmed, "deletion %s is in force, but its events could not be counted; repeat the request", record.ID)
	}
	request, err := d.newControllerRequest(record.Deletion)
	if err != nil {
		return err
	}
	if request.Deletion.Matched, request.IsSettled = record.Matched+addedCount, true; addedCount > 0 || !isKnown {
		request.CoveredSnapshot = max(snapshot, record.Snapshot)
	}
	_, err = d.callController(ctx, request)
	return err
}

// countCommits counts the matches that writers have committed after one snapshot and up to another. A catalog lists those for three minutes.
func (d *deletionCall) countCommits(ctx context.Context, afterSnapshot, untilSnapshot int64) (count int64, isKnown bool) {
	count, _, err := d.count(ctx, d.caller, d.filter, func(request *queryclient.Request) {
		if d.query.SQL == "" {
			d.setQuery(request.Query)
		}
		request.Query, request.MinSnapshot, request.AfterSnapshot, request.UntilSnapshot = d.query, untilSnapshot, afterSnapshot, untilSnapshot
	})
	if err != nil {
		d.node.Logger.Warn("the count of a deletion lacks the events that were committed during it", "tenant", d.caller.ID, "deletion", d.reply.ID, "code", apierror.From(err).Code)
		return 0, false
	}
	return count, true
}

// newControllerRequest returns the request that hides the events of d.query.
func (d *deletionCall) newControllerRequest(described api.Deletion) (request *catalogclient.DeletionRequest, err error) {
	request = &catalogclient.DeletionRequest{Tenant: d.caller.Ref(), Deletion: described, MinTime: math.MinInt64, MaxTime: max(*d.query.End, math.MinInt64+1) - 1}
	if request.Deletion.Warnings = nil; d.query.Start != nil {
		request.MinTime = *d.query.Start
	}
	request.Predicate, err = deletion.EncodePredicate(d.query)
	return request, err
}

// callController follows the controller through elections. That recognizes a repeated request by the ID of its deletion.
func (d *deletionCall) callController(ctx context.Context, request *catalogclient.DeletionRequest) (snapshot int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, hideTimeout)
	defer cancel()
	for backoff := (retry.Backoff{}); ; {
		if snapshot, err = d.Catalog.CreateDeletion(ctx, request); err == nil {
			return snapshot, nil
		}
		failure := apierror.From(err)
		mayBeReplaced := failure.Class == apierror.Fenced || failure.Class == apierror.Unavailable && failure.Code != "object_store_unavailable"
		if !mayBeReplaced || !backoff.Wait(ctx) {
			return 0, err
		}
	}
}

// confirmDeletion returns nil once no query can read a snapshot from before the tenant's last deletion. Each query passes a gateway
// and a catalog, and either refuses such a snapshot, so all nodes of one of these roles must have saved the tenant's record.
func (a *API) confirmDeletion(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	roles := []string{a.node.Role, catalogclient.Role}
	results := make(chan []clusterview.Node, len(roles))
	for _, role := range roles {
		go func() {
			results <- slices.DeleteFunc(a.Peers.ConfirmTenants(ctx, role), func(n clusterview.Node) bool { return n.Role != role })
		}()
	}
	var names []string
	for range roles {
		unconfirmed := <-results
		if len(unconfirmed) == 0 {
			return nil
		}
		for _, n := range unconfirmed {
			names = append(names, n.Name)
		}
	}
	return apierror.New(apierror.Unavailable, codeDeletionUnconfirmed,
		"deletion %s is in force, but the nodes %v do not answer, and may return its events to queries with allow_stale; repeat the request", id, slices.Sorted(slices.Values(names)))
}

// getDeletion serves GET /v1/deletions/{id}.
func (a *API) getDeletion(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	record, err := a.Records.GetDeletion(r.Context(), caller.Ref(), r.PathValue("id"))
	if err == nil {
		err = checkTables(caller, tenant.TableSet{record.Table})
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, record.Deletion)
}

// listDeletions serves GET /v1/deletions.
func (a *API) listDeletions(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	records, err := a.Records.ListDeletions(r.Context(), caller.Ref())
	if err != nil {
		return err
	}
	list := api.DeletionList{Deletions: []api.Deletion{}}
	for _, record := range records {
		if caller.AllowedTables.Allows(record.Table) {
			list.Deletions = append(list.Deletions, record.Deletion)
		}
	}
	return httpapi.WriteJSON(w, http.StatusOK, list)
}
