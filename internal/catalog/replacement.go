package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/rpc"
)

// MinReplacementRows is the size of the smallest compacted file whose inputs are remembered.
const MinReplacementRows = 50_000

// replacementTimeout is short, because the answer only saves its caller a scan.
const replacementTimeout = 100 * time.Millisecond

var listReplacements = rpc.Procedure[ReplacementRequest, []Replacement]("catalog/ListReplacements")

// Replacement describes a recent compaction of one table.
//
// Invariant: Inputs hold exactly the rows of Outputs. The inputs' objects may have been deleted since.
type Replacement struct {
	Inputs, Outputs []File
}

// ReplacementRequest selects the compactions of a table after a snapshot.
type ReplacementRequest struct {
	Stream        metastore.Stream
	AfterSnapshot int64
}

// ListReplacements returns some of the compactions that request selects: one catalog's, of the last 45 to 90 seconds, that
// wrote a file of at least MinReplacementRows rows.
func (c *Client) ListReplacements(ctx context.Context, request ReplacementRequest) ([]Replacement, error) {
	catalogs := c.rankCatalogs()
	if len(catalogs) == 0 {
		return nil, errNoCatalog
	}
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	response, err := listReplacements.Call(ctx, c.rpc, catalogs[0].URL, &request)
	if err != nil || response == nil {
		return nil, err
	}
	return *response, nil
}

// ListReplacements returns the known compactions that request selects. The caller must not modify their files.
func (x *Index) ListReplacements(request ReplacementRequest) []Replacement {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(skipReplacements(x.replacements[request.Stream], request.AfterSnapshot))
}

// skipReplacements returns the replacements after snapshot.
func skipReplacements(replacements []Replacement, snapshot int64) []Replacement {
	for len(replacements) > 0 && replacements[0].Outputs[len(replacements[0].Outputs)-1].Revision <= snapshot {
		replacements = replacements[1:]
	}
	return replacements
}

// recordReplacementLocked remembers the files that one update added to a stream by compaction and removed from it. A swap
// removes all inputs of its outputs, so equal row counts show that nothing else was removed, as by retention.
func (x *Index) recordReplacementLocked(stream metastore.Stream, outputs []fileRef, edits []fileEdit) {
	if !slices.ContainsFunc(outputs, func(ref fileRef) bool { return ref.segment.RowCount >= MinReplacementRows }) {
		return
	}
	var replacement Replacement
	var rowDifference int64
	for index := range outputs {
		replacement.Outputs = append(replacement.Outputs, outputs[index].toFile())
		rowDifference += outputs[index].segment.RowCount
	}
	for _, edit := range edits {
		if edit.pack == nil {
			input := fileRef{revision: edit.revision, pack: edit.oldPack, segment: edit.segment}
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
