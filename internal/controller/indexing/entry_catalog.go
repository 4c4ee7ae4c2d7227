package indexing

import (
	"context"
	"iter"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// Entries is the catalog's index.
type Entries interface {
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
}

// EntryCatalog is a [Catalog] of the files in a catalog's entries. It is not safe for concurrent use.
type EntryCatalog struct {
	Entries Entries
	// segments is from the last ListStreams.
	segments map[packmeta.Stream][]packedSegment
}

type packedSegment struct {
	pack    *packmeta.Pack
	segment *packmeta.Segment
}

// ListStreams implements [Catalog].
func (c *EntryCatalog) ListStreams() map[packmeta.Stream]Summary {
	summaries := map[packmeta.Stream]Summary{}
	c.segments = map[packmeta.Stream][]packedSegment{}
	for entry := range c.Entries.Entries(packmeta.TierFinal, packmeta.TierFinal) {
		for _, segment := range entry.LiveSegments {
			if stream := segment.Stream(); segment.RowCount > 0 {
				summaries[stream] = Summary{FileCount: summaries[stream].FileCount + 1, Version: summaries[stream].Version + uint64(entry.Revision)}
				c.segments[stream] = append(c.segments[stream], packedSegment{entry.Pack, segment})
			}
		}
	}
	return summaries
}

// ListFinalFiles implements [Catalog].
func (c *EntryCatalog) ListFinalFiles(_ context.Context, stream packmeta.Stream) ([]catalogclient.File, error) {
	files := make([]catalogclient.File, len(c.segments[stream]))
	for index, packed := range c.segments[stream] {
		s := packed.segment
		files[index] = catalogclient.File{
			Object: packed.pack.Object, Locations: packed.pack.Locations, Offset: s.Offset, Size: s.Size, FooterSize: s.FooterSize,
			MinTime: s.MinTime, MaxTime: s.MaxTime, NewestRevision: s.NewestRevision,
		}
	}
	return files, nil
}
