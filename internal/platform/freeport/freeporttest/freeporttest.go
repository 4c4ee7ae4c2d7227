// Package freeporttest reserves ports for the duration of a test.
package freeporttest

import (
	"fmt"
	"testing"

	"github.com/zorvane/zorvane/internal/platform/freeport"
)

// ReservePort returns a loopback port that is reserved until t ends.
func ReservePort(t testing.TB) int {
	for {
		port := freeport.Pick()
		if reservation, err := freeport.Reserve(fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { _ = reservation.Close() })
			return port
		}
	}
}
