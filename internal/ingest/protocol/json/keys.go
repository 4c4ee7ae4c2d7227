package json

import (
	"encoding/binary"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// windowBytes is the length of the text that is compared as two masked words.
	windowBytes        = 16
	maxTransitionBytes = 64
	keyNodeBytes       = 384
)

// keyNode is a key at one path of the events seen so far. The nodes form a
// tree, and each stores the text that led from its value to the next value,
// such as `},"http":{"method":`. Most keys, braces, commas and whitespace are
// therefore consumed by one comparison, without being tokenized or hashed.
//
// Invariants:
//  1. Nodes hold names and punctuation, never values, so tenants can share the tree.
//  2. The parser's state after a value is that value's node, so text equal to a
//     transition always parses to the transition's target.
//  3. Every node is charged to the builder, which bounds the tree.
//  4. Paths with one flattened name, {"a":{"b":1}} and {"a.b":1}, share a field.
type keyNode struct {
	field      *batch.Field
	lastString stringLocation
	// timeField is nil unless the key may hold the event time by default, or a component of it.
	timeField *eventtime.Field
	// transitions holds the last two that were seen. Those of the root lead
	// from the start of an event to its first value.
	transitions     [2]transition
	olderTransition int

	parent *keyNode
	// depth is the number of objects that enclose the key.
	depth    int
	children map[string]*keyNode
	// childPrefix is the start of the flattened names of children.
	childPrefix string
}

// transition is the text between two values that are not objects.
type transition struct {
	// target is the key of the second value, the root if the text ends the
	// event, or nil if the transition is unused.
	target *keyNode
	length int
	mask   windowMask
	text   [maxTransitionBytes]byte
}

// stringLocation locates the last string value of a key in the current input.
// Most strings equal the previous one of their key, and comparing them with it
// replaces scanning, unescaping and hashing.
type stringLocation struct {
	// inputSerial must equal that of the shredder for the rest to be valid.
	inputSerial uint64
	// offset and length include the quotes.
	offset, length int
	mask           windowMask
	code           uint32
}

// windowMask selects the leading bytes of a window.
type windowMask struct{ low, high uint64 }

// windowMasks[n] selects n bytes.
var windowMasks = func() (masks [windowBytes + 1]windowMask) {
	for length := range masks {
		masks[length] = windowMask{low: 1<<(8*length) - 1, high: 1<<(8*max(length-8, 0)) - 1}
	}
	return masks
}()

func (m *windowMask) isEqual(left, right *[windowBytes]byte) bool {
	return (binary.LittleEndian.Uint64(left[:])^binary.LittleEndian.Uint64(right[:]))&m.low|
		(binary.LittleEndian.Uint64(left[8:])^binary.LittleEndian.Uint64(right[8:]))&m.high == 0
}

// matchesWindow and matchesRest together report whether input starts with the
// transition. They are separate so that the compiler inlines them.
// REQUIRES: len(input) >= maxTransitionBytes.
func (t *transition) matchesWindow(input []byte) bool {
	return t.mask.isEqual((*[windowBytes]byte)(input), (*[windowBytes]byte)(t.text[:])) && t.target != nil
}

func (t *transition) matchesRest(input []byte) bool {
	return t.length <= windowBytes || string(input[:t.length]) == string(t.text[:t.length])
}

// learnTransition parses from the end of source's value to the start of the
// next value, or to the end of the event, and stores that text.
func (s *shredder) learnTransition(start int, source *keyNode) (*keyNode, int) {
	var target *keyNode
	var next int
	if source == &s.root {
		target, next = s.findValue(start, source, true)
	} else {
		target, next = s.findValue(start, source.parent, false)
	}
	if length := next - start; next != jsonscan.Failed && length <= maxTransitionBytes {
		learned := &source.transitions[source.olderTransition&1]
		source.olderTransition ^= 1
		learned.target, learned.length, learned.mask = target, length, windowMasks[min(length, windowBytes)]
		copy(learned.text[:], s.Data[start:next])
	}
	return target, next
}

// findValue parses up to the next value that is not an object, and returns its
// key and offset. At the end of the event it returns the root. If isOpening,
// offset is at the opening brace of object; otherwise it is after one of its members.
func (s *shredder) findValue(offset int, object *keyNode, isOpening bool) (*keyNode, int) {
	for {
		var hasMember bool
		switch {
		case !isOpening:
			offset, hasMember = s.ScanSeparator(offset, '}')
		case object.depth == protocol.MaxDepth:
			return nil, s.Fail(offset, protocol.ErrTooDeep)
		default:
			offset, hasMember = s.ScanOpening(offset, '{')
		}
		if !hasMember {
			if offset == jsonscan.Failed || object == &s.root {
				return object, offset
			}
			object, isOpening = object.parent, false
			continue
		}
		name, next := s.ScanKey(offset)
		if next == jsonscan.Failed {
			return nil, next
		}
		key := object.children[string(name)]
		if key == nil {
			var err error
			if key, err = s.addKey(object, name); err != nil {
				return nil, s.Fail(offset, err)
			}
		}
		if offset = s.SkipSpace(next); s.Peek(offset) != '{' {
			return key, offset
		}
		object, isOpening = key, true
	}
}

func (s *shredder) addKey(parent *keyNode, name []byte) (*keyNode, error) {
	s.scratch = append(append(s.scratch[:0], parent.childPrefix...), name...)
	field, err := s.sink.Field(s.scratch)
	if err != nil {
		return nil, err
	}
	if err = s.sink.ChargeCache(keyNodeBytes + len(s.scratch)); err != nil {
		return nil, err
	}
	key := &keyNode{field: field, parent: parent, depth: parent.depth + 1, childPrefix: string(s.scratch) + "."}
	keyName := key.childPrefix[len(parent.childPrefix):len(s.scratch)]
	if key.timeField = eventtime.LookupField(s.scratch); key.timeField == nil {
		key.timeField = eventtime.LookupPart(s.scratch)
	}
	if parent.children == nil {
		parent.children = map[string]*keyNode{}
	}
	parent.children[keyName] = key
	return key, nil
}
