package compactor

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// sharedPackSize is the size at which a pack of small segments is closed.
const sharedPackSize = 32 << 20

// Output is a segment that is not in a pack yet.
type Output struct {
	packmeta.Segment
	Tier packmeta.Tier
	// parts hold the bytes of the segment.
	parts [][]byte
}

// Upload is a pack without a name and locations, and the bytes of its segments.
type Upload struct {
	*packmeta.Pack
	parts [][]byte
}

// LayOutPacks assigns outputs to packs: one for each large segment, and shared ones, in stream order, for the small
// segments of each tier. It reorders outputs.
func LayOutPacks(outputs []Output) []*Upload {
	slices.SortStableFunc(outputs, func(a, b Output) int {
		return cmp.Or(cmp.Compare(a.Tier, b.Tier), a.Stream().Compare(b.Stream()))
	})
	var uploads []*Upload
	var shared *Upload
	for _, output := range outputs {
		upload := shared
		if isStandalone := output.Size >= compactorclient.StandaloneSize; isStandalone || shared == nil || shared.Tier != output.Tier || shared.Size >= sharedPackSize {
			upload = &Upload{Pack: &packmeta.Pack{Tier: output.Tier}}
			uploads = append(uploads, upload)
			if !isStandalone {
				shared = upload
			}
		}
		upload.addOutput(output)
	}
	return uploads
}

func (u *Upload) addOutput(output Output) {
	output.Offset = u.Size
	u.Size += output.Size
	u.Segments = append(u.Segments, output.Segment)
	u.parts = append(u.parts, output.parts...)
}
