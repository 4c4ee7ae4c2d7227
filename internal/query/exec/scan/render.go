package scan

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// renderBatchSize and renderBatchBytes bound the events whose members are rendered at once.
	renderBatchSize  = 32 << 10
	renderBatchBytes = 32 << 20
	// assemblyBlockBytes is the size of the events that are assembled together. Every column appends to them, so they must stay in the cache.
	assemblyBlockBytes = 128 << 10
)

// renderedColumn is a range of the workspace's Cells, with ascending events.
type renderedColumn struct {
	name       string
	start, end int
}

// RenderEvents passes the JSON object of each selected row to visit, in order, with the row's position in selection.
// Members are sorted by name, so the text does not depend on the file. It is valid only during the call.
func (g *RowGroup) RenderEvents(selection []uint32, visit func(position int, event []byte)) {
	for first, batchSize := 0, renderBatchSize; first < len(selection); {
		mark, batch := g.StepArena.GetMark(), selection[first:min(first+batchSize, len(selection))]
		if columns, sizes := g.renderMembers(batch); sizes == nil {
			batchSize = max(len(batch)/8, 1)
		} else {
			g.assembleEvents(columns, sizes, func(index int, event []byte) { visit(first+index, event) })
			first += len(batch)
		}
		g.StepArena.ReleaseTo(mark)
	}
}

// renderMembers sets g.MemberText and g.Cells, and charges them to the step arena. It returns the columns and the size of each
// event's members, or nil if selection has several rows and the text exceeds renderBatchBytes.
func (g *RowGroup) renderMembers(selection []uint32) (columns []renderedColumn, sizes []int64) {
	var label []byte
	text, cells := g.MemberText[:0], g.Cells[:0]
	sizes = vector.Fill(g.StepArena.NewInts(len(selection)), 0)
	isTooLarge := func() bool { return len(text) > renderBatchBytes && len(selection) > 1 }
	g.visitColumns(selection, func(*segment.Chunk) bool { return !isTooLarge() }, func(name string, decoded *segment.Vector) {
		label = append(value.AppendJSONString(append(label[:0], ','), name), ':')
		values, rows, start := wrapEntries(decoded), getPresentRows(decoded), len(cells)
		// Rows with the same code share their text. firstCells holds the index of each code's first cell plus one.
		var firstCells []uint32
		if decoded.HasCodes && values.EntryCount <= 4*len(rows) {
			firstCells = vector.Fill(g.StepArena.NewCodes(values.EntryCount), 0)
		}
		g.Memory.Charge(len(rows) * vector.GetSize[vector.Cell]())
		cells = parquet.Reserve(cells, len(rows))[:start+len(rows)]
		for index, event := range rows {
			vector.PrefetchRows(g.Runtime, []*vector.Vector{values}, index)
			code, member := values.Codes[index], vector.Cell{}
			if firstCells != nil && firstCells[code] > 0 {
				member = cells[firstCells[code]-1]
			} else if !isTooLarge() {
				member.Start = uint32(len(text))
				entry := values.GetEntry(code)
				text = entry.AppendJSON(append(parquet.Reserve(text, len(label)+len(entry.Text)+32), label...))
				if member.Size = uint32(len(text)) - member.Start; firstCells != nil {
					firstCells[code] = uint32(start + index + 1)
				}
				g.Memory.Charge(int(member.Size))
				g.Meter.Charge(30 + int(member.Size))
			}
			member.Event = event
			cells[start+index], sizes[event] = member, sizes[event]+int64(member.Size)
		}
		g.Meter.Charge(5 * len(rows))
		columns = append(columns, renderedColumn{name, start, len(cells)})
	})
	// visitColumns releases the arena after each column, so the charge moves to it only now.
	size := len(text) + len(cells)*vector.GetSize[vector.Cell]()
	g.Memory.Charge(-size)
	g.StepArena.Charge(size)
	if g.MemberText, g.Cells = text, cells; isTooLarge() {
		return nil, nil
	}
	return columns, sizes
}

// assembleEvents joins the result of renderMembers into objects.
func (g *RowGroup) assembleEvents(columns []renderedColumn, sizes []int64, visit func(index int, event []byte)) {
	slices.SortFunc(columns, func(a, b renderedColumn) int { g.Meter.Charge(20); return strings.Compare(a.name, b.name) })
	// Each block visits every column, so it grows with their number.
	blockBytes, ends := int64(assemblyBlockBytes+64*len(columns)), g.StepArena.NewInts(len(sizes))
	for first, last := 0, 0; first < len(sizes); first = last {
		var size int64
		for ; last < len(sizes) && size < blockBytes; last++ {
			ends[last], size = size, size+sizes[last]+int64(len("{}"))
		}
		mark, block := g.StepArena.GetMark(), g.StepArena.NewBytes(int(size))
		for index := range columns {
			column := &columns[index]
			for ; column.start < column.end && int(g.Cells[column.start].Event) < last; column.start++ {
				member := g.Cells[column.start]
				ends[member.Event] += int64(copy(block[ends[member.Event]:], g.MemberText[member.Start:][:member.Size]))
			}
		}
		g.Meter.Charge(int(size) + 5*len(columns))
		for index := first; index < last; index++ {
			// The opening brace replaces the first comma.
			event := block[ends[index]-sizes[index]:][:max(sizes[index], 1)+1]
			event[0], event[len(event)-1] = '{', '}'
			visit(index, event)
		}
		g.StepArena.ReleaseTo(mark)
	}
}
