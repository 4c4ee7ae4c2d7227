package tokenindex

import "github.com/zeebo/xxh3"

// The seeds of the hashes that are not those of tokens. Numbers use one for each level, from seedNumber on.
const (
	seedField = 1 + iota
	seedParent
	seedNumber
)

// addField adds a key for name, and one for each object that its dots name.
func (s *keySet) addField(name string) {
	s.addHashes(xxh3.HashStringSeed(name, seedField))
	for index := range len(name) {
		if name[index] == '.' {
			s.addHashes(xxh3.HashStringSeed(name[:index], seedParent))
		}
	}
}

// MatchField returns the condition that a file has the field name or, with includesNested, one that it is nested in or that is nested in it.
func MatchField(name string, includesNested bool) Condition {
	alternatives := []Condition{MatchToken(xxh3.HashStringSeed(name, seedField))}
	if includesNested {
		alternatives = append(alternatives, MatchToken(xxh3.HashStringSeed(name, seedParent)))
		for index := range len(name) {
			if name[index] == '.' {
				alternatives = append(alternatives, MatchToken(xxh3.HashStringSeed(name[:index], seedField)))
			}
		}
	}
	return Or(alternatives...)
}
