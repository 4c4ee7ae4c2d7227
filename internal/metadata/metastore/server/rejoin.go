package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	reportTimeout = time.Second
	// The rejoin check polls quickly at first, for fast starts, and slows down during an outage.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	waitLogInterval = 5 * time.Second
)

// startPlan says how to start etcd.
type startPlan struct {
	isNewCluster bool
	// isCandidate makes the member campaign without waiting for an election timeout.
	isCandidate bool
	// hasEmptyLog is true for a member of an existing cluster that has to learn the membership from its peers.
	hasEmptyLog bool
	// members includes this one. An ID is 0 if unknown.
	members []memberDescription
}

// passRejoinCheck waits until this member may start etcd, and prepares its disk.
func (m *member) passRejoinCheck(ctx context.Context) (startPlan, error) {
	state, err := m.disk.inspectFiles()
	if err != nil {
		return startPlan{}, err
	}
	if m.hasCrashed && state.lastIndex > 0 {
		// Without a leader, the others would wait for this log for ever. The disk is not marked, so a restart by hand tries it again.
		if count, err := m.disk.incrementCrashCount(); err != nil {
			return startPlan{}, err
		} else if count >= maxCrashCount {
			state = diskState{corruption: fmt.Errorf("%d processes have panicked since it was last verified", count)}
		}
	}
	if state.corruption != nil {
		m.logger.Error("the metastore's disk is damaged; waiting to copy the data from other members", "error", state.corruption)
	}
	self := report{
		Name: m.name, PeerURL: m.peerURL, Origin: m.origin, RestoreSource: m.restoreSource,
		LastTerm: state.lastTerm, LastIndex: state.lastIndex, IsDamaged: state.corruption != nil,
		IsRemoved: state.lastIndex > 0 && !slices.ContainsFunc(state.members, func(m *membership.Member) bool { return uint64(m.ID) == state.memberID }),
		ClusterID: state.clusterID, MemberID: state.memberID, Voters: mapVoterIDs(state.members),
		CommitIndex: state.commitIndex, HasLearners: hasLearners(state.members), FreeTerm: state.freeTerm, RunID: rand.Uint64() | 1,
	}
	m.pair.mutex.Lock()
	m.pair.value = m.disk.readPairConfirmation()
	err = m.addPairLocked(&self)
	m.pair.mutex.Unlock()
	if err != nil {
		return startPlan{}, err
	}
	m.rejoinReport.Store(&self)

	lastLogTime := time.Now()
	for interval := minPollInterval; ; interval = min(interval+interval/20, maxPollInterval) {
		plan, err := m.tryRejoinCheck(ctx, self, state)
		if _, isWaiting := errors.AsType[rejoinWaitError](err); !isWaiting {
			return plan, err
		}
		if time.Since(lastLogTime) >= waitLogInterval {
			m.logger.Warn("waiting to rejoin the metastore", "reason", err, "last_call_error", m.takeLastCallError())
			lastLogTime = time.Now()
		}
		m.waitReason.Store(new(err.Error()))
		select {
		case <-ctx.Done():
			return startPlan{}, fmt.Errorf("%w: %w", ctx.Err(), err)
		case received := <-m.receivedFiles:
			received.result <- m.adoptReceivedFile(&self, received)
		case <-time.After(interval):
		}
	}
}

// takeLastCallError returns the last failure of a call to another member since it was last called, or nil.
func (m *member) takeLastCallError() error {
	if err := m.lastCallError.Swap(nil); err != nil {
		return *err
	}
	return nil
}

// rejoinWaitError is the reason for which a member keeps waiting.
type rejoinWaitError string

func (e rejoinWaitError) Error() string { return string(e) }

