package exec

import (
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// chooseArguments evaluates CASE or coalesce without a call for each row: the result has the entries of all arguments that can be
// chosen, and each row has a code of one of them. It returns nil if a condition has an Error.
func (w *workspace) chooseArguments(call *plan.Expression, vectors []*vector) *vector {
	rowCount := 0
	for _, v := range vectors {
		if v != nil {
			rowCount = len(v.codes)
		}
	}
	// Choice i is taken if conditions[i] is true or, for coalesce, if it is not NULL. A last one may have no condition.
	var choices, conditions []*vector
	entryCount := 0
	for index, v := range vectors {
		if v == nil {
			v = newConstantVector(call.Arguments[index].Constant, rowCount)
			if v.boxed[0].Kind == value.Error {
				v.failure = v.boxed[0]
			}
		}
		if call.Kernel.Choice == function.FirstPresent || index%2 == 1 || index == len(vectors)-1 {
			choices, entryCount = append(choices, v), entryCount+v.entryCount
		} else if conditions = append(conditions, w.convertToTruths(v)); v.failure.Kind == value.Error {
			return nil
		}
	}
	// The choices are applied from the last to the first, so that the first that is taken remains. nullCode is past every entry.
	entries, nullCode, kinds := w.stepArena.newValues(entryCount)[:0], uint32(entryCount), uint(0)
	result := &vector{codes: fill(w.stepArena.newCodes(rowCount), nullCode)}
	for index := len(choices) - 1; index >= 0; index-- {
		choice, codes := choices[index], result.codes
		newCodes := fill(w.stepArena.newCodes(choice.codeLimit), nullCode)
		for code := range uint32(min(choice.entryCount, choice.codeLimit)) {
			if entry := choice.getEntry(code); entry.Kind != value.Null {
				newCodes[code], entries, kinds = uint32(len(entries)), append(entries, entry), kinds|getKindBits(entry)
			}
		}
		if choice.failure.Kind == value.Error {
			result.failure = choice.failure
		}
		if index < len(conditions) {
			truths, conditionCodes := conditions[index].truths, conditions[index].codes[:rowCount]
			for row, code := range choice.codes[:rowCount] {
				codes[row] ^= (codes[row] ^ newCodes[code]) & -uint32(truths[conditionCodes[row]]&1)
			}
		} else {
			for row, code := range choice.codes[:rowCount] {
				codes[row] ^= (codes[row] ^ newCodes[code]) & -uint32(toByte(newCodes[code] != nullCode))
			}
		}
		w.meter.Charge(2*rowCount + 10*choice.entryCount)
	}
	for row, code := range result.codes {
		result.codes[row] = min(code, uint32(len(entries)))
	}
	result.boxed, result.entryCount, result.codeLimit = entries, len(entries), len(entries)+1
	return w.unboxEntries(result.dropUnusedEntries(&w.stepArena), kinds)
}
