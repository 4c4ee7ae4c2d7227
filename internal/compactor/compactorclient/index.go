package compactorclient

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// IndexJobCount is the number of index jobs that a compactor runs at once. Each takes one core.
const IndexJobCount = 2

// The procedures that write the parts of token indexes. They require cluster version 3.
var (
	BuildIndexProcedure = rpc.Procedure[IndexBuild, tokenindex.Header]("compactor/BuildIndex")
	MergeIndexProcedure = rpc.Procedure[IndexMerge, IndexMergeResult]("compactor/MergeIndexPart")
)

// IndexBuild asks for an index of Files, or of as many of the first ones as fit in memory.
type IndexBuild struct {
	Stream packmeta.Stream
	// Weight is the tenant's share of a saturated compactor.
	Weight float64
	Files  []catalogclient.File
}

// IndexMerge asks for one part of the merge of indexes.
type IndexMerge struct {
	Stream packmeta.Stream
	Weight float64
	Inputs []tokenindex.MergeInput
	// The output is the part with PartIndex among PartCount.
	PartIndex, PartCount int
}

// IndexMergeResult is the uploaded part, unless LostInput is set.
type IndexMergeResult struct {
	Part tokenindex.Part
	// LostInput is the position of an input that has no intact copy.
	LostInput *int
}

// BuildIndex makes the compactor at url upload the parts of an index. The caller stores the header.
func (c *Client) BuildIndex(ctx context.Context, url string, build *IndexBuild) (*tokenindex.Header, error) {
	return callWhileAlive(ctx, c, BuildIndexProcedure, url, build)
}

// MergeIndexPart makes the compactor at url upload one part of a merge.
func (c *Client) MergeIndexPart(ctx context.Context, url string, merge *IndexMerge) (*IndexMergeResult, error) {
	return callWhileAlive(ctx, c, MergeIndexProcedure, url, merge)
}
