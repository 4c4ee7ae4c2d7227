// Package compactor executes compaction jobs. A compactor reads the job's input segments, merges them and uploads the
// outputs under its own lease. It changes no metadata: the controller commits the swap, so a compactor can be killed
// or paused at any step, and leaves at most an unreferenced object.
package compactor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/compactor/indexer"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// uploadConcurrency is the number of uploads in flight per job.
	uploadConcurrency = 16
	// transferringJobCount is the number of jobs that read or upload while others occupy every core. More would only hold memory.
	transferringJobCount = 2
	// minJobCount lets one job transfer while another merges.
	minJobCount = 2
	// commitAllowance is how long a job's upload lease is held after the reply, for the controller's swap.
	commitAllowance = 30 * time.Second
)

// Config holds a compactor's flags.
type Config struct {
	MemoryMiB int64 `name:"compaction-memory-mib" default:"2048" help:"Memory for the inputs and outputs of running jobs. A job that needs more runs alone."`
	// CompressPacks is off for the reasons given at the writer's flag of the same name (journal/ingest-speed.md).
	CompressPacks bool `help:"Compress the files of the minute tier with zstd. They become up to 40% smaller, and take more CPU to encode."`
}

// Executor runs jobs. It is safe for concurrent use.
type Executor struct {
	objects *objstore.Store
	leases  *metastore.UploadLeases
	logger  *slog.Logger
	metrics executorMetrics
	// jobSlots and memory admit jobs in order of arrival, which the controller has made fair.
	jobSlots   *rampingScheduler
	memory     *semaphore.Weighted
	memorySize int64
	// decodeMemory bounds the decoded rows of the running merges. It is separate from memory, which their jobs already hold.
	decodeMemory *semaphore.Weighted
	// fingerprintMemory bounds the request IDs of the running merges, and the fingerprints of the rows that they erase. A merge acquires it before decodeMemory.
	fingerprintMemory *semaphore.Weighted
	// mergeSlots shares the cores among the tenants of the running jobs.
	mergeSlots *rampingScheduler
	// evaluator has its own memory. deletionMemory is each tenant's part of memory for the jobs that evaluate its deletions.
	evaluator       *deletion.Evaluator
	deletionMemory  *fairqueue.TenantLimiter
	coreCount       int
	mergers         mergerStack
	blocks          blockPool
	compressesPacks bool
	outputMargin    int64
}

type executorMetrics struct {
	rows                     *prometheus.CounterVec
	failedMerges, erasedRows prometheus.Counter
	readBytes, writtenBytes  prometheus.Counter
}

// NewExecutor returns an executor that uploads to objects under leases.
func NewExecutor(config Config, objects *objstore.Store, leases *metastore.UploadLeases, logger *slog.Logger, registerer prometheus.Registerer) *Executor {
	factory := promauto.With(registerer)
	newOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "zorvane_compactor_" + name + "_total", Help: help}
	}
	memorySize, coreCount := max(config.MemoryMiB, 1)<<20, runtime.GOMAXPROCS(0)
	return &Executor{
		objects: objects, leases: leases, logger: logger, compressesPacks: config.CompressPacks, outputMargin: defaultOutputMargin,
		jobSlots: newRampingScheduler(minJobCount, coreCount+transferringJobCount), mergeSlots: newRampingScheduler(1, coreCount),
		memory: semaphore.NewWeighted(memorySize), decodeMemory: semaphore.NewWeighted(memorySize), memorySize: memorySize, coreCount: coreCount,
		fingerprintMemory: semaphore.NewWeighted(memorySize), blocks: blockPool{maxIdleCount: int(memorySize / 4 / arenaBlockSize)},
		evaluator: deletion.NewEvaluator(memorySize), deletionMemory: fairqueue.NewTenantLimiter((memorySize + 1) / 2),
		metrics: executorMetrics{
			rows:         factory.NewCounterVec(newOptions("rows", "Rows written, by output tier and by method: encoded or copied."), []string{"tier", "method"}),
			failedMerges: factory.NewCounter(newOptions("failed_merges", "Merges that failed on inputs with valid checksums.")),
			erasedRows:   factory.NewCounter(newOptions("erased_rows", "Rows that merges have dropped, because a deletion hides them.")),
			readBytes:    factory.NewCounter(newOptions("read_bytes", "Bytes read from the object store.")),
			writtenBytes: factory.NewCounter(newOptions("written_bytes", "Bytes of uploaded packs.")),
		},
	}
}

