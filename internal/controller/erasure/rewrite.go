package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

const (
	// maxSearchCount bounds the searches in flight, and maxStreamSearchCount those of one stream.
	maxSearchCount, maxStreamSearchCount = 16, 4
	// A search has up to maxSearchFileCount files, and ends with the one that reaches maxSearchBytes.
	maxSearchFileCount, maxSearchBytes = 256, 1 << 30
	// maxDirtyFileCount bounds the files of one stream that wait for compaction, and so its jobs in the queue and its unsealed entries.
	maxDirtyFileCount = 512
)

// streamRewrite is the progress of the deletions of one stream. While isRunning is set, only its pass uses the other fields.
//
// Invariant: a deletion covers no file that is added after it, and no file changes. So once each covered file of one snapshot is known
// to have no match, that holds for all later snapshots.
type streamRewrite struct {
	isRunning atomic.Bool
	// cleanUntil has the revision up to which no deletion matches a row of a file. The key of a manifest stands for all of its files.
	cleanUntil map[catalogclient.FileID]int64
	// isDirty has the files with a match.
	isDirty map[catalogclient.FileID]bool
	// The last pass has found that dirty must be rewritten, and that the deletions in quarantinedIDs wait only for quarantined records.
	dirty          []coveredFile
	quarantinedIDs []string
	err            error
}

// coveredFile is a segment that some deletion covers. It can be a section of a manifest.
type coveredFile struct {
	entry packmeta.Entry
	item  int
	// manifest is the entry in which entry is sealed, or nil.
	manifest *packmeta.Entry
}

func (f coveredFile) getSegment() *packmeta.Segment { return &f.entry.Segments[f.item] }

func (f coveredFile) getID() catalogclient.FileID {
	return catalogclient.FileID{Object: f.entry.Object, Offset: f.getSegment().Offset}
}

// rewritePass is the work on one stream at one snapshot.
type rewritePass struct {
	*Manager
	*streamRewrite
	stream packmeta.Stream
	// deletions ascends by revision.
	deletions []packmeta.Entry
	files     []coveredFile
	records   []*packmeta.QuarantinedRecord
}

// isCoveredBy reports whether deletion applies to f. The entry of a manifest is newer than its files.
func (f coveredFile) isCoveredBy(deletion packmeta.Entry) bool {
	if f.entry.Tier == packmeta.TierManifest {
		return deletion.CoversSegment(f.getSegment().OldestRevision, f.getSegment())
	}
	return deletion.CoversSegment(f.entry.Revision, f.getSegment())
}

// listOpenDeletions returns the deletions that may match a row of file.
func (p *rewritePass) listOpenDeletions(file coveredFile) (open []packmeta.Entry) {
	cleanRevision := p.cleanUntil[file.getID()]
	for _, deletion := range p.deletions {
		if deletion.Revision > cleanRevision && file.isCoveredBy(deletion) {
			open = append(open, deletion)
		}
	}
	return open
}

// advanceRewrites collects the results of the passes that have ended, and starts the next ones.
func (s *sweep) advanceRewrites() error {
	previous, passes := s.streams, map[packmeta.Stream]*rewritePass{}
	s.streams = map[packmeta.Stream]*streamRewrite{}
	var errs []error
	for deletion := range s.Entries.Entries(packmeta.TierDeletion, packmeta.TierDeletion) {
		stream := deletion.GetDeletedStream()
		if s.streams[stream] != nil {
			continue
		}
		state := cmp.Or(previous[stream], &streamRewrite{cleanUntil: map[catalogclient.FileID]int64{}, isDirty: map[catalogclient.FileID]bool{}})
		if s.streams[stream] = state; state.isRunning.Load() {
			continue
		}
		for _, file := range state.dirty {
			s.requestRewrite(file.entry.Object, file.item)
		}
		for _, id := range state.quarantinedIDs {
			s.isQuarantined[recordKey{stream.Tenant, id}] = true
		}
		errs, passes[stream] = append(errs, state.err), &rewritePass{Manager: s.Manager, streamRewrite: state, stream: stream}
	}
	if len(passes) > 0 {
		fillPasses(passes, s.getEntries())
	}
	for _, pass := range passes {
		pass.isRunning.Store(true)
		s.passes.Go(func() {
			defer pass.isRunning.Store(false)
			if pass.err = pass.run(s.ctx); pass.err != nil {
				pass.err = fmt.Errorf("erase events of %s: %w", pass.stream, pass.err)
			}
		})
	}
	return errors.Join(errs...)
}

