package vector

import (
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// chooseArguments evaluates CASE or coalesce without a call for each row: the result has the entries of all arguments that can be
// chosen, and each row has a code of one of them. It returns nil if a condition has an Error.
func (w *Workspace) chooseArguments(call *plan.Expression, vectors []*Vector) *Vector {
	rowCount := 0
	for _, v := range vectors {
		if v != nil {
			rowCount = len(v.Codes)
		}
	}
	// Choice i is taken if conditions[i] is true or, for coalesce, if it is not NULL. A last one may have no condition.
	var choices, conditions []*Vector
	entryCount := 0
	for index, v := range vectors {
		if v == nil {
			v = NewConstantVector(call.Arguments[index].Constant, rowCount)
			if v.Boxed[0].Kind == value.Error {
				v.failure = v.Boxed[0]
			}
		}
		if call.Kernel.Choice == function.FirstPresent || index%2 == 1 || index == len(vectors)-1 {
			choices, entryCount = append(choices, v), entryCount+v.EntryCount
		} else if conditions = append(conditions, w.ConvertToTruths(v)); v.failure.Kind == value.Error {
			return nil
		}
	}
	// The choices are applied from the last to the first, so that the first that is taken remains. nullCode is past every entry.
	entries, nullCode, kinds := w.StepArena.NewValues(entryCount)[:0], uint32(entryCount), uint(0)
	result := &Vector{Codes: Fill(w.StepArena.NewCodes(rowCount), nullCode)}
	for index := len(choices) - 1; index >= 0; index-- {
		choice, codes := choices[index], result.Codes
		newCodes := Fill(w.StepArena.NewCodes(choice.CodeLimit), nullCode)
		for code := range uint32(min(choice.EntryCount, choice.CodeLimit)) {
			if entry := choice.GetEntry(code); entry.Kind != value.Null {
				newCodes[code], entries, kinds = uint32(len(entries)), append(entries, entry), kinds|GetKindBits(entry)
			}
		}
		if choice.failure.Kind == value.Error {
			result.failure = choice.failure
		}
		if index < len(conditions) {
			truths, conditionCodes := conditions[index].Truths, conditions[index].Codes[:rowCount]
			for row, code := range choice.Codes[:rowCount] {
				codes[row] ^= (codes[row] ^ newCodes[code]) & -uint32(truths[conditionCodes[row]]&1)
			}
		} else {
			for row, code := range choice.Codes[:rowCount] {
				codes[row] ^= (codes[row] ^ newCodes[code]) & -uint32(ToByte(newCodes[code] != nullCode))
			}
		}
		w.Meter.Charge(2*rowCount + 10*choice.EntryCount)
	}
	for row, code := range result.Codes {
		result.Codes[row] = min(code, uint32(len(entries)))
	}
	result.Boxed, result.EntryCount, result.CodeLimit = entries, len(entries), len(entries)+1
	return w.UnboxEntries(result.DropUnusedEntries(&w.StepArena), kinds)
}
