package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// defaultEvictionDelay follows the end of a lease, so a member is evicted about 20 s after its death.
const defaultEvictionDelay = 15 * time.Second

// evictDeadMembers makes the leader remove the members that have had no lease and given no answer for m.evictionDelay, until ctx ends. A dead
// voter raises the majority, and blocks the rejoin check's comparison. An evicted member returns with a new ID and an empty disk.
//
// Invariant: safety does not depend on the member being dead. etcd applies one change at a time, and refuses one that would lose the quorum.
func (m *member) evictDeadMembers(ctx context.Context, server *etcdserver.EtcdServer, nodes metastore.NodeStore, views clusterview.ViewSource) error {
	// The times are by member ID and start with the leadership, so that they include neither an earlier membership nor a loss of quorum.
	downTimes := map[types.ID]time.Time{}
	return repeatUntilError(ctx, m.evictionDelay/20, func() error {
		if server.Leader() != server.MemberID() {
			clear(downTimes)
			return nil
		}
		getReports := sync.OnceValue(func() []report { return m.collectReports(ctx) })
		for _, other := range server.Cluster().Members() {
			isEvictable := func() bool { return canEvict(other, server.Cluster().Members(), views.GetView().GetClusterVersion()) }
			switch registered, _ := views.GetView().GetNode(other.Name); {
			// A member has no lease while it copies and hashes its keys, which can take longer than m.evictionDelay.
			case registered.IsLive || other.Name == m.name || slices.ContainsFunc(getReports(), func(r report) bool { return r.Name == other.Name }):
				delete(downTimes, other.ID)
			case downTimes[other.ID].IsZero():
				downTimes[other.ID] = time.Now()
			case time.Since(downTimes[other.ID]) >= m.evictionDelay && isEvictable():
				m.logger.Warn("evicting a dead member", "member", other.Name, "error", evictMember(ctx, server, nodes, other, isEvictable))
			}
		}
		return nil
	})
}

// canEvict leaves a pair, which must have no learners. Release 0.2.0 would trust a pair without its confirmation.
func canEvict(dead *membership.Member, members []*membership.Member, clusterVersion int) bool {
	if !dead.IsLearner && len(mapVoterIDs(members)) > metastore.MinVoterCount {
		return true
	}
	return clusterVersion >= release.ClusterVersion3 && (dead.IsLearner || len(members) > pairSize && !hasLearners(members))
}

func evictMember(ctx context.Context, server *etcdserver.EtcdServer, nodes metastore.NodeStore, dead *membership.Member, isEvictable func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	// The call is linearizable on this member, so isEvictable then sees the removals of earlier leaders.
	if err := nodes.MarkMemberEvicted(ctx, dead.Name); err != nil || !isEvictable() {
		return err
	}
	_, err := server.RemoveMember(ctx, uint64(dead.ID))
	return err
}

// detectRemoval returns errRemoved once this voter has no leader, and another member leads without it. etcd detects a removal only
// through its existing connections, which TCP's backoff delays by minutes after a network partition, and which an empty member lacks.
// It returns errPairWaits if mustStopForPair holds.
func (m *member) detectRemoval(ctx context.Context, running *runningMember, plan startPlan) error {
	server := running.etcd.Server
	wasLearner := slices.ContainsFunc(plan.members, func(d memberDescription) bool { return d.Name == m.name && d.IsLearner })
	return repeatUntilError(ctx, reportTimeout, func() error {
		if server.Leader() != 0 {
			return nil
		}
		others := m.collectReports(ctx)
		if isVoter := !wasLearner || running.isServing.Load(); isVoter && slices.ContainsFunc(others, func(r report) bool {
			return r.IsLeader && r.ClusterID == uint64(server.Cluster().ID()) && r.LastIndex > server.AppliedIndex() && r.Voters[m.name] != uint64(server.MemberID())
		}) {
			return errRemoved
		}
		if self, err := m.getReport(); err == nil && server.Leader() == 0 && mustStopForPair(*self, others) {
			return errPairWaits
		}
		return nil
	})
}

// listEvictedMembers reads this member's own copy of the marks. It fails once etcd is stopping.
func (r *runningMember) listEvictedMembers() (names []string, isRead bool) {
	if !r.storeMutex.TryRLock() {
		return nil, false
	}
	defer r.storeMutex.RUnlock()
	const prefix = metastore.EvictedMemberPrefix
	result, err := r.etcd.Server.KV().Range(context.Background(), []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix)), mvcc.RangeOptions{})
	if err != nil {
		return nil, false
	}
	for index := range result.KVs {
		names = append(names, string(result.KVs[index].Key[len(prefix):]))
	}
	return names, true
}
