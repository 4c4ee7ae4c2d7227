package writer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// eventKind selects the protocol of an event, and what identifies it.
type eventKind int

const (
	kindKeyless eventKind = iota
	kindIdempotencyKey
	// kindTimedID and kindCreatedDocument have times in whole seconds, so only their IDs make a request recognizable.
	kindTimedID
	kindCreatedDocument
	// kindUntimedID is sent with Zorvane-First-Attempt.
	kindUntimedID
	kindLokiLine
	kindLokiLineWithUID
	eventKindCount
)

// computeEventTime returns a time in the second of startTime. It has a fraction that ascends with group, unless kind has IDs.
func (kind eventKind) computeEventTime(startTime time.Time, group int) time.Time {
	if kind == kindKeyless || kind == kindIdempotencyKey || kind == kindLokiLine {
		return startTime.Truncate(time.Second).Add(time.Duration(group+1) * time.Microsecond)
	}
	return startTime.Truncate(time.Second)
}

// modelEvent is an event as it is sent. The events of one group have the same time, and differ only in address, which a rule can redact.
type modelEvent struct {
	group   int
	address string
	time    time.Time
	// sentEpoch is the number of expiries of claims before its first acknowledgement.
	sentEpoch int
	// isStored is set once a request has had the event while no rule dropped it.
	isStored, isDeleted bool
}

// modelRequest is a request that has been sent.
type modelRequest struct {
	gatewayRequest
	kind   eventKind
	events []*modelEvent
	level  api.Deduplication
	// sentEpoch is the number of expiries of claims before its first attempt, and hasDroppedEvents says whether a rule changed their number.
	sentEpoch        int
	hasDroppedEvents bool
}

// formatRequest returns the request of kind with events.
func formatRequest(kind eventKind, events []*modelEvent) (r gatewayRequest) {
	var lines []string
	for _, e := range events {
		message, id := fmt.Sprintf("group %d of %s", e.group, e.address), fmt.Sprintf("%d %s", e.group, e.address)
		switch timestamp := e.time.UTC().Format(time.RFC3339Nano); kind {
		case kindTimedID:
			lines = append(lines, fmt.Sprintf(`{"timestamp":%q,"message":%q,%q:%q}`, timestamp, message, testEventIDField, id))
		case kindUntimedID:
			lines = append(lines, fmt.Sprintf(`{"message":%q,%q:%q}`, message, testEventIDField, id))
		case kindCreatedDocument:
			lines = append(lines, fmt.Sprintf(`{"create":{"_index":"app","_id":%q}}`, id), fmt.Sprintf(`{"@timestamp":%q,"message":%q}`, timestamp, message))
		case kindLokiLine:
			lines = append(lines, fmt.Sprintf(`["%d",%q]`, e.time.UnixNano(), message))
		case kindLokiLineWithUID:
			lines = append(lines, fmt.Sprintf(`["%d",%q,{"log.record.uid":%q}]`, e.time.UnixNano(), message, id))
		default:
			lines = append(lines, fmt.Sprintf(`{"timestamp":%q,"message":%q}`, timestamp, message))
		}
	}
	switch kind {
	case kindLokiLine, kindLokiLineWithUID:
		return gatewayRequest{path: "/loki/api/v1/push", body: `{"streams":[{"stream":{"app":"a"},"values":[` + strings.Join(lines, ",") + `]}]}`}
	case kindCreatedDocument:
		return gatewayRequest{path: "/elasticsearch/_bulk", body: strings.Join(lines, "\n") + "\n"}
	default:
		return gatewayRequest{path: "/v1/ingest/logs", body: strings.Join(lines, "\n")}
	}
}

// addHeaders returns r with the one of idempotencyKey and firstAttempt that kind needs, if any.
func (r gatewayRequest) addHeaders(kind eventKind, idempotencyKey string, firstAttempt time.Time) gatewayRequest {
	if kind == kindIdempotencyKey {
		r.idempotencyKey = idempotencyKey
	}
	if kind == kindUntimedID {
		r.firstAttempt = firstAttempt
	}
	return r
}

