package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

const barrierTimeout = 3 * time.Second

var errNotRunning = errors.New("etcd is not running on this member")

// barrierRequest requests that the leader make it safe for a stopped member to start.
type barrierRequest struct {
	Name, PeerURL string
	// MayJoin allows adding the member if it is not in the cluster and was not evicted. A removed member's disk never sets it.
	MayJoin bool
	// Successors names the members that could lead next, best first.
	Successors []string
}

type barrierResponse struct {
	// Term is a term whose leader has never heard from the requester.
	Term      uint64
	ClusterID uint64
	Members   []memberDescription
}

// runBarrier is the leader's side of the barrier in rejoin_check.go.
func (m *member) runBarrier(ctx context.Context, request *barrierRequest) (*barrierResponse, error) {
	running := m.running.Load()
	if running == nil {
		return nil, errNotRunning
	}
	server := running.etcd.Server
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	// Listing alarms goes through the log, changes nothing, and works in a full store. Once it is applied, no term
	// greater than server.Term() can have had a leader before the request.
	if _, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET}); err != nil {
		return nil, fmt.Errorf("commit a write: %w", err)
	}
	evicted, isRead := running.listEvictedMembers()
	if !isRead {
		return nil, errNotRunning
	}
	var err error
	switch requester := findMember(server, request.Name); {
	case requester == nil && !request.MayJoin && !slices.Contains(evicted, request.Name):
		err = fmt.Errorf("%s is not a member: start it with --join and an empty data directory to add it", request.Name)
	case requester == nil && len(server.Cluster().Members()) == pairSize && !hasLearners(server.Cluster().Members()):
		if err = addMember(ctx, server, request, false); err == nil {
			err = errors.New("the member is added, and starts once both voters have reported that")
		}
	case requester == nil || requester.IsLearner:
		err = addLearner(ctx, running, request, requester)
	default:
		if !slices.Equal(requester.PeerURLs, []string{request.PeerURL}) {
			requester.PeerURLs = []string{request.PeerURL}
			_, err = server.UpdateMember(ctx, *requester)
		}
		if err == nil {
			_, err = m.getReport() // It deletes the confirmation of an earlier pair.
		}
		if err == nil {
			err = startNewTerm(ctx, server, request.Successors)
		}
	}
	if err != nil {
		return nil, err
	}
	return &barrierResponse{Term: server.Term(), ClusterID: uint64(server.Cluster().ID()), Members: describeMembers(server.Cluster().Members())}, nil
}

// findMember returns a copy of the member with the given name, or nil.
func findMember(server *etcdserver.EtcdServer, name string) *membership.Member {
	members := server.Cluster().Members()
	if index := slices.IndexFunc(members, func(m *membership.Member) bool { return m.Name == name }); index >= 0 {
		return members[index]
	}
	return nil
}

// addLearner adds the requester under a new ID, for which no leader has replication state. It replaces previous, if not nil.
func addLearner(ctx context.Context, running *runningMember, request *barrierRequest, previous *membership.Member) error {
	server := running.etcd.Server
	if previous != nil {
		// The mark lets the requester try again if only the removal succeeds.
		nodes := running.nodes.Load()
		if nodes == nil {
			return errNotVerified
		}
		if err := nodes.MarkMemberEvicted(ctx, request.Name); err != nil {
			return err
		}
		if _, err := server.RemoveMember(ctx, uint64(previous.ID)); err != nil {
			return fmt.Errorf("remove learner %s: %w", request.Name, err)
		}
	}
	return addMember(ctx, server, request, true)
}

func addMember(ctx context.Context, server *etcdserver.EtcdServer, request *barrierRequest, isLearner bool) error {
	_, err := server.AddMember(ctx, membership.Member{
		ID:             types.ID(rand.Uint64()),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{request.PeerURL}, IsLearner: isLearner},
		Attributes:     membership.Attributes{Name: request.Name},
	})
	if err != nil {
		return fmt.Errorf("add member %s: %w", request.Name, err)
	}
	return nil
}

// startNewTerm transfers the leadership to the first voter in successors, and waits for an entry of a newer term.
func startNewTerm(ctx context.Context, server *etcdserver.EtcdServer, successors []string) error {
	term := server.Term()
	for _, name := range successors {
		successor := findMember(server, name)
		if successor == nil || successor.IsLearner {
			continue
		}
		if server.Leader() != server.MemberID() {
			return errors.New("this member is no longer the leader")
		}
		// MoveLeader polls the result only once per heartbeat, so the applied term is awaited directly.
		go func() { _ = server.MoveLeader(ctx, uint64(server.MemberID()), uint64(successor.ID)) }()
		for server.Term() <= term {
			select {
			case <-ctx.Done():
				return fmt.Errorf("transfer the leadership to %s: %w", name, ctx.Err())
			case <-time.After(minPollInterval / 4):
			}
		}
		return nil
	}
	return fmt.Errorf("none of the running members %v can take over the leadership", successors)
}
