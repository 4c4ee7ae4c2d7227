package server

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	stats "go.etcd.io/etcd/server/v3/etcdserver/api/v2stats"
)

// receiveFromPeers passes the Raft messages of each of peers to an empty server, until the server knows that peer or has caught up.
//
// etcd sends on a stream that the receiver has opened, and a server opens none before it has applied the membership. If the
// previous machine was destroyed, the peers would write to its streams until TCP times out. A new stream replaces the old one.
func (m *member) receiveFromPeers(ctx context.Context, server *etcdserver.EtcdServer, peers []memberDescription) error {
	id := server.MemberID()
	transport := &rafthttp.Transport{
		Logger: m.disk.logger, TLSInfo: m.tlsFiles, DialTimeout: server.Cfg.PeerDialTimeout(),
		ID: id, URLs: server.Cfg.PeerURLs, ClusterID: server.Cluster().ID(), Raft: server,
		ServerStats: stats.NewServerStats(m.name, id.String()), LeaderStats: stats.NewLeaderStats(m.disk.logger, id.String()),
	}
	if err := transport.Start(); err != nil {
		return fmt.Errorf("start the transport of an empty member: %w", err)
	}
	defer transport.Stop()
	var unknownIDs []types.ID
	for _, peer := range peers {
		if peerID := types.ID(peer.ID); peerID != 0 && peerID != id {
			addRemotePeer(server, peerID, peer.PeerURL)
			transport.AddPeer(peerID, []string{peer.PeerURL})
			unknownIDs = append(unknownIDs, peerID)
		}
	}
	for len(unknownIDs) > 0 {
		select {
		case <-ctx.Done():
			return nil
		case <-server.ReadyNotify():
			return nil
		case <-time.After(minPollInterval):
		}
		unknownIDs = slices.DeleteFunc(unknownIDs, func(peerID types.ID) bool {
			isKnown := server.Cluster().Member(peerID) != nil
			if isKnown {
				transport.RemovePeer(peerID)
			}
			return isKnown
		})
	}
	return nil
}

// addRemotePeer lets server answer the peer at peerURL before it has applied the membership.
//
// etcd learns that URL only from the peer's requests. A peer that sends on a stream makes none, and it opens no stream of its own until TCP
// ends the one to the previous process. etcd does not export its transport, so this passes such a request to its handler, which refuses it.
// The request lacks X-Raft-To, so that it opens no stream even if server knows the peer by then.
func addRemotePeer(server *etcdserver.EtcdServer, peerID types.ID, peerURL string) {
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: path.Join(rafthttp.RaftStreamPrefix, "message", peerID.String())}, Header: http.Header{}}
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Etcd-Cluster-ID", server.Cluster().ID().String())
	request.Header.Set("X-PeerURLs", peerURL)
	server.RaftHandler().ServeHTTP(discardingResponseWriter{}, request)
}

// discardingResponseWriter is an [http.ResponseWriter] without a client.
type discardingResponseWriter struct{}

func (discardingResponseWriter) Header() http.Header            { return http.Header{} }
func (discardingResponseWriter) Write(data []byte) (int, error) { return len(data), nil }
func (discardingResponseWriter) WriteHeader(int)                {}
