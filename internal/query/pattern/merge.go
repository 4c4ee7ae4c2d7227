package pattern

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
)

// A position holds codes if at most one event in maxOtherNumberShare has another number there, and there are at most maxCodeCount of them.
const maxOtherNumberShare, maxCodeCount = 10, 64

// Group is a pattern, and the rows of counts that it covers.
//
// Invariant: a line that was counted matches the pattern of its group and no other, so a search for the pattern finds the counted events.
type Group struct {
	tokens []string
	rows   []row
}

// row counts the events with one masked line or, if isPattern is set, all that match one pattern.
type row struct {
	api.Pattern
	tokens    []string
	isPattern bool
}

// Merge groups counts of masked lines. Those whose text is in appliedPatterns count the lines that match that pattern instead.
func Merge(counts []api.Pattern, appliedPatterns []api.Pattern) []*Group {
	isApplied := map[string]bool{}
	for _, applied := range appliedPatterns {
		isApplied[applied.Pattern] = true
	}
	groups := make([]*Group, len(counts))
	for index, count := range counts {
		r := row{Pattern: count, isPattern: isApplied[count.Pattern]}
		r.tokens = splitTokens(count.Pattern, !r.isPattern)
		groups[index] = newGroup(r)
	}
	groups = joinEqualGroups(groups)
	lines := make([][]string, len(groups))
	for index, group := range groups {
		lines[index] = group.tokens
	}
	maskVariables(lines)
	var merged []*Group
	for _, group := range resolveOverlaps(joinEqualGroups(groups)) {
		merged = append(merged, group.splitByCodes()...)
	}
	return merged
}

// newGroup returns the group of r alone, with numberWildcard for each number.
func newGroup(r row) *Group {
	tokens := slices.Clone(r.tokens)
	for position, token := range tokens {
		if getParent(token) == numberWildcard {
			tokens[position] = numberWildcard
		}
	}
	return &Group{tokens: tokens, rows: []row{r}}
}

func (g *Group) formatPattern() string { return strings.Join(g.tokens, "") }

func joinEqualGroups(groups []*Group) (joined []*Group) {
	groupsByPattern := map[string]*Group{}
	for _, group := range groups {
		if text := group.formatPattern(); groupsByPattern[text] != nil {
			groupsByPattern[text].rows = append(groupsByPattern[text].rows, group.rows...)
		} else {
			groupsByPattern[text], joined = group, append(joined, group)
		}
	}
	return joined
}

// resolveOverlaps establishes the invariant of Group for the patterns with Wildcard. Each step removes a group or such a pattern.
func resolveOverlaps(groups []*Group) []*Group {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		var index indexNode
		for id, group := range groups {
			if slices.Contains(group.tokens, Wildcard) {
				index.addPattern(group.tokens, id)
			}
		}
		var separated []*Group
		for id, group := range groups {
			otherID := -1
			for rowIndex := 0; rowIndex < len(group.rows) && otherID < 0; rowIndex++ {
				index.visitOverlaps(group.rows[rowIndex].tokens, func(candidateID int) {
					if candidateID != id && groups[candidateID].rows != nil {
						otherID = max(otherID, candidateID)
					}
				})
			}
			if otherID >= 0 {
				separated, hasChanged = append(separated, resolveOverlap(groups[otherID], group)...), true
			}
		}
		groups = joinEqualGroups(append(slices.DeleteFunc(groups, func(group *Group) bool { return group.rows == nil }), separated...))
	}
	return groups
}

// resolveOverlap moves the rows of b to a, which has the same shape. If the pattern of both would be mostly variables, it would hide
// unrelated lines. Then resolveOverlap instead empties the smaller group, and returns a new one for each of its rows.
func resolveOverlap(a, b *Group) (separated []*Group) {
	joined, constantExcess := slices.Clone(a.tokens), 0
	for position, token := range b.tokens {
		if joined[position] != token {
			joined[position] = Wildcard
		}
		if joined[position] == Wildcard {
			constantExcess--
		} else if isWord(token) && !isWildcard(token) {
			constantExcess++
		}
	}
	if constantExcess < 0 && !slices.Equal(joined, a.tokens) && !slices.Equal(joined, b.tokens) {
		if a.estimateLineCount() < b.estimateLineCount() {
			b = a
		}
		if b.estimateLineCount() < math.MaxInt {
			for _, r := range b.rows {
				separated = append(separated, newGroup(r))
			}
			b.rows = nil
			return separated
		}
	}
	a.tokens, a.rows, b.rows = joined, append(a.rows, b.rows...), nil
	return nil
}

