//go:build unix && production

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// Run replaces this process by zorvane-object-store, a build without the tag production, so that no other role links the S3 server.
func (c *objectStoreCommand) Run() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(executable), "zorvane-object-store")
	return fmt.Errorf("run %s, which the release archive has beside zorvane: %w", path, syscall.Exec(path, os.Args, os.Environ()))
}
