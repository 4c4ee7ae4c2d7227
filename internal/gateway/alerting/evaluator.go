// Package alerting evaluates tenants' alert rules, and delivers their notifications.
//
// Tenants are hashed to shards, and each shard belongs to one live gateway. That gateway claims the shard in the metastore, which fences
// the previous owner, loads the states of its rules, and resumes where the shard's progress says. It keeps nothing on disk.
//
// Invariants:
//  1. A window is evaluated only on a snapshot with every event that was acknowledged before the window was due.
//  2. Only the result of such an evaluation, or a change of the rule, makes a transition.
//  3. A transition is stored before it is sent, and is sent until its delivery is stored.
//  4. No window that ends before an evaluated one is evaluated, except by a new owner, and then not before the last transition.
//  5. The destination gets the transitions of a run without faults, or the rule's health alert.
package alerting

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/shuffleshard"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// shardCount is part of the stored format.
	shardCount = 128
	// reconcileInterval is how often the claims are compared with the view, if that does not change.
	reconcileInterval = time.Second
	progressInterval  = 10 * time.Second
	// cpuCredit is the CPU time that a tenant can use before it has to share the slots of busy ones.
	cpuCredit = 200 * time.Millisecond
)

var errUnknownLag = apierror.New(apierror.Unavailable, "ingest_not_visible", "the tenant's ingest lag is unknown")

// Config holds the flags of alerts.
type Config struct {
	AllowedNetworks []netip.Prefix `name:"alert-allowed-networks" placeholder:"CIDR" help:"Loopback, private or link-local networks to which every tenant's alerts may be sent, comma-separated (default: none)."`
	ErasureTimeout  time.Duration  `name:"alert-erasure-timeout" default:"1h" help:"Time for which an alert keeps labels from before a deletion of events, in order to deliver its notifications. The deletion is not erased meanwhile."`
}

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	if c.ErasureTimeout <= 0 {
		return fmt.Errorf("--alert-erasure-timeout is %v: expected a positive duration", c.ErasureTimeout)
	}
	return nil
}

// Store is the part of [metastore.Client] that an Evaluator uses.
type Store interface {
	ReadMemberClocks(context.Context) ([]time.Time, error)
	ClaimAlertShards(ctx context.Context, nodeName string, shards []int) (int64, []metastore.AlertProgress, error)
	CheckAlertClaim(context.Context, metastore.AlertClaim) error
	SaveAlertProgress(context.Context, map[metastore.AlertClaim]metastore.AlertProgress) ([]metastore.AlertClaim, error)
	WriteAlertStates(context.Context, metastore.AlertClaim, tenant.Ref, map[string]json.RawMessage) error
	GetDocument(ctx context.Context, kind metastore.DocumentKind, owner tenant.Ref, id string) (metastore.Document, error)
	UpdateDocument(ctx context.Context, kind metastore.DocumentKind, owner tenant.Ref, id string, update func(json.RawMessage) (json.RawMessage, error)) error
	ScanDocuments(context.Context, metastore.DocumentKind, func(tenant.Ref) bool) (map[tenant.Ref]metastore.EncodedDocuments, int64, error)
	FollowDocuments(context.Context, metastore.DocumentKind, func(tenant.Ref) bool, func(map[tenant.Ref]metastore.EncodedDocuments, bool))
	DecodeDocuments(context.Context, tenant.Ref, metastore.EncodedDocuments) (map[string]json.RawMessage, error)
	ListDeletions(context.Context, tenant.Ref) ([]metastore.DeletionRecord, error)
}

// Views is the part of [metastore.Watcher] that an Evaluator uses.
type Views interface {
	GetView() *clusterview.View
	Refresh(context.Context) (*clusterview.View, error)
}

// sender is implemented by [notify.Sender].
type sender interface {
	SendToWebhook(ctx context.Context, webhookURL, externalURL string, alert notify.Alert) error
	SendToAlertmanager(ctx context.Context, baseURL string, alerts []notify.Alert, now time.Time) error
	Close()
}

// QueryFunc runs a query on its tenant's coordinator.
type QueryFunc func(context.Context, *queryclient.Request) (*queryclient.Response, error)

// Dependencies are the collaborators of an Evaluator.
type Dependencies struct {
	Store Store
	Views Views
	Query QueryFunc
	// OpenReplyMemory returns an empty reservation in the gateway's budget for the results of queries.
	OpenReplyMemory func(*tenant.Tenant) (reserve func(byteCount int) error, release func())
}

