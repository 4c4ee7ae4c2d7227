// Package indexer runs a compactor's jobs for token indexes. It uploads parts under unique names. The controller then stores the header
// that names them, so a job can be killed or repeated at any step, and leaves at most unreferenced parts.
package indexer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// AcquireCoreFunc waits for the tenant's turn on one of the cores that the compactor's merges use too.
type AcquireCoreFunc func(ctx context.Context, tenantID string, weight float64) (release func(), err error)

// Indexer runs jobs. It is safe for concurrent use.
type Indexer struct {
	objects     *objstore.Store
	acquireCore AcquireCoreFunc
	logger      *slog.Logger
	// jobSlots bounds the memory, also while a deposed controller's jobs still run.
	jobSlots *semaphore.Weighted
}

// New returns an indexer of the files in objects.
func New(objects *objstore.Store, acquireCore AcquireCoreFunc, logger *slog.Logger) *Indexer {
	return &Indexer{objects: objects, acquireCore: acquireCore, logger: logger, jobSlots: semaphore.NewWeighted(compactorclient.IndexJobCount)}
}

// Serve registers the indexer's procedures on mux.
func (x *Indexer) Serve(mux *http.ServeMux) {
	compactorclient.BuildIndexProcedure.Handle(mux, x.BuildIndex)
	compactorclient.MergeIndexProcedure.Handle(mux, x.MergeIndexPart)
}

// BuildIndex serves [compactorclient.BuildIndexProcedure].
func (x *Indexer) BuildIndex(ctx context.Context, build *compactorclient.IndexBuild) (header *tokenindex.Header, err error) {
	if err := x.jobSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.jobSlots.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	builder := new(tokenindex.Builder)
	// The core is released after each file, so that a merge waits for seconds at most.
	runOnCore := func(run func() error) error {
		release, err := x.acquireCore(ctx, build.Stream.Tenant.ID, build.Weight)
		if err != nil {
			return err
		}
		defer release()
		return run()
	}
	readers := make([]fileReader, len(build.Files))
	for index := range readers {
		readers[index] = fileReader{objects: x.objects, file: &build.Files[index]}
	}
	for ; len(readers) > 0 && !builder.IsFull(); readers = readers[1:] {
		if err := runOnCore(func() error { return x.addFile(ctx, builder, readers) }); err != nil {
			return nil, fmt.Errorf("index object %s: %w", readers[0].file.Object, err)
		}
		readers[0] = fileReader{}
	}
	err = runOnCore(func() (err error) {
		header, err = builder.Finish(ctx, func() string { return tokenindex.NewPartName(build.Stream.Tenant, build.Stream.Table) },
			func(part *tokenindex.Part, data []byte) error { return x.uploadPart(ctx, part, data) })
		return err
	})
	return header, err
}

// addFile adds the file of the first of readers, as unread if no copy of it is intact. It fails if the object store is unavailable.
func (x *Indexer) addFile(ctx context.Context, builder *tokenindex.Builder, readers []fileReader) error {
	file := readers[0].file
	key := tokenindex.NewFileKey(file.Object, file.Offset)
	err := addCopy(ctx, builder, key, readers)
	for index := 0; index < len(file.Locations) && isUnreadable(err); index++ {
		err = addCopy(ctx, builder, key, []fileReader{{objects: x.objects, file: file, location: file.Locations[index]}})
	}
	if !isUnreadable(err) {
		return err
	}
	x.logger.Warn("file cannot be indexed; lookups will probe it", "object", file.Object, "offset", file.Offset, "error", err)
	builder.AddUnreadFile(key)
	return nil
}

func isUnreadable(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || tokenindex.IsLost(err)
}

// addCopy adds the copy that the first of readers reads, and starts the reads of the others.
func addCopy(ctx context.Context, builder *tokenindex.Builder, key tokenindex.FileKey, readers []fileReader) (err error) {
	defer func() {
		if value := recover(); value != nil { // One tenant's data must not crash a compactor that works for all.
			err = fmt.Errorf("%w: panic: %v\n%s", segment.ErrCorrupt, value, debug.Stack())
		}
	}()
	readAhead(ctx, readers)
	if err := readers[0].readFooter(ctx); err != nil {
		return err
	}
	return builder.AddFile(key, readers[0].footer, func(index int) ([]byte, error) {
		readAhead(ctx, readers)
		return readers[0].takeRowGroup(index)
	})
}

// MergeIndexPart serves [compactorclient.MergeIndexProcedure].
func (x *Indexer) MergeIndexPart(ctx context.Context, merge *compactorclient.IndexMerge) (*compactorclient.IndexMergeResult, error) {
	if err := x.jobSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.jobSlots.Release(1)
	release, err := x.acquireCore(ctx, merge.Stream.Tenant.ID, merge.Weight)
	if err != nil {
		return nil, err
	}
	defer release()
	output := tokenindex.NewPart(tokenindex.NewPartName(merge.Stream.Tenant, merge.Stream.Table), merge.PartIndex, merge.PartCount)
	part, data, err := tokenindex.MergePart(ctx, tokenindex.NewStoreReader(x.objects), merge.Inputs, output)
	if inputErr, isOfInput := errors.AsType[*tokenindex.InputError](err); isOfInput && tokenindex.IsLost(err) {
		x.logger.Warn("token index has no intact copy", "stream", merge.Stream, "error", err)
		return &compactorclient.IndexMergeResult{LostInput: &inputErr.Index}, nil
	} else if err == nil {
		err = x.uploadPart(ctx, &part, data)
	}
	return &compactorclient.IndexMergeResult{Part: part}, err
}

func (x *Indexer) uploadPart(ctx context.Context, part *tokenindex.Part, data []byte) (err error) {
	if len(data) > 0 {
		if part.Locations, err = x.objects.Put(ctx, part.Name, data); err != nil {
			return fmt.Errorf("upload %s: %w", part.Name, err)
		}
	}
	return failpoint.Hit("compactor/after-index-upload")
}
