package alerting

import (
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	simulatedRuleID = "errors"
	// simulatedSQL has a group key that is an aggregate of its subquery.
	simulatedSQL = "SELECT service, min(incident) AS incident FROM (SELECT arg_min(service, _time) AS service, min(incident) AS incident FROM logs GROUP BY trace_id) GROUP BY service"
)

var errSimulatedOutage = apierror.New(apierror.Unavailable, "timeout", "simulated outage")

// fault is a condition of a simulatedCluster that lasts for some time.
type fault string

const (
	storeOutage fault = "store outage"
	// unknownWrites fails half of the writes of states, and applies half of those.
	unknownWrites fault = "unknown writes"
	refusedWrites fault = "refused writes"
	queryOutage   fault = "query outage"
	// queryErrors fails half of the queries, and failingQueries all.
	queryErrors    fault = "query errors"
	failingQueries fault = "failing queries"
	slowQueries    fault = "slow queries"
	absentWebhook  fault = "absent receiver"
	// lostReplies makes a receiver accept half of the requests without a reply.
	lostReplies        fault = "lost replies"
	refusedResolutions fault = "refused resolutions"
)

// incident is a row that the result of each window has whose end is in [start, end).
type incident struct {
	service    string
	start, end time.Time
}

// receivedAlert is an alert that a destination has accepted.
type receivedAlert struct {
	notify.Alert
	destination string
	time        time.Time
	// isAcknowledged is false if the reply was lost.
	isAcknowledged bool
	// isUnstored is true for a health alert that the stored state lacks.
	isUnstored bool
}

// simulatedCluster is the metastore, the query workers and the destinations of one tenant's evaluators. It needs a synctest bubble.
type simulatedCluster struct {
	t              *testing.T
	erasureTimeout time.Duration
	stopGateway    func()

	mutex           sync.Mutex // Guards the fields below.
	random          *rand.Rand
	faults          map[fault]int
	revision        int64
	owner           tenant.Tenant
	gatewayName     string
	view            *clusterview.View
	clusterVersion  int
	claimRevision   int64
	progress        metastore.AlertProgress
	documents       map[metastore.DocumentKind]map[string]json.RawMessage
	documentChanged chan struct{}
	deletions       []metastore.DeletionRecord
	// losesQuorumInNextWrite makes a storeOutage start after the next write of a state is applied, and before its reply.
	losesQuorumInNextWrite bool
	// incidents has the rows, whose value is their index. Those of deletedServices are in no result.
	incidents       []incident
	deletedServices map[string]bool
	queriedEnds     []time.Time
	received        []receivedAlert
}

func newSimulatedCluster(t *testing.T, seed uint64, erasureTimeout time.Duration) *simulatedCluster {
	c := &simulatedCluster{
		t: t, erasureTimeout: erasureTimeout, stopGateway: func() {}, random: rand.New(rand.NewPCG(seed, 1)), faults: map[fault]int{}, revision: 1,
		owner: tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.DefaultLimits()}, clusterVersion: release.ClusterVersion4,
		documents:       map[metastore.DocumentKind]map[string]json.RawMessage{metastore.AlertKind: {}, metastore.AlertStateKind: {}, metastore.SilenceKind: {}},
		documentChanged: make(chan struct{}), deletedServices: map[string]bool{},
	}
	t.Cleanup(func() { c.stopGateway() })
	return c
}

func (c *simulatedCluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

func (c *simulatedCluster) publishViewLocked() {
	c.revision++
	previous := c.view
	c.view = clusterview.NewView(clusterview.ViewContents{
		Revision: c.revision, ClusterVersion: c.clusterVersion, Tenants: []tenant.Tenant{c.owner},
		Nodes: []clusterview.Node{{Name: c.gatewayName, Role: clusterview.GatewayRole, IsLive: true}},
	})
	if previous != nil {
		previous.MarkReplaced()
	}
}

// startGateway gives the tenant to a new gateway. An earlier one that still runs learns of that from the view.
func (c *simulatedCluster) startGateway() *Evaluator {
	var name string
	c.runLocked(func() {
		c.gatewayName += "g"
		name = c.gatewayName
		c.publishViewLocked()
	})
	n := &node.Node{Name: name, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), Mux: http.NewServeMux()}
	e := New(n, Config{ErasureTimeout: c.erasureTimeout}, Dependencies{
		Store: c, Views: c, Query: c.runQuery,
		OpenReplyMemory: func(*tenant.Tenant) (func(int) error, func()) { return func(int) error { return nil }, func() {} },
	})
	e.sender = c
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { e.Run(ctx) })
	stopPrevious := c.stopGateway
	c.stopGateway = func() {
		cancel()
		running.Wait()
		stopPrevious()
	}
	return e
}

