package catalog

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// ListReplacements returns the known compactions that request selects. The caller must not modify their files.
func (x *Index) ListReplacements(request catalogclient.ReplacementRequest) []catalogclient.Replacement {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(skipReplacements(x.replacements[request.Stream], request.AfterSnapshot))
}

// skipReplacements returns the replacements after snapshot.
func skipReplacements(replacements []catalogclient.Replacement, snapshot int64) []catalogclient.Replacement {
	for len(replacements) > 0 && replacements[0].Outputs[len(replacements[0].Outputs)-1].Revision <= snapshot {
		replacements = replacements[1:]
	}
	return replacements
}

// recordReplacementLocked records the files that one update added to a stream by compaction and removed from it. A swap
// removes all inputs of its outputs, so equal row counts show that nothing else was removed, as by retention.
func (x *Index) recordReplacementLocked(stream packmeta.Stream, outputs []fileRef, edits []fileEdit) {
	if !slices.ContainsFunc(outputs, func(ref fileRef) bool { return ref.segment.RowCount >= catalogclient.MinReplacementRows }) {
		return
	}
	var replacement catalogclient.Replacement
	var rowDifference int64
	for index := range outputs {
		if !outputs[index].isRowless() {
			replacement.Outputs = append(replacement.Outputs, outputs[index].toFile())
			rowDifference += outputs[index].segment.RowCount
		}
	}
	for _, edit := range edits {
		if input := (fileRef{revision: edit.revision, pack: edit.oldPack, segment: edit.segment}); edit.pack == nil && !input.isRowless() {
			replacement.Inputs = append(replacement.Inputs, input.toFile())
			rowDifference -= edit.segment.RowCount
		}
	}
	if rowDifference == 0 {
		x.replacements[stream] = append(x.replacements[stream], replacement)
	}
}

func (x *Index) forgetReplacementsLocked(snapshot int64) {
	for stream, replacements := range x.replacements {
		if x.replacements[stream] = skipReplacements(replacements, snapshot); len(x.replacements[stream]) == 0 {
			delete(x.replacements, stream)
		}
	}
}
