package scan

import "github.com/zorvane/zorvane/internal/query/exec/vector"

// ShareFields allows later frames to have any subset of selection, in place of one that only shrinks. Each field is still decoded once.
func (g *RowGroup) ShareFields(selection []uint32) { g.sharedSelection = selection }

func (g *RowGroup) loadSharedField(name string, selection []uint32) *vector.Vector {
	field, isLoaded := g.Fields[name]
	if !isLoaded {
		field = g.decodeField(name, g.sharedSelection)
	}
	if rowCount := g.getMetadata().RowCount; len(field.Selection) < rowCount {
		// The codes of the other rows are never read.
		codes := g.FrameArena.NewCodes(rowCount)
		for position, row := range field.Selection {
			codes[row] = field.Vector.Codes[position]
		}
		field = vector.LoadedField{Vector: field.Vector.WithCodes(codes), Selection: vector.IdentityCodes[:rowCount]}
	}
	g.Fields[name] = field
	return field.Vector.WithCodes(vector.Gather(g.StepArena.NewCodes(len(selection)), field.Vector.Codes, selection)).DropUnusedEntries(&g.StepArena)
}

// LoadTimes returns the vector of _time for the rows of f.
func LoadTimes(f *vector.Frame) *vector.Vector { return f.Evaluate(eventTime) }
