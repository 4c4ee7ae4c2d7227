package vector

import "github.com/zorvane/zorvane/internal/query/value"

// CanonicalizeArrays prepares v, a new vector of one column, for comparisons, and returns it. A stored array has the escapes of its
// sender's encoder.
func (w *Workspace) CanonicalizeArrays(v *Vector) *Vector {
	if v.Kind != value.Array || !value.MayHaveOptionalEscapes(value.ViewString(v.Text)) {
		return v
	}
	text, offsets := w.FrameArena.NewBytes(len(v.Text))[:0], w.FrameArena.NewCodes(v.EntryCount+1)
	offsets[0] = 0
	for code := range uint32(v.EntryCount) {
		stored := v.GetString(code)
		text = value.AppendCanonicalEscapes(text, stored)
		offsets[code+1] = uint32(len(text))
		w.Meter.Charge(20 + 2*len(stored))
	}
	v.Text, v.Offsets = text, offsets
	return v
}
