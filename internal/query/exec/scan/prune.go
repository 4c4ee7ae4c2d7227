package scan

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// Each probed token costs one small read. A token that is not probed counts as present.
const (
	maxProbesPerPhrase = 4
	maxProbesPerFile   = 64
)

// maxUnprobedRowGroups is the number of row groups that a [LatencySource] may read in place of a file's token filters.
const maxUnprobedRowGroups = 2

// pruner decides from a file's indexes whether a predicate can be true for a
// row of a row group. It never answers no when a row matches.
type pruner struct {
	*vector.Workspace
	footer *segment.Footer
	source Source
	// tokens says, for each probed token hash, which row groups may contain it.
	tokens map[uint64][]bool
	// isExcludedByFilter is set whenever a token filter answers no.
	isExcludedByFilter bool
}

// GetTimeRange returns the bounds of _time in rowGroup.
func GetTimeRange(rowGroup *segment.RowGroup) plan.TimeRange {
	return plan.TimeRange{Min: rowGroup.MinTime, Max: rowGroup.MaxTime}
}

// SelectRowGroups returns the row groups that overlap needed and that no index excludes, in the plan's TimeOrder.
func (s *Scanner) SelectRowGroups(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, needed plan.TimeRange) []int {
	p, rowGroups := pruner{Workspace: w, footer: footer, source: source}, footer.RowGroups
	selected, isProbed := make([]int, 0, len(rowGroups)), false
	for index := range rowGroups {
		if !s.mayHaveRows(source, index, GetTimeRange(&rowGroups[index]), needed) {
			s.Stats.RowGroupsPrunedByTime++
			continue
		}
		// The filters are read at the first row group that the statistics allow. They then decide most others at less cost.
		p.isExcludedByFilter = false
		mayMatch := s.DisableIndexes || p.mayMatchAll(s.Plan.Filter, index)
		if mayMatch && !s.DisableIndexes && !isProbed && rowGroups[index].HasFilter {
			isProbed = s.skipsTokenFilters(&p, needed) || p.probeFilters(ctx, s.Plan.Filter, index, &s.Stats)
			mayMatch = !isProbed || p.mayMatchAll(s.Plan.Filter, index)
		}
		switch {
		case mayMatch:
			selected = append(selected, index)
		case p.isExcludedByFilter:
			s.Stats.RowGroupsPrunedByBloom++
		default:
			s.Stats.RowGroupsPrunedByStatistics++
		}
	}
	switch s.Plan.TimeOrder {
	case plan.NewestFirst:
		slices.SortFunc(selected, func(a, b int) int { return cmp.Compare(rowGroups[b].MaxTime, rowGroups[a].MaxTime) })
	case plan.OldestFirst:
		slices.SortFunc(selected, func(a, b int) int { return cmp.Compare(rowGroups[a].MinTime, rowGroups[b].MinTime) })
	}
	return selected
}

// LatencySource is implemented by a [Source] that knows when a round trip costs more than reading a few chunks.
type LatencySource interface {
	IsLatencyBound() bool
}

// skipsTokenFilters reports whether the footer has located the filter's values in so few row groups that reading the token filters
// first would only delay the read of those.
func (s *Scanner) skipsTokenFilters(p *pruner, needed plan.TimeRange) bool {
	if source, isKnown := p.source.(LatencySource); !isKnown || !source.IsLatencyBound() {
		return false
	}
	allowedCount, excludedCount := 0, 0
	for index := 0; index < len(p.footer.RowGroups) && allowedCount <= maxUnprobedRowGroups; index++ {
		switch {
		case !needed.Overlaps(GetTimeRange(&p.footer.RowGroups[index])):
		case p.mayMatchAll(s.Plan.Filter, index):
			allowedCount++
		default:
			excludedCount++
		}
	}
	return allowedCount <= min(maxUnprobedRowGroups, excludedCount)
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
	if p.Shape != plan.Events || len(appendProbes(nil, p.Filter, nil)) == 0 {
		return false
	}
	return p.TimeOrder == plan.Unordered || slices.ContainsFunc(p.Filter, containsIdentifier)
}

