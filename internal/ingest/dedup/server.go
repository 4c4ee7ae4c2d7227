// Package dedup is the deduplicator, which decides which copy of a request is stored.
//
// Claims are sharded by request ID. Each shard is a log in the queue, and the
// winner of a request is its oldest unexpired claim in that log. A deduplicator
// is only an index over the log, so any number of them can serve a shard.
// The controller expires claims by trimming the log.
package dedup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

// unloadDelay keeps a shard loaded while its new replica reads the log, and through a short loss of this node's lease.
const unloadDelay = 5 * time.Minute

// Server serves claims.
type Server struct {
	node      *node.Node
	queue     queue.Client
	views     clusterview.ViewSource
	group     sync.WaitGroup
	startTime time.Time
	lossCount prometheus.Counter

	mutex  sync.Mutex
	shards map[int]*loadedShard
	// hasLoaded is set by the first successful CheckLoaded.
	hasLoaded bool
}

type loadedShard struct {
	*shard
	cancel  context.CancelFunc
	lastUse time.Time
}

// NewServer returns the server of the deduplicator n.
func NewServer(n *node.Node, views clusterview.ViewSource, client queue.Client) *Server {
	return &Server{node: n, queue: client, views: views, startTime: time.Now(), shards: map[int]*loadedShard{}}
}

// Run serves claims until ctx ends. It keeps its own shards loaded, and loads any other on demand.
func (s *Server) Run(ctx context.Context) error {
	s.lossCount = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "zorvane_deduplicator_claim_losses_total", Help: "Times that a claim log lacked claims that this node had applied.",
	})
	s.node.Metrics.MustRegister(s.lossCount, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zorvane_deduplicator_claims", Help: "Claims in this node's index.",
	}, s.countClaims))
	s.handleProcedure(ctx, dedupclient.ClaimProcedure, (*shard).claim)
	s.handleProcedure(ctx, dedupclient.LookupProcedure, (*shard).lookUpClaims)
	s.handleCharges(ctx)
	for {
		view := s.views.GetView()
		for _, number := range s.listOwnShards(view) {
			s.loadShard(ctx, number)
		}
		s.unloadIdleShards()
		s.checkFences()
		select {
		case <-view.Changed():
		case <-time.After(unloadDelay / 4):
		case <-ctx.Done():
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.group.Wait()
			return nil
		}
	}
}

func (s *Server) handleProcedure(
	ctx context.Context, procedure rpc.Procedure[dedupclient.ClaimRequest, dedupclient.ClaimResponse],
	findWinners func(*shard, context.Context, []dedupclient.Claim) ([]dedupclient.Claim, metastore.ClaimLogPrefix, error),
) {
	procedure.Handle(s.node.Mux, func(callContext context.Context, request *dedupclient.ClaimRequest) (*dedupclient.ClaimResponse, error) {
		target, claims, err := s.prepareCall(ctx, request.Shard, request.Claims)
		if err != nil {
			return nil, err
		}
		winners, prefix, err := findWinners(target, callContext, claims)
		return &dedupclient.ClaimResponse{Winners: dedupclient.EncodeClaims(winners), Prefix: prefix}, err
	})
}

func (s *Server) handleCharges(ctx context.Context) {
	dedupclient.ChargeProcedure.Handle(s.node.Mux, func(callContext context.Context, request *dedupclient.ChargeRequest) (*dedupclient.ChargeResponse, error) {
		target, charges, err := s.prepareCall(ctx, dedupclient.ChargeShard, request.Charges)
		if err != nil {
			return nil, err
		}
		totals, err := target.logCharges(callContext, charges)
		return &dedupclient.ChargeResponse{Totals: totals}, err
	})
}

// prepareCall loads a shard, and decodes the claim record of a call.
func (s *Server) prepareCall(ctx context.Context, number int, record []byte) (*shard, []dedupclient.Claim, error) {
	claims, err := dedupclient.DecodeClaims(nil, record)
	if err != nil {
		return nil, nil, err
	}
	target := s.loadShard(ctx, number)
	if target == nil {
		return nil, nil, apierror.New(apierror.Unavailable, "stopping", "deduplicator %s is stopping", s.node.Name)
	}
	return target, claims, nil
}

func (s *Server) listOwnShards(view *clusterview.View) (numbers []int) {
	for number := range dedupclient.CountShards(view) {
		if slices.ContainsFunc(dedupclient.SelectReplicas(view, number), func(replica clusterview.Node) bool { return replica.Name == s.node.Name }) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// CheckLoaded returns nil once the node has read the logs of the shards that it got at its start. Until then, writers would
// wait for it if the other replica of a shard stopped.
func (s *Server) CheckLoaded() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasLoaded {
		return nil
	}
	view := s.views.GetView()
	if self, _ := view.GetNode(s.node.Name); !self.IsLive || self.IsStopping {
		return errors.New("the node has not read its claim shards from the metastore")
	}
	for _, number := range s.listOwnShards(view) {
		if loaded := s.shards[number]; loaded == nil || !loaded.hasLoaded.Load() {
			return fmt.Errorf("the node has not loaded claim shard %d", number)
		}
	}
	s.hasLoaded = true
	return nil
}

// loadShard returns nil after ctx has ended.
func (s *Server) loadShard(ctx context.Context, number int) *shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	loaded := s.shards[number]
	if loaded == nil {
		shardContext, cancel := context.WithCancel(ctx)
		loaded = &loadedShard{shard: newShard(number, s.queue, s.views, filepath.Join(s.getTableDirectory(), strconv.Itoa(number)), s.node.Logger), cancel: cancel}
		loaded.onClaimsLost = s.lossCount.Inc
		s.shards[number] = loaded
		s.group.Go(func() { loaded.run(shardContext) })
	}
	loaded.lastUse = time.Now()
	return loaded.shard
}

func (s *Server) checkFences() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, loaded := range s.shards {
		loaded.checkFence()
	}
}

func (s *Server) unloadIdleShards() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number, loaded := range s.shards {
		if time.Since(loaded.lastUse) > unloadDelay {
			loaded.cancel()
			delete(s.shards, number)
		}
	}
	if time.Since(s.startTime) < unloadDelay {
		return // This node may not have been given its shards yet.
	}
	entries, _ := os.ReadDir(s.getTableDirectory())
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil && s.shards[number] == nil {
			_ = os.RemoveAll(filepath.Join(s.getTableDirectory(), entry.Name())) // The next call repeats it.
		}
	}
}

// getTableDirectory returns the directory that has a subdirectory of table files for each shard.
func (s *Server) getTableDirectory() string { return filepath.Join(s.node.DataDirectory, "claims") }

func (s *Server) countClaims() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, loaded := range s.shards {
		count += loaded.index.countClaims()
	}
	return float64(count)
}
