//go:build !failpoints || !linux

package failpoint

// Watch does nothing in this build.
func Watch(string) error { return nil }
