package objstore

import "slices"

// WithoutLocation returns a store for reading that lacks one endpoint of s. REQUIRES: s has another.
func (s *Store) WithoutLocation(location string) *Store {
	reduced := *s
	reduced.endpoints = slices.DeleteFunc(slices.Clone(s.endpoints), func(e *endpoint) bool { return e.Location == location })
	return &reduced
}
