package workload

import (
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/tenant"
)

// Shape selects a corpus.
type Shape uint8

// The shapes.
const (
	// Reference has a stable key order and 425 bytes per event in the reference mix.
	Reference Shape = iota
	// ShuffledKeys has a random order of top-level keys in each event.
	ShuffledKeys
	// WideSparse adds an integer and a string, each under one of 500 names.
	WideSparse
	// LongMessages adds a detail field of 100 to 400 words, with escapes and non-ASCII text.
	LongMessages
	// MixedTypes adds a value field whose type varies between events.
	MixedTypes
	// UniqueKeys adds a name that no other event has.
	UniqueKeys
	// Kubernetes is container logs of about 1.2 KB: a line from one of 600 templates, and the metadata of one of 600 pods.
	Kubernetes
	// Journald is the system logs of 300 machines, of about 420 bytes.
	Journald
	// Loki is runs of lines from 400 streams with four labels, of about 250 bytes.
	Loki
)

var shapeNames = []string{"reference", "shuffled-keys", "wide-sparse", "long-messages", "mixed-types", "unique-keys", "kubernetes", "journald", "loki"}

// Shapes lists the shapes that contain the reference events of the same seed.
var Shapes = []Shape{Reference, ShuffledKeys, WideSparse, LongMessages, MixedTypes, UniqueKeys}

// String returns the name that UnmarshalText accepts.
func (s Shape) String() string { return shapeNames[s] }

// HasOnlyLogs reports whether the shape is a corpus of logs, unrelated to the reference events.
func (s Shape) HasOnlyLogs() bool { return s >= Kubernetes }

// GetTable returns the table of request number requestIndex.
func (s Shape) GetTable(requestIndex int) tenant.Table {
	if s.HasOnlyLogs() {
		return tenant.Logs
	}
	return GetMixTable(requestIndex)
}

// UnmarshalText parses a shape name, for use in flags.
func (s *Shape) UnmarshalText(text []byte) error {
	index := slices.Index(shapeNames, string(text))
	if index < 0 {
		return fmt.Errorf("unknown shape %q, expected one of %q", text, shapeNames)
	}
	*s = Shape(index)
	return nil
}

var wordSeparators = []string{" ", " ", " ", " ", " ", ", ", ": ", "=", `\n\t`, `\"`, " é", " 失敗 "}

// applyShape modifies the event whose members are out[membersStart:].
func (g *Generator) applyShape(out output, membersStart int) output {
	random := g.shapeRandom
	switch g.config.Shape {
	case Reference, Kubernetes, Journald:
	case ShuffledKeys:
		out = g.shuffleMembers(out, membersStart)
	case WideSparse:
		out = out.add(`,"metric_`).addInt(random.IntN(500)).add(`":`).addInt(random.IntN(1000)).
			add(`,"label_`).addInt(random.IntN(500)).add(`":"`, pick(random, nouns), `"`)
	case LongMessages:
		out = out.add(`,"detail":"`)
		for range 50 + random.IntN(151) {
			out = out.add(pick(random, nouns), pick(random, wordSeparators), pick(random, verbs), " ")
			if random.IntN(8) == 0 {
				out = out.addHex(random.Uint64(), 8).add(" ")
			}
		}
		out = out.add(`"`)
	case MixedTypes:
		out = g.appendMixedValue(out.add(`,"value":`))
	case UniqueKeys:
		out = out.add(`,"key_`).addHex(random.Uint64(), 16).add(`":`).addInt(g.eventIndex)
	}
	return out
}

func (g *Generator) appendMixedValue(out output) output {
	number := g.shapeRandom.IntN(1000)
	switch g.shapeRandom.IntN(8) {
	case 0:
		return out.addInt(number)
	case 1:
		return out.addFloat(float64(number)/8, 3)
	case 2:
		return out.add(`"`).addInt(number).add(`"`)
	case 3:
		return out.add(`"`, nouns[number%len(nouns)], `"`)
	case 4:
		return out.addBool(number%2 == 0)
	case 5:
		return out.add("[").addInt(number).add(`,"`, verbs[number%len(verbs)], `"]`)
	case 6:
		return out.add(`{"count":`).addInt(number).add("}")
	default:
		return out.add("null")
	}
}

// shuffleMembers permutes the top-level members in out[membersStart:].
func (g *Generator) shuffleMembers(out output, membersStart int) output {
	g.scratch = append(append(g.scratch[:0], out[membersStart:]...), ',')
	g.members = g.members[:0]
	start, depth, isInString := 0, 0, false
	for i := 0; i < len(g.scratch); i++ {
		switch character := g.scratch[i]; {
		case character == '\\':
			i++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			depth++
		case character == '}' || character == ']':
			depth--
		case character == ',' && depth == 0:
			g.members, start = append(g.members, g.scratch[start:i+1]), i+1
		}
	}
	g.shapeRandom.Shuffle(len(g.members), func(i, j int) { g.members[i], g.members[j] = g.members[j], g.members[i] })
	out = out[:membersStart]
	for _, member := range g.members {
		out = append(out, member...)
	}
	return out[:len(out)-1]
}
