package server

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/replica"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// nameCheckInterval bounds the life of a connection to a replaced process.
	nameCheckInterval = time.Second
	// A node whose fsync takes longer than stallThreshold transfers its leaderships for stallPenalty.
	stallThreshold = time.Second
	stallPenalty   = 5 * time.Second
	// A node whose batch is unsynced for syncTimeout is not ready.
	syncTimeout = 10 * time.Second

	handoverPollInterval = 20 * time.Millisecond
)

// signal wakes one goroutine. Signals that arrive while it works are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// engine drives the replicas of one class. Classes share no lock, WAL or connection.
//
// Invariants:
//  1. mutex is never held during I/O, so ticks and heartbeats never wait for a disk or a socket.
//  2. Payloads move in the rounds of roundScheduler: one write to each peer, one WAL write and one
//     fsync. Acknowledgements and replies are sent as soon as mutex is released.
type engine struct {
	node     *node.Node
	config   Config
	topology queue.Topology
	class    queue.Class
	logger   *slog.Logger
	metrics  *metrics
	log      *wal.Log
	// claims is the node's engine of the claims class, and is nil in that engine.
	claims *engine
	// isWALFull is replica.Node.IsWALFull at the last tick.
	isWALFull atomic.Bool

	// ctx outlives the role's context by the handover.
	ctx         context.Context
	stop        context.CancelFunc
	goroutines  sync.WaitGroup
	flushSignal signal
	cacheSignal signal
	roundTimer  *time.Timer

	mutex sync.Mutex // guards the fields below, and the queues of links and client connections
	// synced is broadcast after each WAL batch, and when the engine stops.
	synced           sync.Cond
	replicas         *replica.Node
	peers            map[string]*peerLinks
	clients          map[uint64]*clientConnection
	lastConnectionID uint64
	readWaiters      map[uint32][]*readWaiter
	// unlockSignals are sent by unlock, and roundSignals by the next round.
	unlockSignals, roundSignals []signal
	rounds                      roundScheduler
	deferred                    deferredAppends
	// outgoingBytes is the payload size of the messages that wait for the next round.
	outgoingBytes int64
	// wakeTime is when roundTimer fires, and is zero while it is stopped.
	wakeTime         time.Time
	isFlushRequested bool
	// flushStartTime is zero between flushes.
	flushStartTime, lastStallTime time.Time
	// writeError is set while the current batch is being retried.
	writeError     error
	isShuttingDown bool
	// nodeBytes is the wire.Reply.NodeBytes of the last tick.
	nodeBytes int64
	// connectionContext is the lifetime of the accepted connections. It ends with ctx at the latest.
	connectionContext context.Context
	closeConnections  context.CancelFunc
	// getDeletionsRevision is the argument of Run. It is set before the engine runs.
	getDeletionsRevision func() int64
}

func openEngine(n *node.Node, config Config, topology queue.Topology, class queue.Class, fileSystem wal.FileSystem, options wal.Options) (*engine, error) {
	e := &engine{
		node: n, config: config, topology: topology, class: class, logger: n.Logger.With("class", class.String()),
		flushSignal: newSignal(), cacheSignal: newSignal(), rounds: roundScheduler{linger: config.Linger, peerRounds: map[string]uint64{}},
		peers: map[string]*peerLinks{}, clients: map[uint64]*clientConnection{}, readWaiters: map[uint32][]*readWaiter{},
	}
	e.synced.L = &e.mutex
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.connectionContext, e.closeConnections = context.WithCancel(e.ctx)
	var err error
	e.replicas, e.log, err = replica.Open(replica.Config{
		Name: n.Name, Class: class, Output: e, Logger: e.logger,
		Random:             rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		MaxReferencedBytes: options.MaxBytes,
		MaxInflightBytes:   config.MaxInflightBytes,
		AcceptDataLoss:     config.AcceptDataLoss,
		DisableRejoinCheck: failpoint.IsSet("disable/rejoin-gate"),
		DisableFairness:    failpoint.IsSet("disable/fair-scheduling"),
	}, fileSystem, options)
	if err != nil {
		e.stop()
		return nil, err
	}
	return e, nil
}

// run serves until ctx ends and the leaderships are handed over.
func (e *engine) run(ctx context.Context) {
	e.metrics = newMetrics(e)
	e.roundTimer = time.AfterFunc(time.Hour, func() {
		e.mutex.Lock()
		e.wakeTime = time.Time{}
		e.unlock()
	})
	defer e.roundTimer.Stop()
	e.applyTopology()
	e.handleStream(wire.StreamPeer, e.servePeer)
	e.handleStream(wire.StreamRequests, e.serveRequests)
	e.handleStream(wire.StreamReads, e.serveReads)
	e.handleStream(wire.StreamRelay, e.serveRelay)
	e.goroutines.Go(e.runFlusher)
	e.goroutines.Go(e.runCacheGrowth)
	e.goroutines.Go(e.runMaintenance)
	e.goroutines.Go(e.runTicker)

	<-ctx.Done()
	e.handOverLeaderships()
	e.mutex.Lock()
	e.stop()
	e.synced.Broadcast()
	e.mutex.Unlock()
	e.goroutines.Wait()
}

// handleStream serves each connection in a goroutine that the engine interrupts and awaits when it stops.
func (e *engine) handleStream(stream wire.Stream, serve func(net.Conn) error) {
	rpc.HandleStream(e.node.Mux, wire.FormatStreamName(e.class, stream), func(connection net.Conn) {
		e.mutex.Lock()
		isRunning, lifetime := e.ctx.Err() == nil, e.connectionContext
		if isRunning {
			e.goroutines.Add(1)
			defer e.goroutines.Done()
		}
		e.mutex.Unlock()
		if isRunning {
			defer context.AfterFunc(lifetime, func() { _ = connection.Close() })()
			// net/http recovers a panic of this goroutine, which would leave mutex locked and a replica inconsistent. In another
			// goroutine, a panic ends the process.
			causes := make(chan error)
			go func() { causes <- serve(connection) }()
			e.logger.Debug("connection ended", "stream", stream, "cause", <-causes)
		}
	})
}

