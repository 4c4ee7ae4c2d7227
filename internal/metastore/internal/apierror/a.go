// Package apierror stands in for the shared package until that exists.
package apierror

import "fmt"

// The classes.
const (
	Invalid = iota
	NotFound
	Unavailable
	Fenced
	Corrupt
)

// New returns an error.
func New(_ int, _, format string, arguments ...any) error { return fmt.Errorf(format, arguments...) }
