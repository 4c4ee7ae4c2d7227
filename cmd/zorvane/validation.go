//go:build unix

package main

import (
	"cmp"
	"fmt"
)

// checkMinimum returns an error that names flag if value is below minimum.
func checkMinimum[Value cmp.Ordered](flag string, value, minimum Value) error {
	if value < minimum {
		return fmt.Errorf("--%s is %v: expected at least %v", flag, value, minimum)
	}
	return nil
}
