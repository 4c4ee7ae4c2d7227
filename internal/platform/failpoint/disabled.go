//go:build !failpoints

package failpoint

// Enabled reports whether the binary was built with the failpoints tag.
const Enabled = false

// Hit does nothing in this build.
func Hit(string) error { return nil }

// IsSet is always false in this build.
func IsSet(string) bool { return false }

// Get always returns the empty string in this build.
func Get(string) string { return "" }

// Set does nothing in this build.
func Set(string, string) {}

// Trace does nothing in this build.
func Trace(string, string, ...any) {}