// NamesIdentifier reports whether token filters can test a conjunct of p that names an identifier.
func NamesIdentifier(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Filter, func(predicate *plan.Expression) bool {
		return containsIdentifier(predicate) && len(appendProbes(nil, []*plan.Expression{predicate}, nil)) > 0
	})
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
	} else if expression.IsSearchFallback() {
		return true
	}
	isCheap := expression.Kernel.Accepts != nil || slices.Contains([]string{"and", "or", "not", "is true", "is null", "in", "has_value", function.SearchValue, function.IsLevel}, expression.Name)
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

// appendProbes appends the token hashes that mayMatch can use for predicates, except those for which isSkipped, if set, is true.
func appendProbes(hashes []uint64, predicates []*plan.Expression, isSkipped func(*plan.Expression) bool) []uint64 {
	for _, predicate := range predicates {
		if isSkipped != nil && isSkipped(predicate) {
			continue
		} else if predicate.IsCall("and") || predicate.IsCall("or") || predicate.IsCall("is true") {
			hashes = appendProbes(hashes, predicate.Arguments, isSkipped)
		} else if constraint := cmp.Or(getConstraint(predicate), getFieldConstraint(predicate)); constraint != nil && len(constraint.TokenSets) <= maxProbesPerFile {
			for _, set := range constraint.TokenSets {
				// The last tokens of a path, a name or a message tend to be the rarest.
				for index, end := len(set)-1, len(hashes)+maxProbesPerPhrase; index >= 0 && len(hashes) < end; index-- {
					if index == 0 || set[index] != token.DeriveSecondHash(set[index-1]) {
						hashes = append(hashes, set[index])
					}
				}
			}
		}
	}
	return hashes
}

// probeFilters reads the file's token filters and reports true, unless the footer has a filter for each tested column of RowGroup.
func (p *pruner) probeFilters(ctx context.Context, predicates []*plan.Expression, rowGroup int, stats *queryresult.ScanStats) bool {
	hasColumnFilter := func(predicate *plan.Expression) bool {
		switch {
		case predicate.IsSearchFallback():
			return !p.mayMatch(predicate.Arguments[0], rowGroup)
		case getFieldConstraint(predicate) != nil:
			return !p.containsField(predicate, rowGroup, func() bool { return len(p.Chunks) != 1 || p.Chunks[0].Filter == nil })
		case predicate.Operation == plan.AnyField || getConstraint(predicate) == nil:
			return false
		}
		p.Chunks = p.footer.AppendChunks(p.Chunks[:0], rowGroup, predicate.Arguments[0].Name)
		return len(p.Chunks) == 1 && p.Chunks[0].Filter != nil
	}
	if len(appendProbes(nil, predicates, hasColumnFilter)) == 0 {
		return false
	}
	var hashes []uint64
	var ranges []segment.Range
	for _, hash := range appendProbes(nil, predicates, nil) {
		if len(hashes) < maxProbesPerFile && !slices.Contains(hashes, hash) {
			if location, ok := p.footer.GetFilterRange(hash); ok {
				hashes, ranges = append(hashes, hash), append(ranges, location)
			}
		}
	}
	if len(hashes) == 0 {
		return true
	}
	p.tokens = make(map[uint64][]bool, len(hashes))
	for index, data := range readRanges(ctx, p.Workspace, p.source, ranges, stats) {
		candidates := vector.Fill(make([]bool, len(p.footer.RowGroups)), true)
		vector.AbortOnError(p.footer.ProbeFilter(hashes[index], data, candidates))
		p.tokens[hashes[index]] = candidates
	}
	return true
}

func (p *pruner) mayMatchAll(predicates []*plan.Expression, rowGroup int) bool {
	return !slices.ContainsFunc(predicates, func(predicate *plan.Expression) bool { return !p.mayMatch(predicate, rowGroup) })
}