// startFault returns the function that ends it.
func (c *simulatedCluster) startFault(kind fault) (endFault func()) {
	c.runLocked(func() { c.faults[kind]++ })
	return func() { c.runLocked(func() { c.faults[kind]-- }) }
}

func (c *simulatedCluster) putDocumentLocked(kind metastore.DocumentKind, id string, definition json.RawMessage) {
	if c.documents[kind][id] = definition; definition == nil {
		delete(c.documents[kind], id)
	}
	if kind != metastore.AlertStateKind {
		close(c.documentChanged)
		c.documentChanged = make(chan struct{})
	}
}

func newSimulatedRule() api.AlertRule {
	return api.AlertRule{
		ID: simulatedRuleID, Title: "Errors", SQL: simulatedSQL, Range: tenant.Duration(time.Minute), Every: tenant.Duration(minEvery),
		AlertDestination: api.AlertDestination{Webhook: "https://first.test"},
	}
}

func (c *simulatedCluster) putRule(definition api.AlertRule) {
	rule, err := compileTestRule(c.t, definition)
	require.NoError(c.t, err)
	rule.CreatedAt, rule.UpdatedAt = time.Now().UTC(), time.Now().UTC()
	c.runLocked(func() {
		var previous Rule
		if json.Unmarshal(c.documents[metastore.AlertKind][rule.ID], &previous) == nil {
			rule.ReplaceVersion(&previous)
		}
		c.putDocumentLocked(metastore.AlertKind, rule.ID, encodeJSON(rule))
	})
}

// deleteEvents returns the snapshot of the deletion. service is empty for one that matches no incident.
func (c *simulatedCluster) deleteEvents(table tenant.Table, service string) (snapshot int64) {
	c.runLocked(func() {
		snapshot = c.revision + 1
		c.deletions = slices.Insert(c.deletions, 0, metastore.DeletionRecord{Deletion: api.Deletion{Table: table}, Snapshot: snapshot})
		c.deletedServices[service], c.owner.DeletionSnapshot = true, snapshot
		c.publishViewLocked()
	})
	return snapshot
}

func (c *simulatedCluster) getStoredState() (state State) {
	c.runLocked(func() { _ = json.Unmarshal(c.documents[metastore.AlertStateKind][simulatedRuleID], &state) })
	return state
}

func (c *simulatedCluster) listReceived() (received []receivedAlert) {
	c.runLocked(func() { received = slices.Clone(c.received) })
	return received
}

// findOldestSnapshot is the evidence on which the metastore refuses a state, and on which the controller ends the stage of alerts.
func findOldestSnapshot(definition json.RawMessage) int64 {
	var state struct {
		Instances []struct {
			Fingerprint string
			Snapshot    int64
		}
	}
	_ = json.Unmarshal(definition, &state)
	oldest := int64(math.MaxInt64)
	for _, i := range state.Instances {
		if i.Fingerprint != "" {
			oldest = min(oldest, i.Snapshot)
		}
	}
	return oldest
}

// callStore runs action unless the metastore is unavailable.
func (c *simulatedCluster) callStore(ctx context.Context, action func() error) (err error) {
	c.runLocked(func() {
		if err = ctx.Err(); err == nil && c.faults[storeOutage] > 0 {
			err = errSimulatedOutage
		} else if err == nil {
			err = action()
		}
	})
	return err
}

func (c *simulatedCluster) checkClaimLocked(claim metastore.AlertClaim) error {
	if claim.Revision != c.claimRevision {
		return metaapi.ErrFenced
	}
	return nil
}

func (c *simulatedCluster) GetView() (view *clusterview.View) {
	c.runLocked(func() { view = c.view })
	return view
}

func (c *simulatedCluster) Refresh(ctx context.Context) (*clusterview.View, error) {
	return c.GetView(), c.callStore(ctx, func() error { return nil })
}

