package metastore

import (
	"context"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// SetFull makes the store refuse, or accept again, the writes that make it grow: packs from writers, tenants, keys and
// dashboards. The embedded server sets it from the size of its database.
func (c NodeStore) SetFull(ctx context.Context, isFull bool) error {
	return c.etcd.SetFlag(ctx, schema.FullKey, isFull, "the database is over its soft limit")
}

// MinVoterCount is the smallest number of voters that keeps its quorum during the restart of one.
const MinVoterCount = 3

// EvictedMemberPrefix has a key for each member that may add itself again.
const EvictedMemberPrefix = schema.RootPrefix + "evicted-members/"

// Member is one member of the metadata store's own Raft group.
type Member struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"`
	ClientURLs []string `json:"client_urls"`
	// IsLearner is true while a new member catches up.
	IsLearner bool `json:"learner"`
}

// ListMembers is a linearizable read of the members, ordered by name.
func (c NodeStore) ListMembers(ctx context.Context) ([]Member, error) {
	response, err := etcdclient.CallWithFailover(ctx, c.etcd, func(ctx context.Context, e *etcdclient.Endpoint) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(e.Connection).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	var members []Member
	for _, m := range response.GetMembers() {
		members = append(members, Member{ID: m.ID, Name: m.Name, ClientURLs: m.ClientURLs, IsLearner: m.IsLearner})
	}
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return members, err
}

// checkNotMember returns an error if the node with the given name and record is a member.
func (c NodeStore) checkNotMember(ctx context.Context, name string, record *mvccpb.KeyValue) error {
	if stored, err := schema.DecodeValue[clusterview.Node](record); err != nil || stored.Role != clusterview.MemberRole {
		return err
	}
	members, err := c.ListMembers(ctx)
	if slices.ContainsFunc(members, func(m Member) bool { return m.Name == name }) {
		return apierror.New(apierror.Invalid, "node_is_member", "node %q is a metastore member: run `zorvane metastore-admin remove-member %s` first", name, name)
	}
	return err
}

// MarkMemberEvicted lets a member join again without --join, until RemoveMember. It precedes the removal of a dead voter.
func (c NodeStore) MarkMemberEvicted(ctx context.Context, name string) error {
	return c.etcd.SetFlag(ctx, EvictedMemberPrefix+name, true, "the member was dead")
}

// RemoveMember removes a member permanently, and marks its node as not live. etcd refuses if the rest would have no quorum.
func (c NodeStore) RemoveMember(ctx context.Context, name string) error {
	wasEvicted, err := c.etcd.DeleteKey(ctx, EvictedMemberPrefix+name)
	if err != nil {
		return err
	}
	members, err := c.ListMembers(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(members, func(m Member) bool { return m.Name == name })
	if index < 0 && wasEvicted {
		return nil
	} else if index < 0 {
		return metaapi.NewNotFoundError("member", name)
	}
	_, err = etcdclient.CallWithFailover(ctx, c.etcd, func(ctx context.Context, e *etcdclient.Endpoint) (*pb.MemberRemoveResponse, error) {
		response, err := pb.NewClusterClient(e.Connection).MemberRemove(ctx, &pb.MemberRemoveRequest{ID: members[index].ID})
		if errors.Is(rpctypes.Error(err), rpctypes.ErrMemberNotFound) {
			err = nil // An earlier attempt was applied.
		}
		return response, err
	})
	if err == nil {
		// The member exits without a way to end its session, and an election extends that session's lease.
		// A failure only delays the end of the session, and the removal cannot be repeated.
		_, _ = c.etcd.DeleteKey(ctx, schema.SessionPrefix+name)
	}
	return err
}
