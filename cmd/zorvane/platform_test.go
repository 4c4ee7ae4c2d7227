//go:build unix

package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientCommandsBuildForWindows(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", "-o", os.DevNull, ".")
	build.Env = append(os.Environ(), "GOOS=windows", "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "a file that uses server packages needs //go:build unix:\n%s", output)
}
