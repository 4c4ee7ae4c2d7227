package pattern

import (
	"cmp"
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
func Merge(counts []api.Pattern, appliedPatterns []string) []*Group {
	isApplied := map[string]bool{}
	for _, text := range appliedPatterns {
		isApplied[text] = true
	}
	groups := make([]*Group, len(counts))
	for index, count := range counts {
		r := row{Pattern: count, isPattern: isApplied[count.Pattern]}
		r.tokens = splitTokens(count.Pattern, !r.isPattern)
		groups[index] = &Group{tokens: generalizeNumbers(r.tokens), rows: []row{r}}
	}
	groups = joinEqualGroups(groups)
	lines := make([][]string, len(groups))
	for index, group := range groups {
		lines[index] = group.tokens
	}
	maskVariables(lines)
	var merged []*Group
	for _, group := range joinOverlappingGroups(joinEqualGroups(groups)) {
		merged = append(merged, group.splitByCodes()...)
	}
	return merged
}

func generalizeNumbers(tokens []string) []string {
	general := slices.Clone(tokens)
	for position, token := range general {
		if getParent(token) == numberWildcard {
			general[position] = numberWildcard
		}
	}
	return general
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

// joinOverlappingGroups establishes the invariant of Group for the patterns with Wildcard.
func joinOverlappingGroups(groups []*Group) []*Group {
	for hasJoined := true; hasJoined; {
		hasJoined = false
		var index indexNode
		for id, group := range groups {
			if slices.Contains(group.tokens, Wildcard) {
				index.addPattern(group.tokens, id)
			}
		}
		for id, group := range groups {
			targetID := -1
			for _, r := range group.rows {
				index.visitOverlaps(r.tokens, func(otherID int) {
					if otherID != id && groups[otherID].rows != nil {
						targetID = max(targetID, otherID)
					}
				})
			}
			if targetID >= 0 {
				groups[targetID].absorbGroup(group)
				hasJoined = true
			}
		}
		groups = slices.DeleteFunc(groups, func(group *Group) bool { return group.rows == nil })
	}
	return groups
}

// absorbGroup moves the rows of other, which has the same shape, to g.
func (g *Group) absorbGroup(other *Group) {
	for position, token := range other.tokens {
		if g.tokens[position] != token {
			g.tokens[position] = Wildcard
		}
	}
	g.rows, other.rows = append(g.rows, other.rows...), nil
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

// ListMergedPatterns returns the patterns that stand for several masked lines, with those first that stand for the most, up to maxBytes.
func ListMergedPatterns(groups []*Group, maxBytes int) (patterns []string) {
	// A pattern that was applied before stands for an unknown number.
	estimateLineCount := func(group *Group) int {
		if slices.ContainsFunc(group.rows, func(r row) bool { return r.isPattern }) {
			return maxBytes
		}
		return len(group.rows)
	}
	lineCounts := map[*Group]int{}
	for _, group := range groups {
		lineCounts[group] = estimateLineCount(group)
	}
	for _, group := range slices.SortedStableFunc(slices.Values(groups), func(a, b *Group) int { return cmp.Compare(lineCounts[b], lineCounts[a]) }) {
		text := group.formatPattern()
		if maxBytes -= len(text) + 1; maxBytes < 0 || lineCounts[group] == 1 && !slices.Contains(group.tokens, Wildcard) {
			break
		}
		patterns = append(patterns, text)
	}
	return patterns
}

// SummarizeGroups returns the pattern and the counts of each group. A pattern has Wildcard for every variable, unless it would then
// match a line of another group, as "job <*>" matches "job failed".
func SummarizeGroups(groups []*Group) []api.Pattern {
	var index indexNode
	patterns := make([]api.Pattern, len(groups))
	for id, group := range groups {
		general := slices.Clone(group.tokens)
		for position, token := range general {
			if isWildcard(token) {
				general[position] = Wildcard
			}
		}
		if patterns[id].Pattern = strings.Join(general, ""); !slices.Equal(general, group.tokens) {
			index.addPattern(general, id)
		}
	}
	isAmbiguous := make([]bool, len(groups))
	for id, group := range groups {
		for _, r := range group.rows {
			patterns[id].Count, patterns[id].BaselineCount = patterns[id].Count+r.Count, patterns[id].BaselineCount+r.BaselineCount
			index.visitOverlaps(r.tokens, func(otherID int) { isAmbiguous[otherID] = isAmbiguous[otherID] || otherID != id })
		}
	}
	for id, group := range groups {
		if isAmbiguous[id] {
			patterns[id].Pattern = group.formatPattern()
		}
	}
	return patterns
}