// Evaluator runs the rules of the shards that one gateway owns. It is safe for concurrent use.
type Evaluator struct {
	Dependencies
	node    *node.Node
	guard   *notify.Guard
	sender  sender
	metrics *metrics
	// erasureTimeout is Config.ErasureTimeout.
	erasureTimeout time.Duration
	// cpuSlots bounds the compilation of statements and the decoding of results.
	cpuSlots *fairqueue.Scheduler
	tasks    sync.WaitGroup
	// startTime is the value of GetTime at an uptime of zero. It is nil until syncClock has succeeded.
	startTime atomic.Pointer[time.Time]

	// Only Run uses these.
	stopFollowers func()
	// assigned tells the shards of this gateway as of the View.NodesRevision assignedRevision.
	assigned                          [shardCount]bool
	assignedRevision, tenantsRevision int64

	mutex   sync.Mutex // Guards the fields below. It is locked before the mutex of a tenant.
	shards  [shardCount]*shard
	tenants map[tenant.Ref]*tenantRunner
}

// shard is one claim of a shard.
type shard struct {
	claim metastore.AlertClaim
	// progress is that of the previous owner.
	progress metastore.AlertProgress
	lifetime context.Context
	cancel   context.CancelFunc
	// hasRules, which Evaluator.mutex guards, is set once the shard's tenants have their rules, at least as updates.
	hasRules bool
}

func (s *shard) getResumeTime(tenantID string) time.Time {
	if resumeAt, isLate := s.progress.LateTenants[tenantID]; isLate {
		return resumeAt
	}
	return s.progress.Time
}

// New returns the evaluator of the gateway n, and adds the procedures that gateways call on each other to n.Mux.
func New(n *node.Node, config Config, dependencies Dependencies) *Evaluator {
	e := &Evaluator{
		Dependencies: dependencies, node: n, guard: notify.NewGuard(config.AllowedNetworks), stopFollowers: func() {}, erasureTimeout: config.ErasureTimeout,
		cpuSlots: fairqueue.NewCPUScheduler(runtime.GOMAXPROCS(0)/4, cpuCredit), tenants: map[tenant.Ref]*tenantRunner{},
	}
	e.sender, e.metrics = notify.NewSender(e.guard), newMetrics(n.Metrics, e)
	getStatuses.Handle(n.Mux, e.serveStatuses)
	relayQuery.Handle(n.Mux, e.serveRelayedQuery)
	return e
}

func getShardIndex(tenantID string) int { return int(xxh3.HashString(tenantID) % shardCount) }

// listCandidates returns the names of the gateways that can own shards: the available ones, or else the live ones.
func listCandidates(view *clusterview.View) []string {
	var available, live []string
	for _, gateway := range view.ListNodes(clusterview.GatewayRole) {
		if gateway.IsAvailable() {
			available = append(available, gateway.Name)
		} else if gateway.IsLive {
			live = append(live, gateway.Name)
		}
	}
	if len(available) > 0 {
		return available
	}
	return live
}

// selectOwner returns an empty name if there is no candidate.
func selectOwner(candidates []string, shardIndex int) string {
	if index := shuffleshard.Pick(strconv.Itoa(shardIndex), candidates); index >= 0 {
		return candidates[index]
	}
	return ""
}

