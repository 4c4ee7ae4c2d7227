package verify

import (
	"context"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// listedEntry is an entry, and the name of its manifest if it is sealed.
type listedEntry struct {
	packmeta.Entry
	manifest string
}

// listEntries returns the entries of one snapshot, sealed or not. It adds that snapshot and the unreadable manifests to report.
func (v *verifier) listEntries(ctx context.Context, report *Report) (entries []listedEntry, err error) {
	var mutex sync.Mutex // guards sealed
	sealed := map[string][]packmeta.Entry{}
	snapshot, failures, err := manifest.ReadSnapshot(ctx, v.replica, v.objects, func(object string) bool { return sealed[object] != nil },
		func(object string, entries []packmeta.Entry) {
			mutex.Lock()
			defer mutex.Unlock()
			sealed[object] = entries
		})
	if err != nil {
		return nil, err
	}
	report.Snapshot = snapshot.Snapshot
	for object, err := range failures {
		report.Problems = append(report.Problems, Problem{Kind: KindUnreadable, Object: object, Detail: "the files of a manifest were not checked: " + err.Error()})
	}
	for _, tier := range snapshot.ByTier {
		for object, entry := range tier {
			entries = append(entries, listedEntry{Entry: entry})
			for _, sealedEntry := range sealed[object] {
				entries = append(entries, listedEntry{Entry: sealedEntry, manifest: object})
			}
		}
	}
	return entries, nil
}

func (r *Report) countEntry(entry listedEntry) {
	if entry.Tier == packmeta.TierManifest {
		r.ManifestCount++
		return
	}
	if entry.Tier == packmeta.TierUsage {
		r.UsageObjectCount++
		return
	}
	if entry.Tier > packmeta.TierUsage {
		return
	}
	r.EntryCount++
	for _, s := range entry.LiveSegments {
		r.FileCount, r.RowCount, r.ByteCount = r.FileCount+1, r.RowCount+s.RowCount, r.ByteCount+s.Size
	}
}

// refreshEntry returns entry with its current locations, wherever it has moved.
func (v *verifier) refreshEntry(ctx context.Context, entry listedEntry) (current listedEntry, exists bool, err error) {
	if err := v.syncReplica(ctx); err != nil {
		return entry, false, err
	}
	if unsealed, exists := v.replica.GetEntry(entry.Object); exists {
		return listedEntry{Entry: unsealed}, true, nil
	}
	if _, isUnchanged := v.replica.GetEntry(entry.manifest); isUnchanged {
		return entry, true, nil
	}
	objects, err := v.loader.LoadObjects(ctx)
	if err != nil {
		return entry, false, err
	}
	found, exists := objects.GetEntry(entry.Object)
	if !exists {
		return entry, objects.CheckComplete() != nil, nil
	}
	pack := *entry.Pack
	pack.Locations, entry.Pack, entry.manifest = found.Locations, &pack, ""
	return entry, true, nil
}
