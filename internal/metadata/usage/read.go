package usage

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// DefaultPageBytes is the size of the blocks that begin in one page.
	DefaultPageBytes = 16 << 20
	// readConcurrency reads the objects of 400 days in 0.4 s, at 30 ms a request.
	readConcurrency = 32
)

// Selection says which series a page has.
type Selection struct {
	// TenantID selects one ID unless it is empty, and Incarnation one of its incarnations unless that is 0.
	TenantID    string
	Incarnation uint64
	// FirstHour and LastHour are inclusive. A page can also have rows of other hours.
	FirstHour, LastHour Hour
	// FirstTenantID is empty, or the NextTenantID of the previous page.
	FirstTenantID string
}

// Page is all selected series of a range of tenant IDs. So the pages of a listing may be read from different snapshots.
type Page struct {
	// Series is an argument of [VisitSeries], in the order of keys.
	Series []byte
	// NextTenantID is empty in the last page.
	NextTenantID string
	// ReadBytes is what the page has read from the bucket.
	ReadBytes int
}

// Reader reads usage objects.
type Reader struct {
	Store manifest.Store
	Flow  objstore.Flow
	// PageBytes is [DefaultPageBytes] if it is 0.
	PageBytes int64
}

// ReadPage returns the first page of selection in entries, with one request for each object.
func (r Reader) ReadPage(ctx context.Context, entries []packmeta.Entry, selection Selection) (*Page, error) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry packmeta.Entry) bool {
		return entry.Usage.LastHour < selection.FirstHour || entry.Usage.FirstHour > selection.LastHour
	})
	slices.SortFunc(entries, func(a, b packmeta.Entry) int { return cmp.Compare(a.Usage.Sequence, b.Usage.Sequence) }) // Rows then nearly ascend.
	page, ids := &Page{}, idRange{first: selection.TenantID, end: selection.TenantID + "\x00"}
	if selection.TenantID == "" {
		page.NextTenantID = findPageEnd(entries, selection.FirstTenantID, cmp.Or(r.PageBytes, DefaultPageBytes))
		ids = idRange{first: selection.FirstTenantID, end: page.NextTenantID}
	}
	parts, readSizes := make([][]encodedSeries, len(entries)), make([]int, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for index, entry := range entries {
		group.Go(func() error {
			data, err := r.readBlocks(ctx, entry.Pack, ids)
			if readSizes[index] = len(data); err == nil {
				parts[index], err = selectSeries(data, ids, selection.Incarnation)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, size := range readSizes {
		page.ReadBytes += size
	}
	page.Series = mergeSeries(parts)
	return page, nil
}

// VisitAll calls [VisitSeries] on every page of entries.
func (r Reader) VisitAll(ctx context.Context, entries []packmeta.Entry, visit func(Series) error) error {
	for selection := SelectAll(); ; {
		page, err := r.ReadPage(ctx, entries, selection)
		if err == nil {
			err = VisitSeries(page.Series, visit)
		}
		if err != nil || page.NextTenantID == "" {
			return err
		}
		selection.FirstTenantID = page.NextTenantID
	}
}

// SelectAll returns the selection of every tenant and hour.
func SelectAll() Selection { return Selection{FirstHour: -1 << 62, LastHour: 1 << 62} }

// idRange is the tenant IDs from first up to, and without, end. An empty end is no bound.
type idRange struct{ first, end string }

// findPageEnd returns the ID before which the blocks that begin after firstID have about pageBytes, or "" if all of them have less.
func findPageEnd(entries []packmeta.Entry, firstID string, pageBytes int64) string {
	var blocks []packmeta.UsageBlock
	for _, entry := range entries {
		blocks = append(blocks, entry.Usage.Blocks[countBlocksUpTo(entry.Usage.Blocks, firstID):]...)
	}
	slices.SortFunc(blocks, func(a, b packmeta.UsageBlock) int { return strings.Compare(a.FirstTenantID, b.FirstTenantID) })
	for _, block := range blocks {
		if pageBytes -= block.Size; pageBytes < 0 {
			return block.FirstTenantID
		}
	}
	return ""
}

// countBlocksUpTo returns the number of blocks that begin at or before id.
func countBlocksUpTo(blocks []packmeta.UsageBlock, id string) int {
	return sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstTenantID > id })
}

// readBlocks returns the blocks of pack that may have series of ids.
func (r Reader) readBlocks(ctx context.Context, pack *packmeta.Pack, ids idRange) ([]byte, error) {
	var offset, size int64
	var checksum uint32
	firstIndex := countBlocksUpTo(pack.Usage.Blocks, ids.first) - 1
	for index, block := range pack.Usage.Blocks {
		if index < firstIndex {
			offset += block.Size
		} else if ids.end == "" || block.FirstTenantID < ids.end {
			checksum, size = crc32c.Combine(checksum, block.Checksum, block.Size), size+block.Size
		}
	}
	if size == 0 {
		return nil, nil
	}
	return manifest.ReadVerifiedRange(ctx, r.Store, r.Flow, pack, offset, size, checksum)
}

// selectSeries returns the series of ids in data. It copies them, so that the rest of data can be freed.
func selectSeries(data []byte, ids idRange, incarnation uint64) (selected []encodedSeries, err error) {
	copied := varint.Cursor{}
	for cursor := (varint.Cursor{Rest: data}); len(cursor.Rest) > 0; {
		series := readSeries(&cursor)
		if cursor.Failed {
			return nil, ErrCorrupt
		}
		if ids.end != "" && string(series.tenantID) >= ids.end {
			break
		}
		if string(series.tenantID) >= ids.first && (incarnation == 0 || series.incarnation == incarnation) {
			copied.Rest = append(copied.Rest, series.whole...)
		}
	}
	for len(copied.Rest) > 0 {
		selected = append(selected, readSeries(&copied))
	}
	return selected, nil
}

// mergeSeries concatenates the series of parts by key, and those of one key in the order of parts.
func mergeSeries(parts [][]encodedSeries) []byte {
	type position struct{ part, index int32 }
	var positions []position
	size := 0
	for part := range parts {
		for index := range parts[part] {
			positions, size = append(positions, position{int32(part), int32(index)}), size+len(parts[part][index].whole)
		}
	}
	slices.SortFunc(positions, func(a, b position) int {
		x, y := &parts[a.part][a.index], &parts[b.part][b.index]
		if order := bytes.Compare(x.tenantID, y.tenantID); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(x.incarnation, y.incarnation), bytes.Compare(x.table, y.table), cmp.Compare(a.part, b.part))
	})
	merged := make([]byte, 0, size)
	for _, p := range positions {
		merged = append(merged, parts[p.part][p.index].whole...)
	}
	return merged
}
