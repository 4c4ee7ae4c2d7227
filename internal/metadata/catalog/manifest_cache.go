package catalog

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	// sectionReadConcurrency is the number of reads that one listing has in flight. A month of the largest tenant has 283 sections.
	sectionReadConcurrency = 64
	// sectionReadTimeout is shorter than the client's timeout, so that a frozen bucket is reported as such.
	sectionReadTimeout = catalogclient.StrictTimeout
)

var errNoStore = errors.New("this replica has no object store")

// ManifestCache reads the sections of manifests on demand, and keeps them within a size that tenants share by weight.
type ManifestCache struct {
	store    manifest.Store
	sections *cache.Cache[sectionKey, []sealedChunk]
	// reads lets concurrent listings share a read. A read outlives them, so a listing that timed out finds it cached when it is retried.
	reads                   singleflight.Group
	readCount, failureCount atomic.Int64
	// background decodes the sections that the controller needs.
	background loadJob
}

type sectionKey struct {
	object string
	item   int
}

// loadJob is the share of the tenant for which sections are loaded.
type loadJob struct {
	flow objstore.Flow
	cpu  *fairqueue.Job
}

// NewManifestCache returns a cache of capacity bytes.
func NewManifestCache(store manifest.Store, capacity int64) *ManifestCache {
	return &ManifestCache{
		store: store, sections: cache.New[sectionKey, []sealedChunk](capacity),
		background: loadJob{flow: objstore.Flow{Name: objstore.MaintenanceFlow.Name, Weight: 1}, cpu: fairqueue.NewScheduler(1).NewJob("", 1)},
	}
}

func (c *ManifestCache) registerMetrics(metrics promauto.Factory) {
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_catalog_manifest_cache_bytes", Help: "Size of the cached sections of manifests."},
		func() float64 { return float64(c.sections.Size()) })
	for result, count := range map[string]*atomic.Int64{"succeeded": &c.readCount, "failed": &c.failureCount} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "zorvane_catalog_manifest_reads_total", Help: "Reads of a section of a manifest by result.", ConstLabels: prometheus.Labels{"result": result},
		}, func() float64 { return float64(count.Load()) })
	}
}

func (c *ManifestCache) getCached(section sectionRef) ([]sealedChunk, bool) {
	return c.sections.Get(section.manifest.Segments[section.item].Tenant, sectionKey{section.manifest.Object, section.item})
}

// loadChunks returns a new slice of the chunks of all sections.
func (c *ManifestCache) loadChunks(ctx context.Context, sections []sectionRef, job loadJob) ([]sealedChunk, error) {
	chunks := make([][]sealedChunk, len(sections))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sectionReadConcurrency)
	for index, section := range sections {
		var isCached bool
		if chunks[index], isCached = c.getCached(section); isCached {
			continue
		}
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			select {
			case result := <-c.reads.DoChan(section.manifest.Object+strconv.Itoa(section.item), func() (any, error) {
				return c.readSection(context.WithoutCancel(ctx), section, job)
			}):
				chunks[index], _ = result.Val.([]sealedChunk)
				return result.Err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(chunks...), nil
}

func (c *ManifestCache) readSection(ctx context.Context, section sectionRef, job loadJob) (chunks []sealedChunk, err error) {
	if c.store == nil {
		return nil, errNoStore
	}
	if chunks, isCached := c.getCached(section); isCached { // Another listing has read it meanwhile.
		return chunks, nil
	}
	defer func() {
		if err != nil {
			c.failureCount.Add(1)
		} else {
			c.readCount.Add(1)
		}
	}()
	readContext, cancel := context.WithTimeout(ctx, sectionReadTimeout)
	defer cancel()
	data, err := manifest.ReadSection(readContext, c.store, job.flow, section.manifest, section.item)
	if err != nil {
		return nil, err
	}
	slot, err := job.cpu.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	packs, err := manifest.DecodeSection(section.manifest, section.item, data)
	if err != nil {
		return nil, err
	}
	chunks = encodeSealedChunks(packs)
	size := cap(chunks)*int(unsafe.Sizeof(sealedChunk{})) + len(section.manifest.Object) //nolint:gosec // It is only a size.
	for _, chunk := range chunks {
		size += cap(chunk.frame)
	}
	c.sections.Put(section.manifest.Segments[section.item].Tenant, job.flow.Weight, sectionKey{section.manifest.Object, section.item}, chunks, int64(size))
	return chunks, nil
}

// loadSections returns the chunks of the last result of selectSections. It calls that again if a read fails and a manifest has been
// replaced meanwhile, since that may have been collected.
func (r *Replica) loadSections(ctx context.Context, job loadJob, selectSections func() []sectionRef) ([]sealedChunk, error) {
	for sections := selectSections(); len(sections) > 0; {
		chunks, err := r.Manifests.loadChunks(ctx, sections, job)
		if err == nil || ctx.Err() != nil {
			return chunks, err
		}
		syncContext, cancel := context.WithTimeout(ctx, staleTimeout)
		_ = r.Sync(syncContext) // Without a quorum, the read's error stands.
		cancel()
		previous := sections
		if sections = selectSections(); slices.Equal(sections, previous) {
			return nil, apierror.New(apierror.Unavailable, catalogclient.CodeManifestUnreadable, "the files of the time range cannot be listed: %v", err)
		}
	}
	return nil, nil
}

// ListFinalFiles returns the files of stream that have rows and are in the final tier or sealed, at the current snapshot.
func (r *Replica) ListFinalFiles(ctx context.Context, stream packmeta.Stream) (files []catalogclient.File, err error) {
	var selected selection
	sealed, err := r.loadSections(ctx, r.Manifests.background, func() []sectionRef {
		selected = r.selectFiles(&catalogclient.ListRequest{Tenant: stream.Tenant, Table: stream.Table, Start: catalogclient.MinTime, End: catalogclient.MaxTime})
		return selected.sections
	})
	if err != nil {
		return nil, err
	}
	files = make([]catalogclient.File, 0, selected.header.TotalFileCount)
	for _, chunk := range sealed {
		files = chunk.appendFiles(files, catalogclient.MinTime, catalogclient.MaxTime, false)
	}
	for chunk := range selected.chunks {
		for index := range chunk.files {
			if ref := &chunk.files[index]; ref.pack.Tier == packmeta.TierFinal {
				files = append(files, ref.toFile())
			}
		}
	}
	return files, nil
}
