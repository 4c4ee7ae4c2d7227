package controller

import (
	"context"
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
)

const (
	// scrubRoundCount is the number of rounds over which one pass is spread.
	scrubRoundCount = 1000
	// scrubRecordName names the record of the last object that was scrubbed, so that a new term continues the pass.
	scrubRecordName = "scrub-cursor"
)

// scrubObjects checks the copies of the next objects in order of name, and replaces the corrupt ones. Without it, a flipped bit
// that no query reads would be found only after the other copy is lost. Writers' packs are skipped: compaction reads them soon.
func (t *term) scrubObjects(ctx context.Context) error {
	cursor, err := t.Store.GetRecord(ctx, scrubRecordName)
	if err != nil {
		return err
	}
	var names []string
	for entry := range t.Entries.Entries(metastore.TierWriter+1, metastore.TierFinal) {
		names = append(names, entry.Object)
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	first, _ := slices.BinarySearch(names, string(cursor.Value)+"\x00")
	var lastError error
	for index := range (len(names) + scrubRoundCount - 1) / scrubRoundCount {
		cursor.Value = []byte(names[(first+index)%len(names)])
		if err := t.scrubObject(ctx, string(cursor.Value)); err != nil {
			lastError = err
		}
	}
	_, err = t.Store.SwapRecord(ctx, cursor)
	return errors.Join(lastError, err)
}

func (t *term) scrubObject(ctx context.Context, name string) error {
	entry, exists := t.Entries.GetEntry(name)
	if !exists {
		return nil
	}
	corrupt, err := t.Objects.Scrub(ctx, objstore.Object{Name: name, Locations: entry.Locations}, entry.Size, listChecksums(entry))
	if len(corrupt) > 0 {
		t.metrics.corruptCopies.Add(float64(len(corrupt)))
		t.Logger.Error("an object has corrupt copies", "object", name, "locations", corrupt, "is_repaired", err == nil)
	}
	return err
}
