// Package failpoint stands in for the shared package until that exists.
package failpoint

// Hit does nothing.
func Hit(string) error { return nil }

// IsSet is false.
func IsSet(string) bool { return false }