// tryRejoinCheck runs one round of the rejoin check.
func (m *member) tryRejoinCheck(ctx context.Context, self report, state diskState) (startPlan, error) {
	configured, others := slices.Sorted(maps.Keys(m.config.Members)), m.collectReports(ctx)
	if m.wasRemoved && slices.ContainsFunc(others, func(r report) bool {
		return r.IsCaughtUp && r.LastIndex >= self.LastIndex && r.Voters[m.name] == 0 && !slices.Contains(r.Evicted, m.name)
	}) {
		return startPlan{}, errors.New("an operator removed this member from the cluster")
	}
	next := decideRejoinAction(self, others, configured)
	if err := checkVoterNames(self, others); err != nil {
		return startPlan{}, err
	}
	// An applied entry is committed, so it is in a voter's log. etcd would skip every entry up to state.appliedIndex.
	if next.action == actionStart && !slices.ContainsFunc(append(others, self), func(r report) bool { return r.LastIndex >= state.appliedIndex }) {
		return startPlan{}, fmt.Errorf("%w: the applied index %d is past the end of every log", errDiverged, state.appliedIndex)
	}
	if next.action == actionStart {
		announced := self
		announced.IsRunning = true
		m.rejoinReport.Store(&announced)
		others = m.collectReports(ctx)
		if next = decideRejoinAction(self, others, configured); next.action != actionStart {
			m.rejoinReport.Store(new(self))
		}
	}
	if failpoint.IsSet("disable/rejoin-gate") && next.action != actionCreate &&
		(self.LastIndex > 0 || slices.ContainsFunc(others, func(r report) bool { return len(r.Voters) > 0 })) {
		next = decision{action: actionStart}
	}
	plan := startPlan{isNewCluster: next.action == actionCreate, isCandidate: next.isCandidate, members: []memberDescription{{Name: m.name, PeerURL: m.peerURL}}}
	for _, r := range others {
		plan.members = append(plan.members, memberDescription{ID: r.MemberID, Name: r.Name, PeerURL: r.PeerURL})
	}
	isDiskUsable := state.lastIndex > 0 && !next.isDiskObsolete
	header := next.logHeader
	switch next.action {
	case actionWait:
		return plan, rejoinWaitError(next.reason)
	case actionRequestBarrier:
		response, err := m.requestBarrier(ctx, next.leader, others)
		if err != nil {
			return plan, rejoinWaitError(fmt.Sprintf("request a barrier from %s: %v", next.leader, err))
		}
		header, plan.members = logHeader{clusterID: response.ClusterID, term: response.Term}, response.Members
		for _, other := range response.Members {
			if other.Name == m.name {
				header.memberID = other.ID
			}
		}
		// After a barrier the disk is only a cache. It is dropped if it may have crashed etcd, if its log does not confirm its
		// applied index, or if it has an old membership, under which this member might form a majority of its own.
		isDiskUsable = isDiskUsable && !m.hasCrashed && state.appliedIndex <= state.lastIndex && slices.Equal(response.Members, describeMembers(state.members))
	case actionStart, actionCreate:
	}

	isCopied := !isDiskUsable && next.copySource.Name != "" && header.memberID != 0
	if isCopied {
		if err := m.copyDatabase(ctx, next.copySource, header); err != nil {
			m.rejoinReport.Store(new(self))
			return plan, err
		}
	}
	self.IsRunning, self.IsRemoved = true, false
	if !isDiskUsable {
		self.LastTerm, self.LastIndex, self.CommitIndex, self.MemberID, self.IsDamaged, self.Voters = 0, 0, 0, 0, false, nil
		self.PairConfirmation = entryID{}
	}
	m.pair.mutex.Lock()
	defer m.pair.mutex.Unlock()
	m.rejoinReport.Store(&self)
	m.hasCrashed = false
	m.logger.Info("passed the rejoin check", "new_cluster", plan.isNewCluster, "term", header.term, "last_index", self.LastIndex, "copied", isCopied)
	var err error
	switch {
	case isDiskUsable:
		err = m.disk.raiseTerm(header.term)
	case isCopied:
	case header.memberID == 0:
		err = m.disk.discard()
	default:
		plan.hasEmptyLog = true
		err = m.disk.replaceWithEmptyLog(header)
	}
	if m.pair.value = m.disk.readPairConfirmation(); err == nil && !plan.hasEmptyLog && next.pairConfirmation != (entryID{}) {
		err = m.storePairLocked(next.pairConfirmation) // The other voter may restart next.
	}
	return plan, err
}

// collectReports queries all other members at once. It does not wait for the rest once a leader and enough
// followers for a barrier have answered.
func (m *member) collectReports(ctx context.Context) []report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var reports []report
	var hasLeader bool
	var caughtUpCount int
	for r := range callOthers(ctx, m, reportProcedure, &struct{}{}) {
		if _, isConfigured := m.config.Members[r.Name]; !isConfigured || r.Name == m.name ||
			slices.ContainsFunc(reports, func(other report) bool { return other.Name == r.Name }) {
			continue // Two names in --members lead to one process.
		}
		reports = append(reports, *r)
		hasLeader = hasLeader || r.IsLeader
		if r.IsCaughtUp {
			caughtUpCount++
		}
		if hasLeader && caughtUpCount > len(m.config.Members)/2 {
			break
		}
	}
	return reports
}

