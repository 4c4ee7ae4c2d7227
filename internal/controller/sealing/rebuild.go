package sealing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/controller/maintenance"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// checksumReadSize is the size of each read of a pack whose checksums are computed.
const checksumReadSize = 8 << 20

// copyReader is the [io.ReaderAt] of one copy of an object.
type copyReader func(buffer []byte, offset int64) error

// ReadAt implements [io.ReaderAt].
func (read copyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := read(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (r *Rewriter) openCopy(ctx context.Context, location, object string) io.ReaderAt {
	return copyReader(func(buffer []byte, offset int64) error {
		return r.Objects.ReadCopyInto(ctx, location, object, offset, buffer)
	})
}

// packContents is a pack whose entry is unknown, and the files that its footers describe.
type packContents struct {
	maintenance.ListedObject
	files []segment.Info
}

// RebuildManifests implements [maintenance.References].
func (r References) RebuildManifests(ctx context.Context, seemsIntact func(object string) bool, unreferenced []maintenance.ListedObject) (rebuiltCount int, err error) {
	objects, err := r.Loader.LoadObjects(ctx)
	if err != nil {
		return 0, err
	}
	var errs []error
	filesByObject := map[string][]segment.Info{}
	for lost := range objects.Entries(packmeta.TierManifest, packmeta.TierManifest) {
		// Only an earlier read or the digest proves which packs it had. An unreferenced pack with the right numbers may be another tenant's.
		isUnread := objects.IsUnreadable(lost.Object)
		if isUnread && lost.Manifest.PackDigest == 0 || !isUnread && seemsIntact(lost.Object) || !r.Rewriter.IsLost(ctx, lost) {
			continue
		}
		packs, err := r.Rewriter.readContents(ctx, lost, listCandidates(objects, lost, unreferenced), filesByObject)
		if err == nil {
			err = checkDeletions(objects, lost)
		}
		if err == nil {
			err = r.Rewriter.rebuildManifest(ctx, lost, packs)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("rebuild the lost manifest %s: %w", lost.Object, err))
		} else {
			rebuiltCount++
		}
	}
	return rebuiltCount, errors.Join(errs...)
}

// listCandidates returns objects that include the packs of lost.
func listCandidates(objects *manifest.ObjectSet, lost packmeta.Entry, unreferenced []maintenance.ListedObject) (candidates []maintenance.ListedObject) {
	if objects.IsUnreadable(lost.Object) {
		return slices.DeleteFunc(slices.Clone(unreferenced), func(object maintenance.ListedObject) bool {
			lease, err := packmeta.ParseObjectLease(object.Name)
			_, hasEntry := objects.GetEntry(object.Name)
			return err != nil || hasEntry || lease > lost.Revision // A lease's ID is the revision that granted it.
		})
	}
	for entry := range objects.Entries(packmeta.TierFinal, packmeta.TierFinal) { // This term has read the manifest before its loss.
		if owner, _ := objects.FindManifest(entry.Object); owner.Pack != nil && owner.Object == lost.Object {
			candidates = append(candidates, maintenance.ListedObject{Object: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Size: entry.Size})
		}
	}
	return candidates
}

// readContents returns those of candidates that consist of files in the time range of lost. It caches their files in filesByObject.
func (r *Rewriter) readContents(ctx context.Context, lost packmeta.Entry, candidates []maintenance.ListedObject, filesByObject map[string][]segment.Info,
) (packs []packContents, err error) {
	for _, candidate := range candidates {
		files, isRead := filesByObject[candidate.Name]
		for index := 0; !isRead && files == nil && index < len(candidate.Locations); index++ {
			files, err = segment.ListFiles(r.openCopy(ctx, candidate.Locations[index], candidate.Name), candidate.Size)
			if err != nil && !errors.Is(err, segment.ErrCorrupt) && !errors.Is(err, objstore.ErrNotFound) {
				return nil, err
			}
		}
		isOutside := func(file segment.Info) bool {
			return !slices.ContainsFunc(lost.Segments, func(summary packmeta.Segment) bool { return isInTimeRange(&file, &summary) })
		}
		if filesByObject[candidate.Name] = files; len(files) > 0 && !slices.ContainsFunc(files, isOutside) {
			packs = append(packs, packContents{candidate, files})
		}
	}
	return packs, nil
}

func findNewestRevision(sections []packmeta.Segment) (revision int64) {
	for _, section := range sections {
		revision = max(revision, section.NewestRevision)
	}
	return revision
}

// checkDeletions fails if a deletion may cover only some files of lost. Their revisions, which decide that, are unknown.
func checkDeletions(objects *manifest.ObjectSet, lost packmeta.Entry) error {
	for deletion := range objects.Entries(packmeta.TierDeletion, packmeta.TierDeletion) {
		if deletion.Revision <= findNewestRevision(lost.Segments) &&
			slices.ContainsFunc(lost.Segments, func(section packmeta.Segment) bool { return deletion.CoversSegment(section.OldestRevision, &section) }) {
			return fmt.Errorf("deletion %s may cover only some of its files", deletion.Deletion.ID)
		}
	}
	return nil
}

// rebuildManifest replaces lost by a manifest of those of packs that it had. Each file gets the revisions of its whole section, so it
// may expire later than it would have, and never earlier.
func (r *Rewriter) rebuildManifest(ctx context.Context, lost packmeta.Entry, packs []packContents) error {
	files := make([][]segment.Info, len(packs))
	for index := range packs {
		files[index] = packs[index].files
	}
	assignment, err := assignSections(lost, files)
	if err != nil {
		return err
	}
	var entries []packmeta.Entry
	for index, sections := range assignment {
		if len(sections) > 0 {
			entry, err := r.buildEntry(ctx, lost, packs[index], sections)
			if entries = append(entries, entry); err != nil {
				return err
			}
		}
	}
	if digest := lost.Manifest.PackDigest; digest != 0 && digest != packmeta.HashPackNames(entries) {
		return errors.New("the only packs that fit its sections are not those that it had, so one of those is lost")
	}
	name, release, err := r.AcquireName(ctx)
	if err != nil {
		return err
	}
	defer release()
	output, err := r.uploadManifest(ctx, name, entries, true)
	if err != nil {
		return err
	}
	return r.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		return builder.MoveEntries([]packmeta.Entry{lost}, []packmeta.Entry{output})
	})
}