// failingCatalog fails the listings of lookups while isFailing is set, so that a writer defers the records that need one.
type failingCatalog struct {
	Catalog
	isFailing atomic.Bool
}

func (c *failingCatalog) ListLookupFiles(ctx context.Context, request catalogclient.LookupRequest) ([]catalogclient.File, error) {
	if c.isFailing.Load() {
		return nil, errors.New("the test fails this listing")
	}
	return c.Catalog.ListLookupFiles(ctx, request)
}

// retryModel predicts the number of rows of each group from the events as they were sent.
//
// Invariant: an event that is sent for the first time adds exactly one row. A repeated one adds none, unless mayBeStoredAgain names the case.
type retryModel struct {
	*cluster
	gateway *testGateway
	catalog *failingCatalog
	random  *rand.Rand
	// history describes the steps so far, for the message of a failure.
	history  []string
	requests []*modelRequest
	groups   [][]*modelEvent
	// minRowCounts and maxRowCounts bound the rows of each group. checkRows makes them equal.
	minRowCounts, maxRowCounts map[int]int

	expiryCount int
	// droppedGroup is the group that a rule drops, or -1.
	droppedGroup       int
	isRetentionLowered bool
}

func (m *retryModel) logStep(format string, arguments ...any) {
	m.history = append(m.history, fmt.Sprintf(format, arguments...))
}

func (m *retryModel) createEvent(kind eventKind) *modelEvent {
	group, offset := len(m.groups), []time.Duration{-time.Minute, -time.Minute, -48 * time.Hour, 3 * time.Hour}[m.random.IntN(4)]
	event := &modelEvent{group: group, address: "first@example.com", time: kind.computeEventTime(time.Now().Add(offset), group)}
	m.groups = append(m.groups, []*modelEvent{event})
	return event
}

// createTwin returns a new event that equals original after redaction. The first twin of a group is sent in the redacted form.
func (m *retryModel) createTwin(original *modelEvent) *modelEvent {
	twin := &modelEvent{group: original.group, address: "[redacted]", time: original.time}
	if index := len(m.groups[twin.group]); index > 1 || m.random.IntN(2) == 0 {
		twin.address = fmt.Sprintf("twin%d@example.com", index)
	}
	m.groups[twin.group] = append(m.groups[twin.group], twin)
	return twin
}

// mayBeStoredAgain lists the documented limits: the cases in which event cannot be told from a new one. r repeats it from original.
func (m *retryModel) mayBeStoredAgain(event *modelEvent, r, original *modelRequest) bool {
	isTimed, isIdentical := r.kind != kindUntimedID, r.gatewayRequest == original.gatewayRequest
	hasClaims := event.sentEpoch == m.expiryCount && original.sentEpoch == m.expiryCount
	showsAge := !isTimed || slices.ContainsFunc(r.events, func(e *modelEvent) bool { return e.time.Before(time.Now()) })
	switch {
	case event.isDeleted && isTimed && r.kind != kindIdempotencyKey:
		return false
	case hasClaims && !m.isRetentionLowered && (isIdentical || original.level == api.DeduplicationEvents):
		return false
	case isIdentical && showsAge && original.events[0].sentEpoch == original.sentEpoch:
		return m.isRetentionLowered && isTimed && !event.isDeleted // Without Zorvane-First-Attempt, it can be a new import of the hidden events.
	case m.isRetentionLowered:
		return true
	case r.kind == kindTimedID || r.kind == kindCreatedDocument:
		return event.time.After(time.Now())
	}
	return true
}