// unlock releases mutex and wakes the goroutines that have new work. Waking them only now lets
// each one write all that a batch of events produced with one system call.
func (e *engine) unlock() { e.unlockAfterEntries("") }

// unlockAfterEntries is unlock for a caller that has handled entries from the peer senderName.
func (e *engine) unlockAfterEntries(senderName string) {
	e.advanceRoundsLocked(senderName)
	var storage [8]signal
	signals := append(storage[:0], e.unlockSignals...)
	e.unlockSignals = e.unlockSignals[:0]
	e.mutex.Unlock()
	for _, s := range signals {
		s.notify()
	}
}

func (e *engine) needsSyncLocked() bool { return e.log.GetOpenBatchBytes() > 0 && !e.isFlushRequested }

func (e *engine) advanceRoundsLocked(senderName string) {
	now, hasWork := time.Now(), e.needsSyncLocked() || len(e.roundSignals) > 0 || e.deferred.sizeBytes > 0
	actions := e.rounds.planActions(now, roundInput{hasWork: hasWork, outgoingBytes: e.outgoingBytes, senderName: senderName})
	if actions.shouldSend {
		e.deferred.flush(e.replicas.HandleRequests)
		e.unlockSignals, e.roundSignals, e.outgoingBytes = append(e.unlockSignals, e.roundSignals...), e.roundSignals[:0], 0
	}
	if actions.shouldSync && e.needsSyncLocked() {
		e.unlockSignals, e.isFlushRequested = append(e.unlockSignals, e.flushSignal), true
	}
	if !actions.wakeTime.Equal(e.wakeTime) {
		if e.wakeTime = actions.wakeTime; e.wakeTime.IsZero() {
			e.roundTimer.Stop()
		} else {
			e.roundTimer.Reset(e.wakeTime.Sub(now))
		}
	}
}

func (e *engine) runTicker() {
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	nameTicker := time.NewTicker(nameCheckInterval)
	defer nameTicker.Stop()
	for topologyChanged := e.applyTopology(); ; {
		select {
		case <-ticker.C:
			e.mutex.Lock()
			e.updateYieldingLocked()
			e.updateSpaceLocked()
			e.replicas.Tick()
			e.resetDeadLinksLocked()
			e.unlock()
		case <-nameTicker.C:
			e.disconnectIfReplaced()
		case <-topologyChanged:
			topologyChanged = e.applyTopology()
		case <-e.ctx.Done():
			return
		}
	}
}

// disconnectIfReplaced closes the accepted connections while the node's name is registered for another process. Their peers and
// clients then dial that one. Otherwise this process would keep its leaderships, and no new connection could reach it.
func (e *engine) disconnectIfReplaced() {
	if url, isKnown := e.topology.GetNodeURL(e.node.Name); !isKnown || url == e.node.URL {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closeConnections()
	e.connectionContext, e.closeConnections = context.WithCancel(e.ctx)
}

// applyTopology returns the channel that announces the next change.
func (e *engine) applyTopology() <-chan struct{} {
	changed := e.topology.WatchChanges()
	partitions := e.topology.ListPartitions()
	e.mutex.Lock()
	defer e.unlock()
	for _, partition := range partitions {
		e.replicas.SetPartition(partition)
	}
	e.replicas.RemovePartitions(e.topology.GetRemoval)
	if e.topology.GetClusterVersion() >= release.ClusterVersion3 {
		e.replicas.SetExclusionDelay(replica.ExclusionDelayTicks)
	}
	return changed
}

func (e *engine) updateSpaceLocked() {
	e.nodeBytes = e.log.GetUsage().LogFileBytes + e.replicas.GetReferencedBytes()
	e.isWALFull.Store(e.replicas.IsWALFull())
	if e.claims != nil {
		e.replicas.SetClaimsWALFull(e.claims.isWALFull.Load())
	}
}

// checkHealth returns the reason why the engine cannot store or replicate appends, or nil.
func (e *engine) checkHealth() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.writeError != nil {
		return e.writeError
	}
	if age := e.getFlushAgeLocked(); age > syncTimeout {
		return fmt.Errorf("a write has not been synced for %s", age.Round(time.Second))
	}
	return e.replicas.CheckHealth()
}

func (e *engine) getFlushAgeLocked() time.Duration {
	if e.flushStartTime.IsZero() {
		return 0
	}
	return time.Since(e.flushStartTime)
}

func (e *engine) updateYieldingLocked() {
	if e.getFlushAgeLocked() > stallThreshold {
		e.lastStallTime = time.Now()
	}
	e.replicas.SetYielding(e.isShuttingDown || time.Since(e.lastStallTime) < stallPenalty)
}

func (e *engine) handOverLeaderships() {
	for start := time.Now(); time.Since(start) < e.config.HandoverTimeout; {
		e.mutex.Lock()
		e.isShuttingDown = true
		e.deferred.flush(e.replicas.HandleRequests)
		e.updateYieldingLocked()
		statistics := e.replicas.GetStatistics()
		e.unlock()
		// Sleeping before the check also lets the last replies and votes reach the network.
		time.Sleep(handoverPollInterval)
		if statistics.TransferableCount == 0 && statistics.InflightBytes == 0 {
			return
		}
	}
}
