package exec

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
	"github.com/zorvane/zorvane/internal/segment/token"
)

// Each probed token costs one small read. A token that is not probed counts as present.
const (
	maxProbesPerPhrase = 4
	maxProbesPerFile   = 64
)

// pruner decides from a file's indexes whether a predicate can be true for a
// row of a row group. It never answers no when a row matches.
type pruner struct {
	*workspace
	footer *segment.Footer
	source Source
	// tokens says, for each probed token hash, which row groups may contain it.
	tokens map[uint64][]bool
	// isExcludedByFilter is set whenever a token filter answers no.
	isExcludedByFilter bool
}

func getTimeRange(rowGroup *segment.RowGroup) plan.TimeRange {
	return plan.TimeRange{Min: rowGroup.MinTime, Max: rowGroup.MaxTime}
}

// selectRowGroups implements Executor.SelectRowGroups.
func (e *Executor) selectRowGroups(ctx context.Context, w *workspace, footer *segment.Footer, source Source) []int {
	p, rowGroups := pruner{workspace: w, footer: footer, source: source}, footer.RowGroups
	selected, isProbed := make([]int, 0, len(rowGroups)), false
	for index := range rowGroups {
		if !e.GetNeededRange().Overlaps(getTimeRange(&rowGroups[index])) {
			e.stats.RowGroupsPrunedByTime++
			continue
		}
		// The filters are read at the first row group that the statistics allow. They then decide most others at less cost.
		p.isExcludedByFilter = false
		mayMatch := e.disableIndexes || p.mayMatchAll(e.plan.Filter, index)
		if mayMatch && !e.disableIndexes && !isProbed && rowGroups[index].HasFilter {
			p.probeFilters(ctx, e.plan.Filter, &e.stats)
			isProbed, mayMatch = true, p.mayMatchAll(e.plan.Filter, index)
		}
		switch {
		case mayMatch:
			selected = append(selected, index)
		case p.isExcludedByFilter:
			e.stats.RowGroupsPrunedByBloom++
		default:
			e.stats.RowGroupsPrunedByStatistics++
		}
	}
	switch e.plan.TimeOrder {
	case plan.NewestFirst:
		slices.SortFunc(selected, func(a, b int) int { return cmp.Compare(rowGroups[b].MaxTime, rowGroups[a].MaxTime) })
	case plan.OldestFirst:
		slices.SortFunc(selected, func(a, b int) int { return cmp.Compare(rowGroups[a].MinTime, rowGroups[b].MinTime) })
	}
	return selected
}

// getConstraint returns the constraint that predicate puts directly on a stored value, or nil.
func getConstraint(predicate *plan.Expression) *function.Constraint {
	if predicate.Operation == plan.AnyField || predicate.Operation == plan.Call && predicate.Arguments[0].Operation == plan.Field {
		return predicate.Kernel.Constraint
	}
	return nil
}

// IsLookup reports whether p is worth reading the token filters of all its files for, before any scan. A query that can stop
// early is so only if it names an identifier, since a common word fills its LIMIT from the first file.
func IsLookup(p *plan.Plan) bool {
	if p.Shape != plan.Events || len(appendProbes(nil, p.Filter)) == 0 {
		return false
	}
	return p.TimeOrder == plan.Unordered || slices.ContainsFunc(p.Filter, containsIdentifier)
}

// HasCheapFilter reports whether the filter of p, if any, only compares fields with constants, and names no identifier, which would
// leave too few rows for their rendering to matter.
func HasCheapFilter(p *plan.Plan) bool {
	return !slices.ContainsFunc(p.Filter, func(predicate *plan.Expression) bool {
		return !isComparison(predicate) || containsIdentifier(predicate)
	})
}

// isComparison reports whether expression consists of comparisons of fields and constants, and of logical operators.
func isComparison(expression *plan.Expression) bool {
	if expression.Operation != plan.Call {
		return expression.Operation == plan.Field || expression.Operation == plan.Constant
	}
	isCheap := expression.Kernel.Accepts != nil || slices.Contains([]string{"and", "or", "not", "is true", "is null", "in", "has_value"}, expression.Name)
	return isCheap && !slices.ContainsFunc(expression.Arguments, func(argument *plan.Expression) bool { return !isComparison(argument) })
}

// containsIdentifier reports whether a string constant in expression has a token of 6 or more bytes with a digit.
func containsIdentifier(expression *plan.Expression) bool {
	const minIdentifierSize = 6
	for text := range strings.FieldsFuncSeq(expression.Constant.Text, func(character rune) bool { return !token.IsTokenRune(character) }) {
		if len(text) >= minIdentifierSize && strings.ContainsAny(text, "0123456789") {
			return true
		}
	}
	return slices.ContainsFunc(expression.Arguments, containsIdentifier)
}

// appendProbes appends the token hashes that mayMatch can use for predicates.
func appendProbes(hashes []uint64, predicates []*plan.Expression) []uint64 {
	for _, predicate := range predicates {
		if predicate.IsCall("and") || predicate.IsCall("or") || predicate.IsCall("is true") {
			hashes = appendProbes(hashes, predicate.Arguments)
		} else if constraint := getConstraint(predicate); constraint != nil && len(constraint.TokenSets) <= maxProbesPerFile {
			for _, set := range constraint.TokenSets {
				// The last tokens of a path, a name or a message tend to be the rarest.
				hashes = append(hashes, set[max(0, len(set)-maxProbesPerPhrase):]...)
			}
		}
	}
	return hashes
}

