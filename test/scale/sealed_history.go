package main

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tools/directload"
)

// sealedHistory runs the controller's plan once a day on entries in memory. The revision of an entry is its day, from 1.
type sealedHistory struct {
	objects *objstore.Store
	loader  *directload.Loader
	// originals maps the first time of each hour's file to its object.
	originals           map[int64]string
	unsealed, manifests map[string]packmeta.Entry
	// pending has the contents of the manifests that are not uploaded yet, because a later one may absorb them.
	pending                 map[string][]byte
	storedSize, writtenSize int64
}

func newSealedHistory(objects *objstore.Store, loader *directload.Loader) *sealedHistory {
	return &sealedHistory{
		objects: objects, loader: loader, originals: map[int64]string{},
		unsealed: map[string]packmeta.Entry{}, manifests: map[string]packmeta.Entry{}, pending: map[string][]byte{},
	}
}

func (h *sealedHistory) getOriginal(pack *packmeta.Pack) string {
	return h.originals[pack.Segments[0].MinTime]
}

// addHour adds packs, which are links to original.
func (h *sealedHistory) addHour(ctx context.Context, hour int, original string, packs []*packmeta.Pack) error {
	day := int64(hour/24 + 1)
	for _, pack := range packs {
		h.originals[pack.Segments[0].MinTime] = original
		pack.Segments[0].OldestRevision, pack.Segments[0].NewestRevision = day, day
		h.unsealed[pack.Object] = packmeta.Entry{Pack: pack, Revision: day}
	}
	if hour%24 < 23 {
		return nil
	}
	limits := sealing.DefaultLimits()
	for _, batch := range sealing.PlanBatches(maps.Values(h.unsealed), maps.Values(h.manifests), day-1, day-2, limits) {
		if err := h.sealBatch(batch); err != nil {
			return err
		}
	}
	return h.uploadPending(ctx, limits.PackCount)
}

func (h *sealedHistory) sealBatch(batch *sealing.Batch) error {
	entries := batch.Entries
	for _, entry := range entries {
		delete(h.unsealed, entry.Object)
	}
	for _, input := range batch.Manifests {
		sealed, err := manifest.Decode(input, h.pending[input.Object])
		if err != nil {
			return err
		}
		entries = append(entries, sealed...)
		delete(h.manifests, input.Object)
		delete(h.pending, input.Object)
	}
	output, data, err := manifest.Encode(h.loader.NewObjectName(), entries)
	if err == nil {
		h.manifests[output.Object], h.pending[output.Object], h.writtenSize = output, data, h.writtenSize+output.Size
	}
	return err
}

// uploadPending uploads the manifests of at least minPackCount packs.
func (h *sealedHistory) uploadPending(ctx context.Context, minPackCount int) error {
	var group errgroup.Group
	group.SetLimit(uploadConcurrency)
	for object, data := range h.pending {
		if pack := h.manifests[object].Pack; pack.Manifest.PackCount >= minPackCount {
			delete(h.pending, object)
			h.storedSize += pack.Size
			group.Go(func() (err error) {
				pack.Locations, err = h.objects.Put(ctx, object, data)
				return err
			})
		}
	}
	return group.Wait()
}

// finish returns the packs that the metastore would have.
func (h *sealedHistory) finish(ctx context.Context) (manifests, unsealed []*packmeta.Pack, err error) {
	listPacks := func(entries map[string]packmeta.Entry) (packs []*packmeta.Pack) {
		for _, object := range slices.Sorted(maps.Keys(entries)) {
			packs = append(packs, entries[object].Pack)
		}
		return packs
	}
	return listPacks(h.manifests), listPacks(h.unsealed), h.uploadPending(ctx, 0)
}
