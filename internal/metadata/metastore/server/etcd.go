package server

import (
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
)

const (
	// snapshotEntryCount and catchUpEntryCount bound the log in memory, whose entries can be hundreds of kilobytes.
	snapshotEntryCount = 5000
	catchUpEntryCount  = 2000
	// checkpointInterval is how often the database is committed. Durability comes from the log.
	checkpointInterval = 500 * time.Millisecond
	// maxLearnerCount lets the members of a zone return together, and keeps a dead learner from blocking the others.
	maxLearnerCount = 16
	// handoverTimeout bounds the transfer of leadership at shutdown, when the successor may be stopping too.
	handoverTimeout = 300 * time.Millisecond
)

// runningMember is one run of etcd.
type runningMember struct {
	etcd *embed.Etcd
	// raftNode is only read. etcd exports no term but that of the last applied entry.
	raftNode raft.Node
	// initialDatabase is etcd's database until a snapshot replaces it.
	initialDatabase backend.Backend
	// database is what the store uses: a checkedBackend, except between the arrival of a database and its verification.
	database storeBackend
	// verificationRequests has room for one signal to monitorDatabase.
	verificationRequests chan struct{}
	// grpcServer is set once etcd has caught up.
	grpcServer atomic.Pointer[grpc.Server]
	// isServing is false until the keys are verified. Client requests are refused until then.
	isServing atomic.Bool
	// nodes is set once the member serves.
	nodes atomic.Pointer[metastore.NodeStore]
	// storeMutex is held for reading while a peer's request uses the database, and for writing once etcd is stopping.
	storeMutex sync.RWMutex
	// lastState holds the fields of the last answer to a poll that change only with its applied index.
	lastState atomic.Pointer[metastore.MemberState]
}

// startEtcd starts etcd without waiting for a leader.
func (m *member) startEtcd(plan startPlan) (*runningMember, error) {
	running := &runningMember{verificationRequests: make(chan struct{}, 1)}
	config, err := m.buildEtcdConfig(plan)
	if err != nil {
		return nil, err
	}
	config.ServiceRegister = func(server *grpc.Server) {
		metastore.RegisterClockService(server)
		running.grpcServer.Store(server)
	}
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.StaticStreamWindowSize(etcdclient.FlowControlWindow),
		grpc.StaticConnWindowSize(4 * etcdclient.FlowControlWindow),
		grpc.ChainUnaryInterceptor(running.interceptCall),
		grpc.ChainStreamInterceptor(running.interceptStream),
	}
	if running.etcd, err = embed.StartEtcd(config); err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	running.initialDatabase, running.database = running.etcd.Server.Backend(), findStoreBackend(running.etcd.Server.KV())
	running.raftNode = *getFieldPointer[raft.Node](reflect.ValueOf(running.etcd.Server).Elem().FieldByName("r"), "Node")
	// etcd also stops by itself, when its member is removed. It waits for an attached goroutine before it closes the database.
	running.etcd.Server.GoAttach(func() {
		<-running.etcd.Server.StoppingNotify()
		running.storeMutex.Lock() // Never unlocked: the database does not open again.
	})
	return running, nil
}

// buildListenURL replaces an empty host, which etcd refuses, by the wildcard address that it means in every other flag.
func buildListenURL(address string) string {
	if strings.HasPrefix(address, ":") {
		return "https://0.0.0.0" + address
	}
	return "https://" + address
}

func (m *member) buildEtcdConfig(plan startPlan) (*embed.Config, error) {
	config := embed.NewConfig()
	config.Name, config.Dir = m.name, m.disk.directory
	for target, text := range map[*[]url.URL]string{
		&config.ListenClientUrls:    buildListenURL(m.config.ClientListen),
		&config.ListenPeerUrls:      buildListenURL(m.config.PeerListen),
		&config.AdvertiseClientUrls: m.clientURL,
		&config.AdvertisePeerUrls:   m.peerURL,
		// Nothing uses this listener. With it, gRPC serves the client port natively instead of through net/http.
		&config.ListenClientHttpUrls: "https://127.0.0.1:0",
	} {
		parsed, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		*target = []url.URL{*parsed}
	}
	config.ClientTLSInfo, config.PeerTLSInfo = m.tlsFiles, m.tlsFiles
	config.InitialCluster, config.InitialClusterToken = plan.formatInitialCluster(), m.origin
	if config.ClusterState = embed.ClusterStateFlagExisting; plan.isNewCluster {
		config.ClusterState = embed.ClusterStateFlagNew
	}
	config.ElectionMs = uint(m.config.ElectionTimeout.Milliseconds())
	config.TickMs = config.ElectionMs / heartbeatsPerElection
	config.MaxTxnOps, config.MaxRequestBytes = metaapi.MaxTransactionOperations, metaapi.MaxRequestBytes
	config.QuotaBackendBytes = computeHardQuota(m.config.MaxSizeBytes)
	config.SnapshotCount, config.SnapshotCatchUpEntries = snapshotEntryCount, catchUpEntryCount
	config.WarningApplyDuration, config.WarningUnaryRequestDuration = time.Second, 5*time.Second
	config.BackendBatchInterval = checkpointInterval
	config.MaxLearners = maxLearnerCount
	config.EnableGRPCGateway = false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.disk.logger)
	return config, nil
}

// formatInitialCluster returns the value of etcd's --initial-cluster.
func (p startPlan) formatInitialCluster() string {
	var pairs []string
	for _, m := range p.members {
		pairs = append(pairs, m.Name+"="+m.PeerURL)
	}
	slices.Sort(pairs)
	return strings.Join(pairs, ",")
}

// stop hands over the leadership and stops etcd. Etcd.Close alone waits 7 s for open watches, and 7 s for a handover.
func (r *runningMember) stop() {
	r.isServing.Store(false)
	handover := make(chan struct{})
	go func() {
		defer close(handover)
		_ = r.etcd.Server.TryTransferLeadershipOnShutdown() // After a failure the others hold an election.
	}()
	select {
	case <-handover:
	case <-time.After(handoverTimeout):
	}
	if server := r.grpcServer.Load(); server != nil {
		server.Stop()
	}
	r.etcd.Server.HardStop()
	r.etcd.Close()
}
