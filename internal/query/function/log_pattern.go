package function

import (
	"strings"

	"github.com/zorvane/zorvane/internal/query/pattern"
	"github.com/zorvane/zorvane/internal/query/value"
)

// MatchLogPattern is true if the text of its subject has the pattern in its second argument.
const MatchLogPattern = "match log pattern"

func registerLogPatternFunctions() {
	// The optional argument has one pattern per line. A line that matches exactly one of them yields that pattern.
	register("log_pattern", Function{Signature: "s|s", prepare: func(kernel *Kernel, a []value.Value) error {
		var index *pattern.Index
		if len(a) > 1 {
			index = newPatternIndex(kernel, strings.Split(a[1].Text, "\n"))
		}
		kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
			meter.Charge(100 + 3*len(a[0].Text))
			line := pattern.Mask(a[0].Text)
			if index != nil {
				if match, isUnique := index.FindUniqueMatch(line, meter.Charge); isUnique {
					line = match
				}
			}
			return value.NewString(line)
		}
		return nil
	}})
	register(MatchLogPattern, Function{Signature: "xs", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error {
		index := newPatternIndex(kernel, []string{pattern.CollapseSpaces(a[1].Text)})
		kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
			meter.Charge(100 + 3*len(a[0].Text))
			_, isMatch := index.FindUniqueMatch(pattern.Mask(a[0].String()), meter.Charge)
			return value.NewBool(isMatch)
		}
		return nil
	}})
}

func newPatternIndex(kernel *Kernel, patterns []string) *pattern.Index {
	for _, text := range patterns {
		kernel.PreparationCost += 40 * len(text)
	}
	return pattern.NewIndex(patterns)
}
