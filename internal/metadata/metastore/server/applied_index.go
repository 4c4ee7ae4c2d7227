package server

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// advanceAppliedIndex proposes an entry without effect whenever the last thing that server applied is a snapshot, until ctx ends.
//
// A snapshot raises etcd's committed index, but only an entry raises its applied index. While they differ by more than 5,000, etcd rejects
// every proposal of this member, including the one that ends its start. In an idle cluster, no other member's entry would follow.
func advanceAppliedIndex(ctx context.Context, server *etcdserver.EtcdServer) error {
	// Listing alarms changes nothing, and works in a full store. An empty entry would make the leader renew every lease.
	request, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_GET}})
	if err != nil {
		return fmt.Errorf("encode the request that lists alarms: %w", err)
	}
	id := uint64(server.MemberID())
	return repeatUntilError(ctx, maxPollInterval, func() error {
		committedIndex := server.CommittedIndex()
		select {
		case <-ctx.Done():
		case <-server.ApplyWait(committedIndex): // Unlike AppliedIndex, this includes snapshots.
			if server.AppliedIndex() < committedIndex {
				// Process passes the proposal to Raft without that check. If it is lost, the next iteration repeats it.
				_ = server.Process(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(id), To: new(id), Entries: []*raftpb.Entry{{Data: request}}})
			}
		}
		return nil
	})
}