// fillPasses gives each pass the deletions, the covered files and the quarantined records of its stream in entries.
func fillPasses(passes map[packmeta.Stream]*rewritePass, entries *packmeta.EntrySet) {
	for _, deletion := range entries.ByTier[packmeta.TierDeletion] {
		if pass := passes[deletion.GetDeletedStream()]; pass != nil {
			pass.deletions = append(pass.deletions, deletion)
		}
	}
	var records []*packmeta.QuarantinedRecord
	for _, tier := range entries.ByTier[:packmeta.TierManifest+1] {
		for _, entry := range tier {
			for item, segment := range entry.StoredSegments {
				if file, pass := (coveredFile{entry: entry, item: item}), passes[segment.Stream()]; pass != nil && slices.ContainsFunc(pass.deletions, file.isCoveredBy) {
					pass.files = append(pass.files, file)
				}
			}
			for _, record := range entry.LiveQuarantined {
				records = append(records, record)
			}
		}
	}
	for _, pass := range passes {
		slices.SortFunc(pass.deletions, func(a, b packmeta.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
		pass.records = records
	}
}

// run searches the files that are not known yet, unseals the dirty ones, and deletes the entries of the deletions that are complete.
func (p *rewritePass) run(ctx context.Context) error {
	p.dirty, p.quarantinedIDs = nil, nil
	sections := p.takeOpenSections()
	for index := range sections {
		if err := p.addSealedFiles(ctx, &sections[index].entry); err != nil {
			return p.ignoreIfReplaced(sections[index].entry, err)
		}
	}
	// Passes select the same dirty files until those are rewritten. The newest go first, since most queries read them.
	slices.SortFunc(p.files, func(a, b coveredFile) int {
		return cmp.Or(cmp.Compare(b.entry.Revision, a.entry.Revision), cmp.Compare(a.entry.Object, b.entry.Object), cmp.Compare(a.item, b.item))
	})
	searchErr := p.searchFiles(ctx)
	isOpen, isManifestOpen, sealedByManifest := map[string]bool{}, map[string]bool{}, map[*packmeta.Entry][]string{}
	dirtyCount := 0
	for _, file := range p.files {
		for _, deletion := range p.listOpenDeletions(file) {
			if isOpen[deletion.Object] = true; file.manifest != nil {
				isManifestOpen[file.manifest.Object] = true
			}
		}
		if !p.isDirty[file.getID()] || dirtyCount == maxDirtyFileCount {
			continue
		}
		if dirtyCount++; file.manifest != nil {
			sealedByManifest[file.manifest] = append(sealedByManifest[file.manifest], file.entry.Object)
		}
		p.dirty = append(p.dirty, file)
	}
	for _, section := range sections {
		if !isManifestOpen[section.entry.Object] {
			p.markClean(section)
		}
	}
	return errors.Join(searchErr, p.unsealPacks(ctx, sealedByManifest), p.finishDeletions(ctx, isOpen))
}

func (p *rewritePass) markClean(file coveredFile) {
	p.cleanUntil[file.getID()] = p.deletions[len(p.deletions)-1].Revision
}

// takeOpenSections removes the sections of manifests from p.files, and returns those that may have a match.
func (p *rewritePass) takeOpenSections() (sections []coveredFile) {
	p.files = slices.DeleteFunc(p.files, func(file coveredFile) bool {
		if file.entry.Tier == packmeta.TierManifest && len(p.listOpenDeletions(file)) > 0 {
			sections = append(sections, file)
		}
		return file.entry.Tier == packmeta.TierManifest
	})
	return sections
}

// addSealedFiles adds the covered files in the manifest sealed to p.files.
func (p *rewritePass) addSealedFiles(ctx context.Context, sealed *packmeta.Entry) error {
	entries, err := manifest.Read(ctx, p.Objects, *sealed)
	for _, entry := range entries {
		for item := range entry.StoredSegments {
			if file := (coveredFile{entry: entry, item: item, manifest: sealed}); slices.ContainsFunc(p.deletions, file.isCoveredBy) {
				p.files = append(p.files, file)
			}
		}
	}
	return err
}

// searchFiles searches the files with an open deletion, until maxDirtyFileCount are known to be dirty.
func (p *rewritePass) searchFiles(ctx context.Context) error {
	var unknown []coveredFile
	dirtyCount := 0
	for _, file := range p.files {
		if p.isDirty[file.getID()] {
			dirtyCount++
		} else if len(p.listOpenDeletions(file)) > 0 {
			unknown = append(unknown, file)
		}
	}
	for len(unknown) > 0 && dirtyCount < maxDirtyFileCount {
		var batches [][]coveredFile
		for len(unknown) > 0 && len(batches) < maxStreamSearchCount {
			length := countBatchFiles(unknown)
			batches, unknown = append(batches, unknown[:length]), unknown[length:]
		}
		results := make([][]bool, len(batches))
		var group errgroup.Group
		for index, files := range batches {
			search := p.newSearch(files)
			group.Go(func() (err error) {
				results[index], err = p.runSearch(ctx, search)
				return err
			})
		}
		err := group.Wait()
		for index, needsRewrite := range results {
			for position, isDirty := range needsRewrite {
				if file := batches[index][position]; isDirty {
					p.isDirty[file.getID()], dirtyCount = true, dirtyCount+1
				} else {
					p.markClean(file)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countBatchFiles returns the number of leading files that form one search.
func countBatchFiles(files []coveredFile) (length int) {
	for size := int64(0); length < min(len(files), maxSearchFileCount) && size < maxSearchBytes; length++ {
		size += files[length].getSegment().Size
	}
	return length
}

func (p *rewritePass) newSearch(files []coveredFile) *compactorclient.Search {
	search := &compactorclient.Search{Stream: p.stream, Weight: 1}
	if owner, exists := p.Views.GetView().GetTenant(p.stream.Tenant.ID); exists {
		search.Weight = owner.Limits.Weight
	}
	for _, file := range files {
		segment := file.getSegment()
		search.Files = append(search.Files, catalogclient.File{
			Object: file.entry.Object, Locations: file.entry.Locations, Offset: segment.Offset, Size: segment.Size, FooterSize: segment.FooterSize,
			Deletions: new(catalogclient.NewDeletions(p.listOpenDeletions(file))),
		})
	}
	return search
}

func (p *rewritePass) runSearch(ctx context.Context, search *compactorclient.Search) ([]bool, error) {
	slot, err := p.searchSlots.NewJob(p.stream.Tenant.ID, search.Weight).Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	compactors := compactorclient.ListAvailableNodes(p.Views.GetView())
	if len(compactors) == 0 {
		return nil, errors.New("no compactor is available")
	}
	return p.Compactors.SearchFiles(ctx, compactors[rand.IntN(len(compactors))].URL, search)
}

// unsealPacks moves the entries of the named packs to the metastore, where compaction can replace their files.
func (p *rewritePass) unsealPacks(ctx context.Context, packsByManifest map[*packmeta.Entry][]string) error {
	var errs []error
	for sealed, packs := range packsByManifest {
		_, err := p.Rewriter.Rewrite(ctx, []packmeta.Entry{*sealed}, func(entry packmeta.Entry) sealing.Placement {
			return sealing.Placement{IsUnsealed: slices.Contains(packs, entry.Object)}
		})
		if !errors.Is(err, swap.ErrInputChanged) {
			errs = append(errs, p.ignoreIfReplaced(*sealed, err))
		}
	}
	return errors.Join(errs...)
}

// ignoreIfReplaced returns nil if a swap has deleted entry since the snapshot of the pass. The next pass has its successor.
func (p *rewritePass) ignoreIfReplaced(entry packmeta.Entry, err error) error {
	if _, exists := p.Entries.GetEntry(entry.Object); !exists {
		return nil
	}
	return err
}

// finishDeletions deletes the entries of the deletions that are not in isOpen, and cover no quarantined record.
func (p *rewritePass) finishDeletions(ctx context.Context, isOpen map[string]bool) error {
	var finished []packmeta.Entry
	for _, deletion := range p.deletions {
		switch {
		case isOpen[deletion.Object]:
		case slices.ContainsFunc(p.records, deletion.CoversRecord):
			p.quarantinedIDs = append(p.quarantinedIDs, deletion.Deletion.ID)
		default:
			if err := cmp.Or(p.writeRecord(ctx, deletion), failpoint.Hit("controller/before-deletion-end")); err != nil {
				return err
			}
			finished = append(finished, deletion)
		}
	}
	return p.deleteEntries(ctx, finished)
}