// callOthers calls every other member concurrently, and returns the successful responses as they arrive.
func callOthers[Request, Response any](ctx context.Context, m *member, procedure rpc.Procedure[Request, Response], request *Request) <-chan *Response {
	responses := make(chan *Response, len(m.config.Members))
	var calls sync.WaitGroup
	for name, url := range m.config.Members {
		if name != m.name {
			calls.Go(func() {
				if response, err := procedure.Call(ctx, m.rpc, url, request); err == nil {
					responses <- response
				} else if ctx.Err() == nil {
					m.lastCallError.Store(&err)
				}
			})
		}
	}
	go func() {
		calls.Wait()
		close(responses)
	}()
	return responses
}

func (m *member) requestBarrier(ctx context.Context, leader string, others []report) (*barrierResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout+reportTimeout)
	defer cancel()
	request := &barrierRequest{
		Name: m.name, PeerURL: m.peerURL, MayJoin: m.config.Join && m.disk.isEmpty(), Successors: listSuccessors(m.name, leader, others),
	}
	return barrierProcedure.Call(ctx, m.rpc, m.config.Members[leader], request)
}

// campaignEarly calls an election as soon as a majority listens. Otherwise a cold start takes one or more election
// timeouts longer. It stops after one timeout, when Raft's own timers take over.
func (m *member) campaignEarly(ctx context.Context, server *etcdserver.EtcdServer) error {
	ctx, cancel := context.WithTimeout(ctx, m.config.ElectionTimeout)
	defer cancel()
	return repeatUntilError(ctx, minPollInterval, func() error {
		listeningCount := 1
		for _, r := range m.collectReports(ctx) {
			if r.IsListening && r.Voters[m.name] != 0 {
				listeningCount++
			}
		}
		if server.Leader() != 0 {
			cancel()
		} else if listeningCount > len(mapVoterIDs(server.Cluster().Members()))/2 {
			id := uint64(server.MemberID())
			_ = server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &id, To: &id}) // A candidate ignores it.
		}
		return nil
	})
}

// getReport answers another member that is in the rejoin check.
func (m *member) getReport() (*report, error) {
	m.pair.mutex.Lock()
	defer m.pair.mutex.Unlock()
	r, err := m.buildReport()
	if err != nil || !r.IsListening || r.CommitIndex == 0 { // The membership is that of the disk, or unknown.
		return r, err
	}
	r.PairConfirmation = entryID{}
	return r, m.addPairLocked(r)
}

func (m *member) buildReport() (*report, error) {
	rejoinReport := m.rejoinReport.Load()
	if rejoinReport == nil {
		return nil, errors.New("the member is inspecting its disk")
	}
	r := *rejoinReport
	if running := m.running.Load(); running != nil {
		server := running.etcd.Server
		r.IsListening, r.IsLeader = true, server.Leader() == server.MemberID()
		r.ClusterID, r.MemberID = uint64(server.Cluster().ID()), uint64(server.MemberID())
		r.FreeTerm = getFreeTerm(running.raftNode.Status().HardState)
		applied := entryID{Term: server.Term(), Index: server.AppliedIndex()}
		if !applied.isOlderThan(r.getLastEntry()) {
			r.LastTerm, r.LastIndex = applied.Term, applied.Index
		}
		if members := server.Cluster().Members(); applied.Index >= r.CommitIndex {
			r.CommitIndex, r.Voters, r.HasLearners = applied.Index, mapVoterIDs(members), hasLearners(members)
		}
		// The marks are read after the voters, because a mark precedes its removal.
		select {
		case <-server.ReadyNotify():
			r.Evicted, r.IsCaughtUp = running.listEvictedMembers()
		default:
		}
	}
	return &r, nil
}

// memberDescription is the part of the membership that a rejoining member needs.
type memberDescription struct {
	ID            uint64
	Name, PeerURL string
	IsLearner     bool
}

func describeMembers(members []*membership.Member) []memberDescription {
	descriptions := make([]memberDescription, len(members))
	for index, m := range members {
		descriptions[index] = memberDescription{ID: uint64(m.ID), Name: m.Name, PeerURL: strings.Join(m.PeerURLs, ","), IsLearner: m.IsLearner}
	}
	slices.SortFunc(descriptions, func(a, b memberDescription) int { return cmp.Compare(a.ID, b.ID) })
	return descriptions
}