// sendRequest commits r, which repeats events of original unless that is nil.
func (m *retryModel) sendRequest(r, original *modelRequest) {
	r.level, r.sentEpoch = m.gateway.commitRequest(r.gatewayRequest), m.expiryCount
	m.logStep("send kind %d with level %s: %q", r.kind, r.level, r.body)
	require.NotEqual(m.t, api.DeduplicationNone, r.level, m.history)
	for _, event := range r.events {
		switch {
		case event.group == m.droppedGroup:
			r.hasDroppedEvents = true
		case !event.isStored:
			event.isStored, event.sentEpoch = true, m.expiryCount
			m.minRowCounts[event.group]++
			m.maxRowCounts[event.group]++
		case m.mayBeStoredAgain(event, r, original):
			m.maxRowCounts[event.group]++
		}
	}
	// An event that a rule has dropped is not stored by a later attempt of the same request, so the model repeats no such request.
	if !r.hasDroppedEvents && !slices.ContainsFunc(m.requests, func(other *modelRequest) bool { return other.gatewayRequest == r.gatewayRequest }) {
		m.requests = append(m.requests, r)
	}
}

// sendEvents sends a request that has not been sent before.
func (m *retryModel) sendEvents(kind eventKind, events []*modelEvent, original *modelRequest) {
	r := formatRequest(kind, events).addHeaders(kind, strconv.Itoa(len(m.history)), time.Now())
	m.sendRequest(&modelRequest{gatewayRequest: r, kind: kind, events: events}, original)
}

func (m *retryModel) sendNewEvents() {
	kind := eventKind(m.random.IntN(int(eventKindCount)))
	var events []*modelEvent
	for range 1 + m.random.IntN(5) {
		events = append(events, m.createEvent(kind))
	}
	m.sendEvents(kind, events, nil)
}

// selectRequest prefers the recent requests, and those with a deleted event.
func (m *retryModel) selectRequest() *modelRequest {
	candidates := slices.Clone(m.requests[max(0, len(m.requests)-4):])
	for _, r := range m.requests {
		if slices.ContainsFunc(r.events, func(e *modelEvent) bool { return e.isDeleted }) {
			candidates = append(candidates, r)
		}
	}
	return candidates[m.random.IntN(len(candidates))]
}

// sendRetry repeats original as it is, or some of its events among new ones and twins.
func (m *retryModel) sendRetry(original *modelRequest) {
	if m.random.IntN(3) == 0 {
		m.sendRequest(&modelRequest{gatewayRequest: original.gatewayRequest, kind: original.kind, events: original.events}, original)
		return
	}
	events := []*modelEvent{m.createEvent(original.kind)}
	for _, event := range original.events {
		if choice := m.random.IntN(4); choice == 0 {
			events = append(events, m.createTwin(event))
		} else if choice > 1 {
			events = append(events, event)
		}
	}
	m.random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	m.sendEvents(original.kind, events, original)
}

// deleteGroup hides the group of one event of r, with no upper bound on the time.
func (m *retryModel) deleteGroup(r *modelRequest) {
	group := r.events[m.random.IntN(len(r.events))].group
	m.logStep("delete group %d", group)
	m.hideGroup(group)
	m.minRowCounts[group], m.maxRowCounts[group] = 0, 0
	for _, event := range m.groups[group] {
		event.isDeleted = event.isStored
	}
}

func (m *retryModel) changeRules() {
	var list []api.Rule
	if field := []string{"none", "", "", "message"}[m.random.IntN(4)]; field != "none" {
		list = append(list, api.Rule{Action: api.RuleRedact, Field: field, Pattern: `\w+@example\.com`})
	}
	if m.droppedGroup = -1; m.random.IntN(3) == 0 {
		m.droppedGroup = len(m.groups) + m.random.IntN(3)
		list = append(list, api.Rule{Action: api.RuleDrop, Search: fmt.Sprintf(`"group %d of"`, m.droppedGroup)})
	}
	m.logStep("put rules %v", list)
	m.gateway.putRules(list...)
}

// expireAllClaims makes exactly the times before now count as old.
func (c *cluster) expireAllClaims() { c.expireClaims(time.Now().Add(-testWindow / 2)) }

