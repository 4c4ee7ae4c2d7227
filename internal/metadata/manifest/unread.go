package manifest

// IsUnreadable reports whether the set lacks the packs of the manifest named object.
func (s *ObjectSet) IsUnreadable(object string) bool { return s.failures[object] != nil }