// Run evaluates rules until ctx ends.
func (e *Evaluator) Run(ctx context.Context) {
	defer e.sender.Close()
	defer e.tasks.Wait()
	defer func() { e.stopFollowers() }()
	e.tasks.Go(func() { e.keepClockSynced(ctx) })
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for savedAt := time.Now(); ctx.Err() == nil; {
		view := e.Views.GetView()
		viewChanged := view.Changed()
		e.applyTenants(view)
		err := e.claimShards(ctx, view)
		if err == nil && time.Since(savedAt) >= progressInterval {
			savedAt, err = time.Now(), e.saveProgress(ctx)
		}
		if err != nil && ctx.Err() == nil {
			viewChanged = nil
			e.node.Logger.Warn("maintenance of alert shards failed", "error", err)
		}
		select {
		case <-viewChanged:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// releaseShards stops the shards that were fenced or that view assigns to others, and returns those that it assigns and that are not claimed.
func (e *Evaluator) releaseShards(view *clusterview.View) (missing []int) {
	if view.NodesRevision != e.assignedRevision {
		candidates := listCandidates(view)
		for index := range e.assigned {
			e.assigned[index] = selectOwner(candidates, index) == e.node.Name
		}
		e.assignedRevision = view.NodesRevision
	}
	isEnabled := view.ClusterVersion >= release.ClusterVersion3 && view.Restore == (clusterview.Restore{}) && view.CheckNotHalted() == nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, owned := range e.shards {
		isAssigned := isEnabled && e.assigned[index]
		if owned != nil && (!isAssigned || owned.lifetime.Err() != nil) {
			owned.cancel()
			e.shards[index] = nil
			e.removeTenantsLocked(func(t *tenantRunner) bool { return t.shard == owned })
		}
		if isAssigned && e.shards[index] == nil {
			missing = append(missing, index)
		}
	}
	return missing
}

func (e *Evaluator) removeTenantsLocked(isRemoved func(*tenantRunner) bool) {
	for ref, t := range e.tenants {
		if isRemoved(t) {
			t.cancel()
			delete(e.tenants, ref)
		}
	}
}

// claimShards makes the claimed shards those that the current view assigns to this gateway.
func (e *Evaluator) claimShards(ctx context.Context, view *clusterview.View) error {
	if len(e.releaseShards(view)) == 0 {
		return nil
	}
	view, err := e.Views.Refresh(ctx) // A claim by an outdated view would fence the right owner.
	if err != nil {
		return fmt.Errorf("refresh the view: %w", err)
	}
	missing := e.releaseShards(view)
	if len(missing) == 0 {
		return nil
	}
	if e.startTime.Load() == nil {
		e.syncClock(ctx)
	}
	revision, progress, err := e.Store.ClaimAlertShards(ctx, e.node.Name, missing)
	if err != nil {
		return fmt.Errorf("claim %d shards: %w", len(missing), err)
	}
	claimed := map[int]*shard{}
	for position, index := range missing {
		claimed[index] = &shard{claim: metastore.AlertClaim{Shard: index, Revision: revision}, progress: progress[position]}
	}
	states, _, err := e.Store.ScanDocuments(ctx, metastore.AlertStateKind, func(owner tenant.Ref) bool { return claimed[getShardIndex(owner.ID)] != nil })
	if err != nil {
		return fmt.Errorf("load the states of %d shards: %w", len(missing), err)
	}
	e.stopFollowers()
	e.mutex.Lock()
	for index, owned := range claimed {
		owned.lifetime, owned.cancel = context.WithCancel(ctx)
		e.shards[index] = owned
	}
	e.enqueueUpdatesLocked(states, documentUpdate{applyLocked: (*tenantRunner).applyStatesLocked})
	e.mutex.Unlock()
	e.startFollowers(ctx)
	return nil
}

// applyTenants stops the rules of the tenants that are deleted in view, and tells the others of deleted events.
func (e *Evaluator) applyTenants(view *clusterview.View) {
	if view.TenantsRevision == e.tenantsRevision {
		return
	}
	e.tenantsRevision = view.TenantsRevision
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeTenantsLocked(func(t *tenantRunner) bool { return view.IsTenantDeleted(t.ref) })
	for _, t := range e.tenants {
		if owner, err := t.getTenant(); err == nil {
			t.applyDeletionSnapshot(owner.DeletionSnapshot)
		}
	}
}

// saveProgress stores the progress of the shards that have rules, which also detects the fenced ones. It removes idle tenants and ended silences,
// and starts the maintenance of the rules' states.
func (e *Evaluator) saveProgress(ctx context.Context) error {
	// Most tenants' evaluations are done by then, and need no entry of their own.
	now := e.GetTime().Add(-lateAfter).UTC().Truncate(time.Second)
	progress := map[metastore.AlertClaim]metastore.AlertProgress{}
	e.mutex.Lock()
	e.removeTenantsLocked(func(t *tenantRunner) bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return len(t.rules)+len(t.silences)+len(t.updates) == 0
	})
	for _, t := range e.tenants {
		t.maintainSilences()
		t.requestMaintenance()
		if reached, hasRules := t.getProgress(now); hasRules && t.shard.hasRules {
			if _, exists := progress[t.shard.claim]; !exists {
				progress[t.shard.claim] = metastore.AlertProgress{Time: now, LateTenants: map[string]time.Time{}}
			}
			if reached.Before(now) {
				progress[t.shard.claim].LateTenants[t.ref.ID] = reached
			}
		}
	}
	e.mutex.Unlock()
	if len(progress) == 0 {
		return nil
	}
	fenced, err := e.Store.SaveAlertProgress(ctx, progress)
	if err != nil {
		return fmt.Errorf("save the progress of %d shards: %w", len(progress), err)
	}
	for _, claim := range fenced {
		e.shards[claim.Shard].cancel() // Only this goroutine changes e.shards.
	}
	return nil
}
