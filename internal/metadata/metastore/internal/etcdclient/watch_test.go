package etcdclient

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestProgressBeforeTheCreationOfAWatchSkipsNoEvent(t *testing.T) {
	var applied []*mvccpb.Event
	w := &watch{revision: 5, apply: func(events []*mvccpb.Event, _ int64) error {
		applied = append(applied, events...)
		return nil
	}}
	header, events := &pb.ResponseHeader{Revision: 9}, []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: 7}}}
	for _, response := range []*pb.WatchResponse{{Header: header}, {Header: header, Created: true}, {Header: header, Events: events}} {
		require.NoError(t, w.handleResponse(response))
	}
	require.Equal(t, events, applied)
	require.EqualValues(t, 7, w.revision)

	require.NoError(t, w.handleResponse(&pb.WatchResponse{Header: header}))
	require.EqualValues(t, 9, w.revision)
}
