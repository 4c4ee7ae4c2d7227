// Package durable makes the entries of a local directory durable.
package durable

import (
	"errors"
	"os"
)

// SyncDirectory makes earlier creations, renames and removals in the directory at path survive a power loss.
func SyncDirectory(path string) error {
	handle, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}