// estimateLineCount returns math.MaxInt if a row stands for an unknown number of lines.
func (g *Group) estimateLineCount() int {
	if slices.ContainsFunc(g.rows, func(r row) bool { return r.isPattern }) {
		return math.MaxInt
	}
	return len(g.rows)
}

// splitByCodes returns one group for each combination of values in the positions that hold codes.
func (g *Group) splitByCodes() []*Group {
	var codePositions []int
	for position, token := range g.tokens {
		if token == numberWildcard && g.holdsCodes(position) {
			codePositions = append(codePositions, position)
		}
	}
	if codePositions == nil {
		return []*Group{g}
	}
	groups := make([]*Group, len(g.rows))
	for index, r := range g.rows {
		groups[index] = &Group{tokens: slices.Clone(g.tokens), rows: []row{r}}
		for _, position := range codePositions {
			groups[index].tokens[position] = r.tokens[position]
		}
	}
	return joinEqualGroups(groups)
}

func (g *Group) holdsCodes(position int) bool {
	var eventCount, otherCount int64
	codes := map[string]bool{}
	for _, r := range g.rows {
		switch eventCount += r.Count + r.BaselineCount; r.tokens[position] {
		case numberWildcard:
			return false
		case maskedWildcard:
			otherCount += r.Count + r.BaselineCount
		default:
			codes[r.tokens[position]] = true
		}
	}
	return otherCount*maxOtherNumberShare <= eventCount && len(codes) <= maxCodeCount
}

// ListMergedPatterns returns the patterns, with their counts, that stand for several masked lines, with those first that stand for the most, up to maxBytes.
func ListMergedPatterns(groups []*Group, maxBytes int) (patterns []api.Pattern) {
	lineCounts := map[*Group]int{}
	for _, group := range groups {
		lineCounts[group] = group.estimateLineCount()
	}
	for _, group := range slices.SortedStableFunc(slices.Values(groups), func(a, b *Group) int { return cmp.Compare(lineCounts[b], lineCounts[a]) }) {
		text := group.formatPattern()
		if maxBytes -= len(text) + 1; maxBytes < 0 || lineCounts[group] == 1 && !slices.Contains(group.tokens, Wildcard) {
			break
		}
		patterns = append(patterns, group.sumCounts(text))
	}
	return patterns
}

func (g *Group) sumCounts(text string) api.Pattern {
	sum := api.Pattern{Pattern: text}
	for _, r := range g.rows {
		sum.Count, sum.BaselineCount = sum.Count+r.Count, sum.BaselineCount+r.BaselineCount
	}
	return sum
}

// SummarizeGroups returns the pattern and the counts of each group. A pattern has Wildcard for a number too, except where it would
// then match a line of another group, as "job <*>" matches "job failed".
func SummarizeGroups(groups []*Group) []api.Pattern {
	var index indexNode
	shownTokens := make([][]string, len(groups))
	for id, group := range groups {
		shownTokens[id] = slices.Clone(group.tokens)
		for position, token := range group.tokens {
			if isWildcard(token) {
				shownTokens[id][position] = Wildcard
			}
		}
		if !slices.Equal(shownTokens[id], group.tokens) {
			index.addPattern(shownTokens[id], id)
		}
	}
	patterns := make([]api.Pattern, len(groups))
	for id, group := range groups {
		for _, r := range group.rows {
			index.visitOverlaps(r.tokens, func(otherID int) {
				for position, token := range groups[otherID].tokens {
					if otherID != id && !includesToken(token, r.tokens[position]) {
						shownTokens[otherID][position] = token
					}
				}
			})
		}
	}
	for id, tokens := range shownTokens {
		patterns[id] = groups[id].sumCounts(strings.Join(tokens, ""))
	}
	return patterns
}
