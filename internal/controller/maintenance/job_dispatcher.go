package maintenance

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// copyBytesPerSecond is the highest rate of one copy. A short transfer at the link's rate would delay the uploads of writers.
	copyBytesPerSecond = 25 << 20
	// suspensionDuration is how long a compactor that could not run a job gets no other.
	suspensionDuration = 15 * time.Second
	// viewPollInterval is how soon a waiting job notices a new compactor.
	viewPollInterval = time.Second
	// controllerName stands for this node among the compactors' names, none of which is empty.
	controllerName = ""
)

// maxJobsPerNode has separate limits by kind, so that a scrub delays no repair, and neither delays a listing.
var maxJobsPerNode = map[objstore.JobKind]int{objstore.JobCopy: 8, objstore.JobVerify: 8, objstore.JobList: 32, objstore.JobListDeleted: 32}

// Compactors runs storage jobs. [compactorclient.Client] implements it.
type Compactors interface {
	RunStorageJob(ctx context.Context, url string, job *objstore.Job) (*objstore.JobResult, error)
}

// JobDispatcher runs the jobs of repairs, scrubs and listings on compactors, and paces the copies. It is safe for concurrent use.
//
// Invariant: a job fails only for a reason in the object store. A compactor that is down, cut off or misconfigured is replaced by
// another. While there is none, as during an upgrade from a release without these jobs, the controller runs the job.
type JobDispatcher struct {
	JobDispatcherConfig
	// copyRate is the rate of one copy in bytes per second, and copySlotCount the number of copies from or to one location.
	copyRate      float64
	copySlotCount int

	mutex sync.Mutex // guards the fields below
	// runningCounts counts the jobs by node and kind, and copyCounts the copies by location.
	runningCounts map[nodeJobKind]int
	copyCounts    map[string]int
	// suspensionEnds is keyed by lease, so a restart ends a suspension.
	suspensionEnds map[clusterview.LeaseID]time.Time
	// jobEnded is closed and replaced when a job ends.
	jobEnded chan struct{}
}

// JobDispatcherConfig holds the dependencies and the limit of a [JobDispatcher].
type JobDispatcherConfig struct {
	Objects    *objstore.Store
	Views      clusterview.ViewSource
	Compactors Compactors
	// RepairBytesPerSecond bounds the bytes that copies read from and write to one location. Zero is no limit.
	RepairBytesPerSecond int64
	// JobCounts has the role that ran the job as its label.
	JobCounts *prometheus.CounterVec
	Logger    *slog.Logger
}

type nodeJobKind struct {
	node string
	kind objstore.JobKind
}

// NewJobDispatcher returns the dispatcher of one term.
func NewJobDispatcher(config JobDispatcherConfig) *JobDispatcher {
	d := &JobDispatcher{
		JobDispatcherConfig: config, copySlotCount: repairConcurrency, jobEnded: make(chan struct{}),
		runningCounts: map[nodeJobKind]int{}, copyCounts: map[string]int{}, suspensionEnds: map[clusterview.LeaseID]time.Time{},
	}
	if rate := config.RepairBytesPerSecond; rate > 0 {
		d.copySlotCount = int((rate + copyBytesPerSecond - 1) / copyBytesPerSecond)
		d.copyRate = float64(rate) / float64(d.copySlotCount)
	}
	return d
}

// RunJob implements [objstore.JobRunner].
func (d *JobDispatcher) RunJob(ctx context.Context, job *objstore.Job) (*objstore.JobResult, error) {
	job.BytesPerSecond = d.copyRate
	var failedNodes []string
	for {
		node, err := d.acquireNode(ctx, job, failedNodes)
		if err != nil {
			return nil, err
		}
		result, err := d.runOnNode(ctx, node, job)
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		if err := d.Objects.CheckReachable(ctx, job.ListLocations()...); err != nil {
			return nil, err
		}
		d.Logger.Warn("a compactor could not run a storage job", "compactor", node.Name, "error", err)
		d.suspendNode(node)
		failedNodes = append(failedNodes, node.Name)
	}
}

// runOnNode releases what acquireNode has reserved.
func (d *JobDispatcher) runOnNode(ctx context.Context, node clusterview.Node, job *objstore.Job) (*objstore.JobResult, error) {
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.addJobLocked(node.Name, job, -1)
		close(d.jobEnded)
		d.jobEnded = make(chan struct{})
	}()
	if node.Name == controllerName {
		d.JobCounts.WithLabelValues("controller").Inc()
		return d.Objects.RunJob(ctx, job), nil
	}
	d.JobCounts.WithLabelValues(compactorclient.Role).Inc()
	return d.Compactors.RunStorageJob(ctx, node.URL, job)
}

// acquireNode waits until a node that is not in excluded, and the locations of job, have room for it.
func (d *JobDispatcher) acquireNode(ctx context.Context, job *objstore.Job, excluded []string) (clusterview.Node, error) {
	for {
		d.mutex.Lock()
		node, isFound := d.selectNodeLocked(job, excluded)
		if isFound {
			d.addJobLocked(node.Name, job, 1)
		}
		jobEnded := d.jobEnded
		d.mutex.Unlock()
		if isFound {
			return node, nil
		}
		select {
		case <-ctx.Done():
			return node, ctx.Err()
		case <-jobEnded:
		case <-time.After(viewPollInterval):
		}
	}
}

// selectNodeLocked returns one of the eligible nodes with the fewest jobs of the kind of job.
func (d *JobDispatcher) selectNodeLocked(job *objstore.Job, excluded []string) (node clusterview.Node, isFound bool) {
	if job.Kind == objstore.JobCopy && max(d.copyCounts[job.Location], d.copyCounts[job.Target]) >= d.copySlotCount {
		return node, false
	}
	nodes := slices.DeleteFunc(compactorclient.ListAvailableNodes(d.Views.GetView()), func(n clusterview.Node) bool {
		return n.MaxClusterVersion < release.ClusterVersion3 || time.Now().Before(d.suspensionEnds[n.Lease]) || slices.Contains(excluded, n.Name)
	})
	if len(nodes) == 0 {
		nodes = []clusterview.Node{{Name: controllerName}}
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	countJobs := func(n clusterview.Node) int { return d.runningCounts[nodeJobKind{n.Name, job.Kind}] }
	node = slices.MinFunc(nodes, func(a, b clusterview.Node) int { return countJobs(a) - countJobs(b) })
	return node, countJobs(node) < maxJobsPerNode[job.Kind]
}

func (d *JobDispatcher) addJobLocked(node string, job *objstore.Job, difference int) {
	key := nodeJobKind{node, job.Kind}
	if d.runningCounts[key] += difference; d.runningCounts[key] == 0 {
		delete(d.runningCounts, key)
	}
	if job.Kind == objstore.JobCopy {
		d.copyCounts[job.Location] += difference
		d.copyCounts[job.Target] += difference
	}
}

func (d *JobDispatcher) suspendNode(node clusterview.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.suspensionEnds, func(_ clusterview.LeaseID, end time.Time) bool { return time.Now().After(end) })
	d.suspensionEnds[node.Lease] = time.Now().Add(suspensionDuration)
}
