package cli

import (
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckpointDirectoryDoesNotDependOnHOME(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems have other cache directories")
	}
	home, temporary := t.TempDir(), t.TempDir()
	getUser := func() (*user.User, error) { return &user.User{HomeDir: home}, nil }
	t.Setenv("TMPDIR", temporary)
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("HOME", home)
	expected := findCheckpointDirectory(getUser)
	t.Setenv("HOME", "")
	require.Equal(t, expected, findCheckpointDirectory(getUser))

	// The checkpoints of an earlier release stay in use.
	earlier := filepath.Join(temporary, "zorvane", "ingest")
	require.NoError(t, os.RemoveAll(expected))
	require.NoError(t, os.MkdirAll(earlier, 0o700))
	require.Equal(t, earlier, findCheckpointDirectory(getUser))
}