// buildEntry returns the entry of pack, whose files belong to the given sections of lost.
func (r *Rewriter) buildEntry(ctx context.Context, lost packmeta.Entry, pack packContents, sections []int) (packmeta.Entry, error) {
	entry := packmeta.Entry{Revision: findNewestRevision(lost.Segments), Pack: &packmeta.Pack{Object: pack.Name, Locations: pack.Locations, Tier: packmeta.TierFinal}}
	for position, file := range pack.files {
		stored := lost.Segments[sections[position]]
		stored.Offset, stored.Size, stored.FooterSize, stored.RowCount, stored.MinTime, stored.MaxTime = entry.Size, file.Size, file.FooterSize, file.RowCount, file.MinTime, file.MaxTime
		var err error
		if stored.Checksum, err = r.computeChecksum(ctx, pack.Object, stored.Offset, stored.Size); err != nil {
			return entry, err
		}
		if entry.Segments, entry.Size = append(entry.Segments, stored), entry.Size+file.Size; lost.SoftDeleted.Contains(sections[position]) {
			entry.Removed.Add(position)
			entry.SoftDeleted.Add(position)
		}
	}
	return entry, nil
}

// computeChecksum fails unless the copies of the range are equal. The scrub would replace an intact copy by the one that has the result.
func (r *Rewriter) computeChecksum(ctx context.Context, object objstore.Object, offset, size int64) (uint32, error) {
	checksums, buffer := map[uint32]bool{}, make([]byte, min(size, checksumReadSize))
	for _, location := range object.Locations {
		hash := crc32c.New()
		if _, err := io.CopyBuffer(hash, io.NewSectionReader(r.openCopy(ctx, location, object.Name), offset, size), buffer); err == nil {
			checksums[hash.Sum32()] = true
		} else if !errors.Is(err, objstore.ErrNotFound) {
			return 0, err
		}
	}
	if len(checksums) != 1 {
		return 0, fmt.Errorf("the copies of pack %s at %v have %d different contents: expected 1", object.Name, object.Locations, len(checksums))
	}
	return slices.Collect(maps.Keys(checksums))[0], nil
}
