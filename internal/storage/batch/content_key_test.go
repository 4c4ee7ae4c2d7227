package batch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// valueGenerators cover each kind, packed and unpacked. Each maps different numbers to different values, except that a boolean has two.
var valueGenerators = []func(number int) any{
	func(number int) any { return number%2 == 0 },
	func(number int) any { return int64(number) },
	func(number int) any { return float64(number) + 0.125 },
	func(number int) any { return float64(number) + 1.0/3 },
	func(number int) any { return fmt.Sprintf("[%d]", number) },
	func(number int) any { return fmt.Sprintf("%032x", number) },
	func(number int) any { return Array(fmt.Sprintf("[%d]", number)) },
}

// generateEvents returns events with different UIDs. Their columns are full, dense and sparse, of one kind and of all kinds, and
// have one value, few, many or one for each row.
func generateEvents(random *rand.Rand, rowCount int) []Event {
	events := make([]Event, rowCount)
	for row := range events {
		events[row] = Event{Time: 1_799_380_800_000_000_000 + random.Int64N(20)*1e6, Fields: map[string]any{recordUIDField: fmt.Sprint("uid-", row)}}
	}
	names := []string{"", "a", "b", "c", "d", "e", elasticsearchIDField, elasticsearchIndexField}
	for generatorIndex, nameIndex := range random.Perm(len(names)) {
		densityPercent, valueCount := []int{100, 50, 5}[random.IntN(3)], []int{1, 3, 280, rowCount}[random.IntN(4)]
		for row := range events {
			generate := valueGenerators[random.IntN(len(valueGenerators))]
			if generatorIndex < len(valueGenerators) {
				generate = valueGenerators[generatorIndex]
			}
			if random.IntN(100) < densityPercent {
				events[row].Fields[names[nameIndex]] = generate(row % valueCount)
			}
		}
	}
	return events
}

// computeRowKeys returns the keys that a writer computes from the encoded record, by row.
func computeRowKeys(t *testing.T, header Header, events []Event) map[int]RequestID {
	var record Record
	require.NoError(t, record.Decode(AppendRecord(nil, header, FromEvents(events))))
	keys := map[int]RequestID{}
	for _, key := range record.AppendEventKeys(nil) {
		keys[int(key.Row)] = key.Key
	}
	return keys
}

func countDistinctKeys(keySets ...map[int]RequestID) int {
	isClaimed := map[RequestID]bool{}
	for _, keys := range keySets {
		for _, key := range keys {
			isClaimed[key] = true
		}
	}
	return len(isClaimed)
}

// mutateEvent returns a copy of event with another time, or with one field added, removed, renamed or changed.
func mutateEvent(random *rand.Rand, event Event) Event {
	event.Fields = maps.Clone(event.Fields)
	name := slices.Sorted(maps.Keys(event.Fields))[random.IntN(len(event.Fields))]
	switch value, choice := event.Fields[name], random.IntN(8); {
	case choice == 0:
		event.Time++
	case choice == 1 || name == recordUIDField:
		event.Fields["added"] = ""
	case choice == 2:
		delete(event.Fields, name)
	case choice == 3:
		event.Fields["renamed"] = value
		delete(event.Fields, name)
	default:
		for event.Fields[name] == value {
			event.Fields[name] = valueGenerators[random.IntN(len(valueGenerators))](random.IntN(3))
		}
	}
	return event
}

func TestEventKeysDependOnValuesAndNotOnTheirEncoding(t *testing.T) {
	random, contentHeader := rand.New(rand.NewPCG(7, 8)), Header{EventIDField: ContentKeyField}
	for iteration := range 90 {
		events := generateEvents(random, []int{1, 20, 700}[iteration%3])
		rows := random.Perm(len(events))[:1+random.IntN(len(events))]
		var regrouped, mutated []Event
		for _, row := range rows {
			regrouped, mutated = append(regrouped, events[row]), append(mutated, mutateEvent(random, events[row]))
		}
		for _, field := range []string{ContentKeyField, elasticsearchIDField, "a"} {
			expected, actual := computeRowKeys(t, Header{EventIDField: field}, events), computeRowKeys(t, Header{EventIDField: field}, regrouped)
			for index, row := range rows {
				require.Equal(t, expected[row], actual[index], "iteration %d, field %q, row %d", iteration, field, row)
			}
		}
		keys := computeRowKeys(t, contentHeader, events)
		keyCount, _ := FromEvents(events).CountContentKeys(IdentityContent, nil, "")
		require.Equal(t, len(events), keyCount)
		require.Equal(t, len(events)+len(rows), countDistinctKeys(keys, computeRowKeys(t, contentHeader, mutated)), "iteration %d: changed events", iteration)
		require.Equal(t, len(events)+len(rows), countDistinctKeys(keys, computeRowKeys(t, contentHeader, slices.Concat(regrouped, events))), "iteration %d: repeats", iteration)
	}
}

func TestContentKeysWithoutUIDsDependOnEveryEarlyEvent(t *testing.T) {
	random, header := rand.New(rand.NewPCG(9, 10)), Header{EventIDField: ContentKeyField}
	for iteration := range 100 {
		events := generateEvents(random, 40)
		for row := range events {
			events[row].Time = int64(1+row/4) * 1e6
			events[row].Fields["source"] = "a"
			delete(events[row].Fields, recordUIDField)
		}
		first, extended := computeRowKeys(t, header, events[:9+random.IntN(30)]), computeRowKeys(t, header, events)
		require.Equal(t, len(events), countDistinctKeys(first, extended), "iteration %d", iteration)
		require.Empty(t, computeRowKeys(t, header, events[:8]))

		row := random.IntN(8)
		events[row] = mutateEvent(random, events[row])
		require.Equal(t, 2*len(events), countDistinctKeys(extended, computeRowKeys(t, header, events)), "iteration %d", iteration)
	}
}

func TestContentKeysOfAColumnWithFourByteCodes(t *testing.T) {
	events, header := make([]Event, 1<<16+2), Header{EventIDField: ContentKeyField}
	for row := range events {
		events[row] = Event{Fields: map[string]any{recordUIDField: fmt.Sprint("uid-", row%(1<<16+1))}}
	}
	keys := computeRowKeys(t, header, events)
	require.Equal(t, len(events), countDistinctKeys(keys))
	require.Equal(t, keys[1<<16], computeRowKeys(t, header, events[1<<16:])[0])
}
