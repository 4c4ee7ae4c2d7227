package dedup

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/queue"
)

// unloadDelay keeps a shard loaded while its new replica reads the log, and through a short loss of this node's lease.
const unloadDelay = 5 * time.Minute

type server struct {
	node      *node.Node
	queue     queue.Client
	views     metastore.ViewSource
	group     sync.WaitGroup
	startTime time.Time
	lossCount prometheus.Counter

	mutex  sync.Mutex
	shards map[int]*loadedShard
}

type loadedShard struct {
	*shard
	cancel  context.CancelFunc
	lastUse time.Time
}

// Run serves claims until ctx ends. It keeps its own shards loaded, and loads any other on demand.
func Run(ctx context.Context, n *node.Node, views metastore.ViewSource, client queue.Client) error {
	s := &server{node: n, queue: client, views: views, startTime: time.Now(), shards: map[int]*loadedShard{}}
	s.lossCount = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "zorvane_deduplicator_claim_losses_total", Help: "Times that a claim log lacked claims that this node had applied.",
	})
	n.Metrics.MustRegister(s.lossCount, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zorvane_deduplicator_claims", Help: "Claims in this node's index.",
	}, s.countClaims))
	claimProcedure.Handle(n.Mux, func(callContext context.Context, request *claimRequest) (*claimResponse, error) {
		claims, err := decodeClaims(nil, request.Claims)
		if err != nil {
			return nil, err
		}
		target := s.loadShard(ctx, request.Shard)
		if target == nil {
			return nil, apierror.New(apierror.Unavailable, "stopping", "deduplicator %s is stopping", n.Name)
		}
		winners, err := target.claim(callContext, claims)
		return &claimResponse{Winners: encodeClaims(winners)}, err
	})
	for {
		view := views.GetView()
		for number := range countShards(view) {
			if slices.ContainsFunc(selectReplicas(view, number), func(replica metastore.Node) bool { return replica.Name == n.Name }) {
				s.loadShard(ctx, number)
			}
		}
		s.unloadIdleShards()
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

// loadShard returns nil after ctx has ended.
func (s *server) loadShard(ctx context.Context, number int) *shard {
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

func (s *server) unloadIdleShards() {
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
func (s *server) getTableDirectory() string { return filepath.Join(s.node.DataDirectory, "claims") }

func (s *server) countClaims() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, loaded := range s.shards {
		count += loaded.index.countClaims()
	}
	return float64(count)
}