func (c *simulatedCluster) ReadMemberClocks(context.Context) ([]time.Time, error) {
	return nil, errSimulatedOutage
}

func (c *simulatedCluster) ClaimAlertShards(ctx context.Context, _ string, shards []int) (revision int64, progress []metastore.AlertProgress, err error) {
	err = c.callStore(ctx, func() error {
		if c.revision++; slices.Contains(shards, getShardIndex(c.owner.ID)) {
			c.claimRevision = c.revision
		}
		revision, progress = c.revision, slices.Repeat([]metastore.AlertProgress{c.progress}, len(shards))
		return nil
	})
	return revision, progress, err
}

func (c *simulatedCluster) CheckAlertClaim(ctx context.Context, claim metastore.AlertClaim) error {
	return c.callStore(ctx, func() error { return c.checkClaimLocked(claim) })
}

func (c *simulatedCluster) SaveAlertProgress(ctx context.Context, progress map[metastore.AlertClaim]metastore.AlertProgress) (fenced []metastore.AlertClaim, err error) {
	err = c.callStore(ctx, func() error {
		for claim, reached := range progress {
			if c.checkClaimLocked(claim) != nil {
				fenced = append(fenced, claim)
			} else {
				c.progress = reached
			}
		}
		return nil
	})
	return fenced, err
}

func (c *simulatedCluster) WriteAlertStates(ctx context.Context, claim metastore.AlertClaim, _ tenant.Ref, definitions map[string]json.RawMessage) error {
	return c.callStore(ctx, func() (err error) {
		if err := c.checkClaimLocked(claim); err != nil {
			return err
		} else if c.faults[refusedWrites] > 0 {
			return apierror.New(apierror.Invalid, "space_share_exceeded", "simulated refusal")
		}
		for id, definition := range definitions {
			if err := metastore.AlertStateKind.CheckSize(definition); err != nil {
				c.t.Error(err)
				return err
			}
			if c.owner.DeletionSnapshot == 0 {
				continue
			}
			if oldest := findOldestSnapshot(definition); oldest < c.owner.DeletionSnapshot && oldest < findOldestSnapshot(c.documents[metastore.AlertStateKind][id]) {
				return apierror.New(apierror.Unavailable, "snapshot_too_old", "the alert was evaluated before a deletion of events")
			}
		}
		if c.faults[unknownWrites] > 0 && c.random.IntN(2) == 0 {
			if err = errSimulatedOutage; c.random.IntN(2) == 0 {
				return err
			}
		}
		for id, definition := range definitions {
			c.putDocumentLocked(metastore.AlertStateKind, id, definition)
		}
		if c.losesQuorumInNextWrite {
			c.losesQuorumInNextWrite, c.faults[storeOutage], err = false, 1, errSimulatedOutage
		}
		return err
	})
}

func (c *simulatedCluster) GetDocument(ctx context.Context, kind metastore.DocumentKind, _ tenant.Ref, id string) (document metastore.Document, err error) {
	err = c.callStore(ctx, func() error {
		if document.Definition = c.documents[kind][id]; document.Definition == nil {
			return metaapi.NewNotFoundError("document", id)
		}
		return nil
	})
	return document, err
}

func (c *simulatedCluster) UpdateDocument(ctx context.Context, kind metastore.DocumentKind, _ tenant.Ref, id string, update func(json.RawMessage) (json.RawMessage, error)) error {
	return c.callStore(ctx, func() error {
		definition, err := update(c.documents[kind][id])
		if err == nil {
			c.putDocumentLocked(kind, id, definition)
		}
		return err
	})
}

func (c *simulatedCluster) ScanDocuments(ctx context.Context, kind metastore.DocumentKind, isSelected func(tenant.Ref) bool) (_ map[tenant.Ref]metastore.EncodedDocuments, _ int64, err error) {
	scanned := map[tenant.Ref]metastore.EncodedDocuments{}
	err = c.callStore(ctx, func() error {
		documents := metastore.EncodedDocuments{}
		for id, definition := range c.documents[kind] {
			documents[id] = &mvccpb.KeyValue{Value: definition}
		}
		if len(documents) > 0 && isSelected(c.owner.Ref()) {
			scanned[c.owner.Ref()] = documents
		}
		return nil
	})
	return scanned, 0, err
}