func (p *pruner) mayMatch(predicate *plan.Expression, rowGroup int) bool {
	p.Meter.Charge(200)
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
	case predicate.IsCall("is null") && predicate.Arguments[0].Operation == plan.Field:
		p.Chunks = p.footer.AppendChunks(p.Chunks[:0], rowGroup, predicate.Arguments[0].Name)
		return !isAlwaysPresent(p.Chunks)
	case getFieldConstraint(predicate) != nil:
		return p.mayMatchSomeField(predicate, getFieldConstraint(predicate), rowGroup)
	case constraint == nil || predicate.Arguments[0].IsEventTime():
		return !p.isAlwaysNull(predicate, rowGroup)
	case (constraint.Kinds == 1<<value.String || constraint.CoversArrays && !allowsScalars(constraint)) && !p.mayHaveTokens(constraint, rowGroup):
		return false
	case predicate.Operation == plan.AnyField:
		if _, hasFolded := p.footer.GetOverflowChunk(rowGroup); hasFolded {
			return true
		}
		p.Chunks = p.footer.AppendAllChunks(p.Chunks[:0], rowGroup)
		p.Meter.Charge(100 * len(p.Chunks))
	default:
		p.Chunks = p.footer.AppendChunks(p.Chunks[:0], rowGroup, predicate.Arguments[0].Name)
	}
	for index := range p.Chunks {
		if p.mayMatchChunk(constraint, &p.Chunks[index], rowGroup) {
			return true
		}
	}
	return false
}

// allowsScalars reports whether a value without tokens, a number or a boolean, can satisfy constraint.
func allowsScalars(constraint *function.Constraint) bool {
	return constraint.Kinds&^(1<<value.String|1<<value.Array) != 0
}

// isSearchable reports whether the token sets and the finder of constraint hold for the values of chunk.
func isSearchable(constraint *function.Constraint, chunk *segment.Chunk) bool {
	return chunk.Kind == batch.KindString || chunk.Kind == batch.KindArray && constraint.CoversArrays
}

// mayMatchChunk reports whether a value of one column may satisfy constraint.
func (p *pruner) mayMatchChunk(constraint *function.Constraint, chunk *segment.Chunk, rowGroup int) bool {
	kind := valueKinds[chunk.Kind]
	switch {
	case !constraint.AllowsColumn(chunk.Name, kind):
		return false
	case isSearchable(constraint, chunk):
		return p.mayHaveTokens(constraint, rowGroup) && p.testChunkFilter(chunk, constraint.TokenSets, rowGroup)
	case !chunk.HasBounds || constraint.MayMatchBetween == nil:
		return true
	case chunk.Kind == batch.KindFloat:
		return constraint.MayMatchBetween(value.NewFloat(chunk.MinFloat), value.NewFloat(chunk.MaxFloat))
	}
	return constraint.MayMatchBetween(value.Value{Kind: kind, Bits: chunk.MinInt}, value.Value{Kind: kind, Bits: chunk.MaxInt})
}

// getStoredTokenSets returns the token sets of constraint for the filters in a file. Those of version 1 have other tokens, and no compounds.
func getStoredTokenSets(footer *segment.Footer, constraint *function.Constraint) (sets [][]uint64) {
	if !footer.IsVersion1 {
		return constraint.TokenSets
	}
	if constraint.HasVersion1Tokens && len(constraint.TokenSets) <= maxProbesPerFile {
		for _, set := range constraint.TokenSets {
			sets = append(sets, slices.DeleteFunc(slices.Clone(set), token.MayBeCompound))
		}
	}
	return sets
}

func (p *pruner) mayHaveTokens(constraint *function.Constraint, rowGroup int) bool {
	isAbsent := func(hash uint64) bool { return p.tokens[hash] != nil && !p.tokens[hash][rowGroup] }
	return p.recordAnswer(allowsTokenSets(getStoredTokenSets(p.footer, constraint), isAbsent))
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
	if p.Meter.Charge(50); expression.Operation == plan.Field {
		p.Chunks = p.footer.AppendChunks(p.Chunks[:0], rowGroup, expression.Name)
		return len(p.Chunks) == 0
	} else if expression.IsCall("coalesce") {
		return len(p.listNeededChoices(expression, rowGroup)) == 0
	}
	return expression.Operation == plan.Call && !expression.Kernel.AcceptsNull &&
		slices.ContainsFunc(expression.Arguments, func(argument *plan.Expression) bool { return p.isAlwaysNull(argument, rowGroup) })
}
