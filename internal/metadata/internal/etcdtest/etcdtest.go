// Package etcdtest starts an embedded etcd for tests. It does not import metastore, so that package's own tests can use it.
package etcdtest

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// Start runs a single member on loopback, without TLS or fsync, until the test ends, and returns its client URL.
func Start(t testing.TB, maxTransactionOperations, maxRequestBytes uint, registerServices func(*grpc.Server)) string {
	t.Helper()
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ListenClientUrls, config.AdvertiseClientUrls = anyPort, anyPort
	config.ListenPeerUrls, config.AdvertisePeerUrls = anyPort, anyPort
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.TickMs, config.ElectionMs = 20, 100
	config.MaxTxnOps, config.MaxRequestBytes = maxTransactionOperations, maxRequestBytes
	config.UnsafeNoFsync = true
	config.EnableGRPCGateway = false
	config.ServiceRegister = registerServices
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	member, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(member.Close)
	select {
	case <-member.Server.ReadyNotify():
	case <-time.After(time.Minute):
		t.Fatal("etcd was not ready within 1 minute")
	}
	return "http://" + member.Clients[0].Addr().String()
}