func (c *simulatedCluster) FollowDocuments(ctx context.Context, kind metastore.DocumentKind, isSelected func(tenant.Ref) bool, apply func(map[tenant.Ref]metastore.EncodedDocuments, bool)) {
	for ctx.Err() == nil {
		var changed <-chan struct{}
		c.runLocked(func() { changed = c.documentChanged })
		documents, _, err := c.ScanDocuments(ctx, kind, isSelected)
		if err != nil {
			retry.Sleep(ctx, time.Second)
			continue
		}
		apply(documents, true)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (c *simulatedCluster) DecodeDocuments(_ context.Context, _ tenant.Ref, encoded metastore.EncodedDocuments) (map[string]json.RawMessage, error) {
	definitions := map[string]json.RawMessage{}
	for id, stored := range encoded {
		definitions[id] = stored.Value
	}
	return definitions, nil
}

func (c *simulatedCluster) ListDeletions(ctx context.Context, _ tenant.Ref) (records []metastore.DeletionRecord, err error) {
	err = c.callStore(ctx, func() error {
		records = slices.Clone(c.deletions)
		return nil
	})
	return records, err
}

func (c *simulatedCluster) runQuery(ctx context.Context, request *queryclient.Request) (*queryclient.Response, error) {
	assert.True(c.t, request.IsAlert)
	response, latency := &queryclient.Response{Lag: new(time.Duration)}, time.Duration(0)
	err := c.callStore(ctx, func() error {
		response.Snapshot, latency = c.revision, time.Duration(c.random.IntN(500))*time.Millisecond
		switch {
		case c.faults[queryOutage] > 0:
			return errSimulatedOutage
		case request.Query.End == nil:
			assert.True(c.t, request.IsProbe)
			return nil
		case c.faults[failingQueries] > 0 || c.faults[queryErrors] > 0 && c.random.IntN(2) == 0:
			return apierror.New(apierror.Invalid, []string{"invalid_sql", queryclient.CodeTimeout}[c.random.IntN(2)], "cannot cast secret-value")
		case c.faults[slowQueries] > 0:
			latency += 3 * minEvery
		}
		end, rows := time.Unix(0, *request.Query.End), [][]any{}
		for index, row := range c.incidents {
			if !end.Before(row.start) && end.Before(row.end) && !c.deletedServices[row.service] {
				rows = append(rows, []any{row.service, index})
			}
		}
		c.queriedEnds = append(c.queriedEnds, end)
		response.Result = queryresult.Result{Columns: []string{"service", "incident"}, Rows: queryresult.SharedBytes(encodeJSON(rows)), RowCount: len(rows)}
		return nil
	})
	if !retry.Sleep(ctx, latency) {
		return nil, ctx.Err()
	}
	return response, err
}

func (c *simulatedCluster) SendToWebhook(ctx context.Context, webhookURL, _ string, alert notify.Alert) error {
	return c.SendToAlertmanager(ctx, webhookURL, []notify.Alert{alert}, time.Time{})
}

func (c *simulatedCluster) SendToAlertmanager(ctx context.Context, baseURL string, alerts []notify.Alert, _ time.Time) (err error) {
	latency := time.Duration(0)
	c.runLocked(func() {
		if latency = time.Duration(c.random.IntN(100)) * time.Millisecond; c.faults[absentWebhook] > 0 || strings.Contains(baseURL, "absent") {
			err, latency = errSimulatedOutage, 100*latency
			return
		} else if c.faults[refusedResolutions] > 0 && alerts[0].Status == notify.StatusResolved {
			err = errSimulatedOutage
			return
		} else if c.faults[lostReplies] > 0 && c.random.IntN(2) == 0 {
			err = errSimulatedOutage
		}
		for _, alert := range alerts {
			var stored State
			isUnstored := alert.Labels[healthLabel] != ""
			if isUnstored && json.Unmarshal(c.documents[metastore.AlertStateKind][simulatedRuleID], &stored) == nil {
				isUnstored = stored.findInstance(notification{instance: instance{Fingerprint: alert.Fingerprint, StartsAt: alert.StartsAt}}) == nil
			}
			c.received = append(c.received, receivedAlert{Alert: alert, destination: baseURL, time: time.Now(), isAcknowledged: err == nil, isUnstored: isUnstored})
		}
	})
	retry.Sleep(ctx, latency)
	return err
}

func (c *simulatedCluster) Close() {}
