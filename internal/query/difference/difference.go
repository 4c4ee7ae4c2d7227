// Package difference proposes the conditions on fields that distinguish a selection of events from a baseline, from samples of both.
// The caller counts the proposals exactly, and ranks them.
package difference

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/api"
)

const (
	// MinScore is the least difference between two shares that is reported. A pair must gain that much over each of its conditions.
	MinScore = 0.05
	// These bound the proposals, each of which costs a comparison per event.
	maxConditionCount, maxPairCount, maxValuesPerField = 24, 4, 3
	// A numeric field with more distinct values than maxCategoryCount gets a threshold too.
	maxCategoryCount = 8
	// maxTextBytes bounds a field's name and a value, and maxCellCount the values of one side's sample.
	maxTextBytes, maxCellCount = 256, 250_000
)

// Side is the selection or the baseline.
type Side int

// The values of Side.
const (
	Selection Side = iota
	Baseline
)

// Sample holds the scalar values of some events of both sides. The zero value is empty.
type Sample struct {
	// weights has each event's share of its side, which is negative for the baseline. So the score of some events is their sum.
	weights []float64
	// fields has the indexes of the events, by field and the JSON of its value.
	fields     map[string]map[string][]int
	cellCounts [2]int
}

// AddEvent adds the JSON object of an event that stands for share of its side. It keeps no reference to fields.
func (s *Sample) AddEvent(side Side, share float64, fields []byte) {
	if s.fields == nil {
		s.fields = map[string]map[string][]int{}
	}
	for name, value := range gjson.ParseBytes(fields).ForEach {
		if value.Type == gjson.JSON || value.Type == gjson.Null || name.Str == "" || max(len(name.Str), len(value.Raw)) > maxTextBytes || s.cellCounts[side] == maxCellCount {
			continue
		}
		s.cellCounts[side]++
		values := s.fields[name.Str]
		if values == nil {
			values = map[string][]int{}
			s.fields[strings.Clone(name.Str)] = values
		}
		text := strings.Clone(value.Raw)
		values[text] = append(values[text], len(s.weights))
	}
	if side == Baseline {
		share = -share
	}
	s.weights = append(s.weights, share)
}

type proposal struct {
	conditions []api.FieldCondition
	// events has the indexes of the matching events in ascending order.
	events []int
	score  float64
}

func (s *Sample) newProposal(events []int, conditions ...api.FieldCondition) proposal {
	p := proposal{conditions: conditions, events: events}
	for _, index := range events {
		p.score += s.weights[index]
	}
	return p
}

// selectBest returns up to count proposals with at least MinScore.
func selectBest(proposals []proposal, count int) []proposal {
	proposals = slices.DeleteFunc(proposals, func(p proposal) bool { return p.score < MinScore })
	slices.SortStableFunc(proposals, func(a, b proposal) int { return cmp.Compare(b.score, a.score) })
	return proposals[:min(count, len(proposals))]
}

// ProposeConditions returns single conditions and pairs of those, on the fields that are not excluded.
func (s *Sample) ProposeConditions(isExcluded func(field string) bool) (proposed [][]api.FieldCondition) {
	var singles, pairs []proposal
	for _, field := range slices.Sorted(maps.Keys(s.fields)) {
		ofField := s.proposeThreshold(field)
		for _, value := range slices.Sorted(maps.Keys(s.fields[field])) {
			ofField = append(ofField, s.newProposal(s.fields[field][value], api.FieldCondition{Field: field, Operator: "=", Value: json.RawMessage(value)}))
		}
		if ofField = selectBest(ofField, maxValuesPerField); len(ofField) > 0 && !isExcluded(field) {
			singles = append(singles, ofField...)
		}
	}
	singles = selectBest(singles, maxConditionCount)
	for index, first := range singles {
		for _, second := range singles[index+1:] {
			shared := slices.DeleteFunc(slices.Clone(first.events), func(event int) bool {
				_, isShared := slices.BinarySearch(second.events, event)
				return !isShared
			})
			if pair := s.newProposal(shared, first.conditions[0], second.conditions[0]); pair.score >= first.score+MinScore {
				pairs = append(pairs, pair)
			}
		}
	}
	for _, p := range slices.Concat(singles, selectBest(pairs, maxPairCount)) {
		proposed = append(proposed, p.conditions)
	}
	return proposed
}

// proposeThreshold returns the comparison with the best score among those that divide the field's numbers, if it has many.
// The mere presence of the field gains nothing, since the threshold is chosen by the shares among the events that have it.
func (s *Sample) proposeThreshold(field string) []proposal {
	type number struct {
		text   string
		value  float64
		shares [2]float64
	}
	var numbers []number
	var totals, below [2]float64
	for text, events := range s.fields[field] {
		if parsed := gjson.Parse(text); parsed.Type == gjson.Number {
			n := number{text: text, value: parsed.Num}
			for _, index := range events {
				n.shares[Selection] += max(s.weights[index], 0)
				n.shares[Baseline] -= min(s.weights[index], 0)
			}
			numbers, totals = append(numbers, n), [2]float64{totals[0] + n.shares[0], totals[1] + n.shares[1]}
		}
	}
	if len(numbers) <= maxCategoryCount || min(totals[0], totals[1]) == 0 {
		return nil
	}
	slices.SortFunc(numbers, func(a, b number) int { return cmp.Or(cmp.Compare(a.value, b.value), strings.Compare(a.text, b.text)) })
	bestIndex, bestGap := 0, 0.0
	for index, n := range numbers {
		if gap := below[Selection]/totals[Selection] - below[Baseline]/totals[Baseline]; math.Abs(gap) > math.Abs(bestGap) {
			bestIndex, bestGap = index, gap
		}
		below = [2]float64{below[0] + n.shares[0], below[1] + n.shares[1]}
	}
	const minGap = 0.2 // The best of many thresholds has a gap by chance.
	if math.Abs(bestGap) < minGap {
		return nil
	}
	condition, matching := api.FieldCondition{Field: field, Operator: ">=", Value: json.RawMessage(numbers[bestIndex].text)}, numbers[bestIndex:]
	if bestGap > 0 {
		condition.Operator, matching = "<", numbers[:bestIndex]
	}
	var events []int
	for _, n := range matching {
		events = append(events, s.fields[field][n.text]...)
	}
	slices.Sort(events)
	return []proposal{s.newProposal(events, condition)}
}

// Rank orders the counted differences of reply. It removes those below MinScore, and the pairs that add little to one of their conditions.
func Rank(reply *api.DifferencesResponse) {
	getScore := func(d api.Difference) float64 {
		return float64(d.Count)/float64(max(reply.Count, 1)) - float64(d.BaselineCount)/float64(max(reply.BaselineCount, 1))
	}
	counted := slices.Clone(reply.Differences)
	reply.Differences = slices.DeleteFunc(reply.Differences, func(d api.Difference) bool {
		return getScore(d) < MinScore || len(d.Conditions) > 1 && slices.ContainsFunc(counted, func(single api.Difference) bool {
			return len(single.Conditions) == 1 && getScore(d) < getScore(single)+MinScore && slices.ContainsFunc(d.Conditions, func(c api.FieldCondition) bool {
				other := single.Conditions[0]
				return c.Field == other.Field && c.Operator == other.Operator && slices.Equal(c.Value, other.Value)
			})
		})
	})
	slices.SortStableFunc(reply.Differences, func(a, b api.Difference) int { return cmp.Compare(getScore(b), getScore(a)) })
}
