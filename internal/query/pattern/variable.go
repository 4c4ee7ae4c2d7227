package pattern

import (
	"maps"
	"slices"
	"strings"
)

const (
	// minVariantCount is the number of different words that a position must have to be a variable. Fewer are often alternatives that
	// matter, such as "started" and "failed".
	minVariantCount = 8
	// minConstantBytes keeps a few unrelated short messages apart.
	minConstantBytes = 8
	// maxVariantShare is the inverse of the share of the lines from which one word forms a pattern of its own.
	maxVariantShare = 64
	// maxSurveyedTokenCount bounds the work of one merge, to about 100 ms. Only text that is nearly random reaches it.
	maxSurveyedTokenCount = 2_000_000
)

// maskVariables replaces the variable words of lines by Wildcard, in place. The lines are distinct, and have numberWildcard for each number.
func maskVariables(lines [][]string) {
	// Only lines that differ in nothing but words can have a pattern in common.
	linesByShape := map[string][][]string{}
	for _, tokens := range lines {
		var shape strings.Builder
		for _, token := range tokens {
			if isWord(token) {
				token = "w"
			}
			shape.WriteString(token)
		}
		linesByShape[shape.String()] = append(linesByShape[shape.String()], tokens)
	}
	// Each shape has a share of the work, so that random text cannot prevent the patterns of other lines.
	for _, group := range linesByShape {
		remainingTokenCount := maxSurveyedTokenCount / len(lines) * len(group)
		maskVariablesOfShape(group, &remainingTokenCount)
	}
}

// maskVariablesOfShape either finds that lines are one pattern, or separates those with the most common words from the others. The
// words of a statement are in more distinct lines than its variables are, however many variables it has.
func maskVariablesOfShape(lines [][]string, remainingTokenCount *int) {
	for len(lines) >= minVariantCount && *remainingTokenCount > 0 {
		survey := surveyPositions(lines)
		*remainingTokenCount -= len(lines) * len(survey.variablePositions)
		if survey.isOnePattern(len(lines)) {
			for _, tokens := range lines {
				for _, position := range survey.variablePositions {
					tokens[position] = Wildcard
				}
			}
			return
		}
		groups, minGroupSize := map[string][][]string{}, max(minVariantCount, survey.topCount/2)
		lines = slices.DeleteFunc(lines, func(tokens []string) bool {
			word := tokens[survey.topPosition]
			if survey.topPositionCounts[word] >= minGroupSize {
				groups[word] = append(groups[word], tokens)
			}
			return groups[word] != nil
		})
		if len(groups) == 0 {
			return
		}
		for _, word := range slices.Sorted(maps.Keys(groups)) {
			maskVariablesOfShape(groups[word], remainingTokenCount)
		}
	}
}

// positionSurvey describes the words in each position of lines of one shape.
type positionSurvey struct {
	variablePositions                []int
	constantWordCount, constantBytes int
	// fewestVariantCount is the smallest number of words in one of variablePositions.
	fewestVariantCount int
	// The most common word in variablePositions is in topCount lines, at topPosition. topPositionCounts has every word there.
	topCount, topPosition int
	topPositionCounts     map[string]int
}

func surveyPositions(lines [][]string) positionSurvey {
	survey := positionSurvey{fewestVariantCount: len(lines)}
	for position, first := range lines[0] {
		if !slices.ContainsFunc(lines, func(tokens []string) bool { return tokens[position] != first }) {
			if isWord(first) && !isWildcard(first) {
				survey.constantWordCount, survey.constantBytes = survey.constantWordCount+1, survey.constantBytes+len(first)
			}
			continue
		}
		counts := map[string]int{}
		for _, tokens := range lines {
			if counts[tokens[position]]++; counts[tokens[position]] > survey.topCount {
				survey.topCount, survey.topPosition, survey.topPositionCounts = counts[tokens[position]], position, counts
			}
		}
		survey.variablePositions, survey.fewestVariantCount = append(survey.variablePositions, position), min(survey.fewestVariantCount, len(counts))
	}
	return survey
}

// isOnePattern requires more lines for each further variable, and if there is little constant text, since different statements may
// then explain the lines too.
func (s *positionSurvey) isOnePattern(lineCount int) bool {
	requiredCounts, doubtCount := [...]int{minVariantCount, minVariantCount * 8, minVariantCount * 64}, len(s.variablePositions)-1
	if s.constantBytes < minConstantBytes {
		doubtCount++
	}
	if len(s.variablePositions) > s.constantWordCount {
		doubtCount = len(requiredCounts)
	}
	return s.constantWordCount > 0 && s.fewestVariantCount >= minVariantCount &&
		lineCount >= requiredCounts[min(doubtCount, len(requiredCounts)-1)] && s.topCount < max(minVariantCount, lineCount/maxVariantShare)
}
