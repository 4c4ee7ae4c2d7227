package json

import (
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/protocol/jsonscan"
)

// prefixBytes is the part of a key that is compared as two masked words.
const prefixBytes = 16

// keyNode is a key at one path of the events seen so far. The nodes form a
// tree, and each predicts the key that follows it, so that most keys are
// recognized by one comparison, without being scanned or hashed.
//
// Invariants:
//  1. Nodes hold names only, never values, so tenants can share the tree.
//  2. A prediction is a hint: it is used only if the input equals its literal.
//  3. Every node is charged to the builder, which bounds the tree.
//  4. Paths with one flattened name, {"a":{"b":1}} and {"a.b":1}, share a field.
type keyNode struct {
	// prefix and prefixMask hold the first prefixBytes of literal.
	prefix, prefixMask [2]uint64
	// literal is the quoted key and its colon as they were first sent.
	literal string
	field   *batch.Field
	// nextKeys predicts the next sibling, and firstKeys the first child.
	nextKeys, firstKeys prediction
	// timeRank is 1 + the index in timeNames of a top-level key, or 0.
	timeRank int
	children map[string]*keyNode
	// childPrefix is the start of the flattened names of children.
	childPrefix string
}

// prediction holds the last keys that were seen at a position, newest first.
type prediction [2]*keyNode

// parseKey consumes the key and colon at offset. It returns nil after an error.
func (s *shredder) parseKey(offset int, parent *keyNode, expected *prediction) (*keyNode, int) {
	if input := s.Data[offset:]; len(input) >= prefixBytes {
		low, high := binary.LittleEndian.Uint64(input), binary.LittleEndian.Uint64(input[8:])
		for _, key := range expected {
			if key != nil && (low&key.prefixMask[0]^key.prefix[0])|(high&key.prefixMask[1]^key.prefix[1]) == 0 &&
				(len(key.literal) <= prefixBytes || s.HasPrefix(offset, key.literal)) {
				return key, offset + len(key.literal)
			}
		}
	}
	name, next := s.ScanKey(offset)
	if next == jsonscan.Failed {
		return nil, next
	}
	key := parent.children[string(name)]
	if key == nil {
		var err error
		if key, err = s.addKey(parent, name, s.Data[offset:next]); err != nil {
			return nil, s.Fail(offset, err)
		}
	}
	if expected[0] != key {
		expected[0], expected[1] = key, expected[0]
	}
	return key, next
}

func (s *shredder) addKey(parent *keyNode, name, literal []byte) (*keyNode, error) {
	s.scratch = append(append(s.scratch[:0], parent.childPrefix...), name...)
	field, err := s.sink.Field(s.scratch)
	if err != nil {
		return nil, err
	}
	if err = s.sink.ChargeCache(batch.NameOverheadBytes + len(literal) + 2*len(s.scratch)); err != nil {
		return nil, err
	}
	key := &keyNode{literal: string(literal), field: field, childPrefix: string(s.scratch) + "."}
	keyName := key.childPrefix[len(parent.childPrefix):len(s.scratch)]
	for i, character := range literal[:min(len(literal), prefixBytes)] {
		key.prefix[i/8] |= uint64(character) << (i % 8 * 8)
		key.prefixMask[i/8] |= 0xff << (i % 8 * 8)
	}
	if parent == &s.root {
		key.timeRank = 1 + slices.Index(timeNames, keyName)
	}
	if parent.children == nil {
		parent.children = map[string]*keyNode{}
	}
	parent.children[keyName] = key
	return key, nil
}