func (p *pruner) probeFilters(ctx context.Context, predicates []*plan.Expression, stats *Stats) {
	var hashes []uint64
	var ranges []segment.Range
	for _, hash := range appendProbes(nil, predicates) {
		if len(hashes) < maxProbesPerFile && !slices.Contains(hashes, hash) {
			if location, ok := p.footer.GetFilterRange(hash); ok {
				hashes, ranges = append(hashes, hash), append(ranges, location)
			}
		}
	}
	if len(hashes) == 0 {
		return
	}
	p.tokens = make(map[uint64][]bool, len(hashes))
	for index, data := range p.readRanges(ctx, p.source, ranges, stats) {
		candidates := fill(make([]bool, len(p.footer.RowGroups)), true)
		abortOnError(p.footer.ProbeFilter(hashes[index], data, candidates))
		p.tokens[hashes[index]] = candidates
	}
}

func (p *pruner) mayMatchAll(predicates []*plan.Expression, rowGroup int) bool {
	return !slices.ContainsFunc(predicates, func(predicate *plan.Expression) bool { return !p.mayMatch(predicate, rowGroup) })
}

func (p *pruner) mayMatch(predicate *plan.Expression, rowGroup int) bool {
	p.meter.Charge(200)
	constraint := getConstraint(predicate)
	switch {
	case predicate.Operation == plan.Constant:
		return function.ToCondition(predicate.Constant).IsTrue()
	case predicate.IsCall("and") || predicate.IsCall("is true"):
		return p.mayMatchAll(predicate.Arguments, rowGroup)
	case predicate.IsCall("or"):
		return slices.ContainsFunc(predicate.Arguments, func(operand *plan.Expression) bool { return p.mayMatch(operand, rowGroup) })
	case predicate.IsCall("not") && predicate.Arguments[0].IsCall("is null"):
		return !p.isAlwaysNull(predicate.Arguments[0].Arguments[0], rowGroup)
	case predicate.Operation == plan.AnyField:
		return constraint == nil || p.mayHaveTokens(constraint, rowGroup) && p.mayMatchAnyChunk(constraint.TokenSets, rowGroup)
	case constraint == nil || predicate.Arguments[0].IsEventTime():
		return !p.isAlwaysNull(predicate, rowGroup)
	case constraint.Kinds == 1<<value.String && !p.mayHaveTokens(constraint, rowGroup):
		return false
	}
	p.chunks = p.footer.AppendChunks(p.chunks[:0], rowGroup, predicate.Arguments[0].Name)
	return slices.ContainsFunc(p.chunks, func(chunk segment.Chunk) bool {
		kind := valueKinds[chunk.Kind]
		switch {
		case !constraint.AllowsKind(kind):
			return false
		case chunk.Kind == batch.KindString:
			return p.mayHaveTokens(constraint, rowGroup) && p.mayMatchChunk(&chunk, constraint.TokenSets, rowGroup)
		case !chunk.HasBounds || chunk.Kind == batch.KindArray || constraint.MayMatchBetween == nil:
			return true
		case chunk.Kind == batch.KindFloat:
			return constraint.MayMatchBetween(value.NewFloat(chunk.MinFloat), value.NewFloat(chunk.MaxFloat))
		}
		return constraint.MayMatchBetween(value.Value{Kind: kind, Bits: chunk.MinInt}, value.Value{Kind: kind, Bits: chunk.MaxInt})
	})
}

func (p *pruner) mayHaveTokens(constraint *function.Constraint, rowGroup int) bool {
	isAbsent := func(hash uint64) bool { return p.tokens[hash] != nil && !p.tokens[hash][rowGroup] }
	return constraint == nil || p.recordAnswer(allowsTokenSets(constraint.TokenSets, isAbsent))
}

func (p *pruner) recordAnswer(mayMatch bool) bool {
	p.isExcludedByFilter = p.isExcludedByFilter || !mayMatch
	return mayMatch
}

// allowsTokenSets reports whether tokenSets is nil, or has a set without an absent token.
func allowsTokenSets(tokenSets [][]uint64, isAbsent func(hash uint64) bool) bool {
	return tokenSets == nil || slices.ContainsFunc(tokenSets, func(set []uint64) bool { return !slices.ContainsFunc(set, isAbsent) })
}

// isAlwaysNull reports whether expression is NULL in every row because a field that it needs is absent.
func (p *pruner) isAlwaysNull(expression *plan.Expression, rowGroup int) bool {
	if p.meter.Charge(50); expression.Operation == plan.Field {
		p.chunks = p.footer.AppendChunks(p.chunks[:0], rowGroup, expression.Name)
		return len(p.chunks) == 0
	}
	return expression.Operation == plan.Call && !expression.Kernel.AcceptsNull &&
		slices.ContainsFunc(expression.Arguments, func(argument *plan.Expression) bool { return p.isAlwaysNull(argument, rowGroup) })
}
