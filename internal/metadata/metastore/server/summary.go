package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// stateSummary is the replicated state that the hash of the keys does not cover.
type stateSummary struct {
	Verification              verificationState `cbor:"Witness"`
	ClusterID                 uint64
	Revision, CompactRevision int64
	Members                   []memberDescription
	// LeaseIDs is a set. TTLs are not comparable, because etcd raises them to a minimum that depends on --election-timeout.
	LeaseIDs map[int64]bool
}

// readSummary is a linearizable read of this member's state.
func (m *member) readSummary(ctx context.Context, _ *struct{}) (*stateSummary, error) {
	running := m.running.Load()
	if running == nil {
		return nil, errNotRunning
	}
	server := running.etcd.Server
	if _, err := server.MemberList(ctx, &pb.MemberListRequest{Linearizable: true}); err != nil {
		return nil, err
	}
	if !running.storeMutex.TryRLock() {
		return nil, errNotRunning
	}
	defer running.storeMutex.RUnlock()
	leases, err := server.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
	if err != nil {
		return nil, err
	}
	summary := &stateSummary{
		ClusterID: uint64(server.Cluster().ID()), Revision: server.KV().Rev(), CompactRevision: server.KV().FirstRev(),
		Members: describeMembers(server.Cluster().Members()), LeaseIDs: map[int64]bool{}, Verification: m.getVerificationState(running),
	}
	for _, lease := range leases.Leases {
		summary.LeaseIDs[lease.ID] = true
	}
	return summary, nil
}

// checkBetween returns an error unless s can be a state between before and after in one history.
func (s *stateSummary) checkBetween(before, after *stateSummary) error {
	switch {
	case s.Revision < before.Revision || s.Revision > after.Revision:
		return fmt.Errorf("its revision is %d: expected %d to %d", s.Revision, before.Revision, after.Revision)
	case s.CompactRevision < before.CompactRevision || s.CompactRevision > after.CompactRevision:
		return fmt.Errorf("its compaction revision is %d: expected %d to %d", s.CompactRevision, before.CompactRevision, after.CompactRevision)
	case slices.Equal(before.Members, after.Members) && !slices.Equal(s.Members, before.Members):
		return fmt.Errorf("its members are %v: expected %v", s.Members, before.Members)
	}
	for id := range before.LeaseIDs {
		if after.LeaseIDs[id] && !s.LeaseIDs[id] {
			return fmt.Errorf("it lacks lease %x", id)
		}
	}
	return nil
}

// compareSummary reads the other members' summaries between two of this member's. All reads are linearizable, so neither lag nor
// concurrent writes explain a mismatch.
func (m *member) compareSummary(ctx context.Context, timeout time.Duration) verdict {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	before, err := m.readSummary(ctx, nil)
	if err != nil {
		return verdictUnknown
	}
	const match, mismatch = 0, 1 // They stand for hashes.
	answers := newComparison(m.running.Load(), before.Verification, match)
	for other := range callOthers(ctx, m, summaryProcedure, &struct{}{}) {
		after, err := m.readSummary(ctx, nil)
		if err != nil {
			return verdictUnknown
		}
		if other.ClusterID != before.ClusterID {
			continue
		}
		answer := uint32(match)
		if err := other.checkBetween(before, after); err != nil {
			m.logger.Warn("the state of another member differs from this member's", "error", err)
			answer = mismatch
		}
		if result := answers.addAnswer(other.Verification, answer); result != verdictUnknown {
			return result
		}
	}
	return verdictUnknown
}
