//go:build !linux

package fairqueue

// makeThreadPreemptible does nothing, because only Linux has scheduling attributes for single threads.
func makeThreadPreemptible() (restore func()) { return nil }
