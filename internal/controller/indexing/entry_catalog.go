package indexing

import (
	"context"
	"iter"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// Entries is the catalog's index. catalog.Replica implements it.
type Entries interface {
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
	ListFinalFiles(ctx context.Context, stream packmeta.Stream) ([]catalogclient.File, error)
}

// EntryCatalog is a [Catalog] of the files in a catalog's entries and manifests.
type EntryCatalog struct {
	Entries
}

// ListStreams implements [Catalog].
func (c *EntryCatalog) ListStreams() map[packmeta.Stream]Summary {
	summaries := map[packmeta.Stream]Summary{}
	for entry := range c.Entries.Entries(packmeta.TierFinal, packmeta.TierManifest) {
		for item, segment := range entry.LiveSegments {
			if stream := segment.Stream(); segment.RowCount > 0 {
				summaries[stream] = Summary{FileCount: summaries[stream].FileCount + entry.CountFiles(item), Version: summaries[stream].Version + uint64(entry.Revision)}
			}
		}
	}
	return summaries
}