// RunJob reads, merges and uploads. The result's packs can be committed for commitAllowance.
func (e *Executor) RunJob(ctx context.Context, job *compactorclient.Job) (*compactorclient.Result, error) {
	merges, ranges := planReads(job)
	readSize := int64(0)
	for _, r := range ranges {
		readSize += r.size
	}
	// The outputs are about as large as the inputs. One merge needs them whole, so it is admitted at any size.
	reservation := min(readSize+job.InputSize(), e.memorySize)
	releaseJob, err := e.admitJob(ctx, job, reservation)
	if err != nil {
		return nil, err
	}
	defer releaseJob()
	if err := e.memory.Acquire(ctx, reservation); err != nil {
		return nil, err
	}
	defer e.memory.Release(reservation)
	memory := &arena{pool: &e.blocks}
	defer memory.release()

	if err := failpoint.Hit("compactor/before-read"); err != nil {
		return nil, err
	}
	if err := loadRanges(ctx, e.objects, memory, job.Packs, ranges); err != nil {
		return nil, fmt.Errorf("read inputs: %w", err)
	}
	e.metrics.readBytes.Add(float64(readSize))
	result := &compactorclient.Result{}
	for index, inputs := range merges {
		merges[index] = slices.DeleteFunc(inputs, func(input loadedInput) bool {
			if input.err != nil {
				result.Skipped = append(result.Skipped, compactorclient.SkippedInput{Object: job.Packs[input.Pack].Name, Item: input.Item, Reason: input.err.Error()})
			}
			return input.err != nil
		})
	}
	outputs, err := e.runMerges(ctx, memory, job, merges)
	if err != nil {
		return nil, err
	}
	result.ErasedRowCounts = e.countErasedRows(merges)
	if job.IsReclaim {
		ctx = objstore.MarkAsReclaim(ctx)
	}
	if result.Packs, err = e.uploadPacks(ctx, LayOutPacks(outputs)); errors.Is(err, objstore.ErrNoSpace) {
		return nil, apierror.New(apierror.Unavailable, compactorclient.CodeStoreFull, "upload outputs: %v", err)
	} else if err != nil {
		return nil, fmt.Errorf("upload outputs: %w", err)
	}
	return result, nil
}

// admitJob waits until job may reserve memoryBytes. A job that evaluates deletions can last for minutes, so it takes none of the job
// slots that all tenants need, and only its tenant's part of the memory. The controller bounds the number of such jobs.
func (e *Executor) admitJob(ctx context.Context, job *compactorclient.Job, memoryBytes int64) (release func(), err error) {
	owners := job.ListDeletingTenants()
	if len(owners) == 0 {
		return e.jobSlots.acquireSlot(ctx, "", 1)
	}
	return func() { e.deletionMemory.Release(owners[0].ID, memoryBytes) }, e.deletionMemory.Acquire(ctx, owners[0].ID, memoryBytes)
}

func (e *Executor) runMerges(ctx context.Context, memory *arena, job *compactorclient.Job, inputs [][]loadedInput) ([]Output, error) {
	// The largest merge starts first, since it decides when the job ends.
	order, sizes := make([]int, len(job.Merges)), make([]int64, len(job.Merges))
	for index := range order {
		order[index], sizes[index] = index, job.Merges[index].InputSize()
	}
	slices.SortFunc(order, func(a, b int) int { return int(sizes[b] - sizes[a]) })

	outputs := make([][]Output, len(job.Merges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(e.coreCount)
	for _, index := range order {
		group.Go(func() error {
			merge := &job.Merges[index]
			slot, closeSlot := e.mergeSlots.openSlot(merge.Stream.Tenant.ID, merge.Weight)
			defer closeSlot()
			err := slot.Yield(ctx)
			if err == nil {
				err = e.markErasedInputs(ctx, slot, job, merge, inputs[index])
			}
			if err == nil {
				outputs[index], err = e.mergeOrSplit(ctx, memory, merge, inputs[index])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(outputs...), nil
}

func (e *Executor) uploadPacks(ctx context.Context, uploads []*Upload) ([]*packmeta.Pack, error) {
	if len(uploads) == 0 {
		return nil, nil
	}
	lease, err := e.leases.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(commitAllowance, lease.Release)
	if err := failpoint.Hit("compactor/before-upload"); err != nil {
		return nil, err
	}
	packs := make([]*packmeta.Pack, len(uploads))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	for index, upload := range uploads {
		packs[index], upload.Object = upload.Pack, lease.NewObjectName()
		group.Go(func() (err error) {
			upload.Locations, err = e.objects.PutFrom(ctx, upload.Object, newPartsReader(upload.parts), upload.Size)
			e.metrics.writtenBytes.Add(float64(upload.Size))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return packs, failpoint.Hit("compactor/after-upload")
}

// Serve registers the executor's procedures on mux.
func (e *Executor) Serve(mux *http.ServeMux) {
	compactorclient.JobProcedure.Handle(mux, e.RunJob)
	compactorclient.ReplayProcedure.Handle(mux, e.ReplayRecord)
	compactorclient.ReplayBatchProcedure.Handle(mux, e.ReplayBatch)
	compactorclient.SearchProcedure.Handle(mux, e.SearchFiles)
	compactorclient.StorageJobProcedure.Handle(mux, e.objects.ServeJob)
	indexer.New(e.objects, e.mergeSlots.acquireSlot, e.logger).Serve(mux)
	compactorclient.PingProcedure.Handle(mux, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
}