// lowerRetention soft-deletes all files of c.stream. The result restores them.
func (g *testGateway) lowerRetention() (raiseRetention func()) {
	c := g.c
	countFiles := func() (liveCount, storedCount int) {
		require.NoError(c.t, c.Controller.Entries.Sync(c.t.Context()))
		for _, entries := range c.Controller.Entries.CloneEntries().ByTier[:packmeta.TierManifest+1] {
			for _, entry := range entries {
				for item := range entry.StoredSegments {
					if storedCount++; !entry.SoftDeleted.Contains(item) {
						liveCount++
					}
				}
			}
		}
		return liveCount, storedCount
	}
	g.updateLimit("retention", "1s")
	c.WaitUntil("the files are soft-deleted", func() bool {
		liveCount, _ := countFiles()
		return liveCount == 0
	})
	return func() {
		g.updateLimit("retention", "720h")
		c.WaitUntil("the files are restored", func() bool {
			liveCount, storedCount := countFiles()
			return liveCount == storedCount
		})
	}
}

func (m *retryModel) checkRows() {
	m.waitForErasure()
	rowCounts := map[int]int{}
	for _, group := range m.readGroups() {
		rowCounts[group]++
	}
	history := strings.Join(m.history, "\n")
	for group := range m.groups {
		require.GreaterOrEqual(m.t, rowCounts[group], m.minRowCounts[group], "an event of group %d is missing after:\n%s", group, history)
		require.LessOrEqual(m.t, rowCounts[group], m.maxRowCounts[group], "an event of group %d is stored again after:\n%s", group, history)
		m.minRowCounts[group], m.maxRowCounts[group] = rowCounts[group], rowCounts[group]
	}
}

func (m *retryModel) runStep() {
	if len(m.requests) == 0 {
		m.sendNewEvents()
		return
	}
	switch choice := m.random.IntN(100); {
	case choice < 18:
		m.sendNewEvents()
	case choice < 58:
		m.sendRetry(m.selectRequest())
	case choice < 66:
		m.deleteGroup(m.selectRequest())
	case choice < 72: // The retry meets rows that are hidden and not yet erased.
		m.stopCompactor()
		r := m.selectRequest()
		m.deleteGroup(r)
		m.sendRetry(r)
		m.stopCompactor = m.StartCompactor()
	case choice < 76: // The replay of a deferred record erases its rows.
		m.logStep("fail the lookups")
		m.catalog.isFailing.Store(true)
		m.sendNewEvents()
		m.deleteGroup(m.requests[len(m.requests)-1])
		m.catalog.isFailing.Store(false)
	case choice < 86:
		m.changeRules()
	case choice < 92:
		m.logStep("expire the claims")
		m.expiryCount++
		m.expireAllClaims()
	case choice < 93:
		m.logStep("lose the claims")
		m.loseClaims()
	case choice < 97:
		m.logStep("compact")
		m.compactFiles()
	default:
		m.logStep("lower the retention")
		raiseRetention := m.gateway.lowerRetention()
		m.isRetentionLowered = true
		m.sendRetry(m.selectRequest())
		m.readMessages()
		m.isRetentionLowered = false
		raiseRetention()
	}
}

// ZORVANE_MODEL_SEED_COUNT runs more seeds.
func TestRandomRetriesLoseNoNewEventAndReviveNoDeletedOne(t *testing.T) {
	t.Parallel()
	const defaultSeedCount, stepCount = 4, 60
	seedCount, _ := strconv.Atoi(os.Getenv("ZORVANE_MODEL_SEED_COUNT"))
	for seed := range max(seedCount, defaultSeedCount) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &retryModel{catalog: &failingCatalog{}, random: rand.New(rand.NewPCG(uint64(seed), 0)), minRowCounts: map[int]int{}, maxRowCounts: map[int]int{}, droppedGroup: -1}
			m.cluster = startCluster(t, keepSoftDeletedFiles, func(c *cluster) { m.catalog.Catalog, c.dependencies.Catalog = c.Catalog, m.catalog })
			m.gateway = m.startGateway()
			m.changeRules()
			for range stepCount {
				m.runStep()
				m.checkRows()
			}
		})
	}
}
