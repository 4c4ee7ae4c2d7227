package server

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// evictDeadVoters makes the leader remove the voters that have had no lease and given no answer for m.evictionDelay, until ctx ends. A dead
// voter raises the majority, and blocks the rejoin check's comparison. An evicted member returns as a learner with a new ID and an empty disk.
//
// Invariant: safety does not depend on the member being dead. etcd applies one change at a time, and refuses one that would lose the quorum.
func (m *member) evictDeadVoters(ctx context.Context, server *etcdserver.EtcdServer, nodes metastore.NodeStore, views clusterview.ViewSource) error {
	// The times are by member ID and start with the leadership, so that they include neither an earlier membership nor a loss of quorum.
	downTimes := map[uint64]time.Time{}
	return repeatUntilError(ctx, m.evictionDelay/20, func() error {
		if server.Leader() != server.MemberID() {
			clear(downTimes)
			return nil
		}
		getReports := sync.OnceValue(func() []report { return m.collectReports(ctx) })
		for name, id := range mapVoterIDs(server.Cluster().Members()) {
			switch voter, _ := views.GetView().GetNode(name); {
			// A member has no lease while it copies and hashes its keys, which can take longer than m.evictionDelay.
			case voter.IsLive || name == m.name || slices.ContainsFunc(getReports(), func(r report) bool { return r.Name == name }):
				delete(downTimes, id)
			case downTimes[id].IsZero():
				downTimes[id] = time.Now()
			case time.Since(downTimes[id]) >= m.evictionDelay && len(mapVoterIDs(server.Cluster().Members())) > metastore.MinVoterCount:
				m.logger.Warn("evicting a dead voter", "member", name, "error", evictVoter(ctx, server, nodes, name, id))
			}
		}
		return nil
	})
}

func evictVoter(ctx context.Context, server *etcdserver.EtcdServer, nodes metastore.NodeStore, name string, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	// The call is linearizable on this member, so the count below includes the removals of earlier leaders.
	if err := nodes.MarkMemberEvicted(ctx, name); err != nil || len(mapVoterIDs(server.Cluster().Members())) <= metastore.MinVoterCount {
		return err
	}
	_, err := server.RemoveMember(ctx, id)
	return err
}

// detectRemoval returns errRemoved once this voter has no leader, and another member leads without it. etcd detects a removal only
// through its existing connections, which TCP's backoff delays by minutes after a network partition, and which an empty member lacks.
func (m *member) detectRemoval(ctx context.Context, running *runningMember, plan startPlan) error {
	server := running.etcd.Server
	wasLearner := slices.ContainsFunc(plan.members, func(d memberDescription) bool { return d.Name == m.name && d.IsLearner })
	return repeatUntilError(ctx, reportTimeout, func() error {
		if isVoter := !wasLearner || running.isServing.Load(); isVoter && server.Leader() == 0 && slices.ContainsFunc(m.collectReports(ctx), func(r report) bool {
			return r.IsLeader && r.ClusterID == uint64(server.Cluster().ID()) && r.LastIndex > server.AppliedIndex() && r.Voters[m.name] != uint64(server.MemberID())
		}) {
			return errRemoved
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
