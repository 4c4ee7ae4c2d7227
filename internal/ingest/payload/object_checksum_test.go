package payload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

func TestObjectNameHasTheChecksumOfItsContents(t *testing.T) {
	contents := []byte("123456789")
	for _, name := range []string{NewObject(7, contents).FormatName(), "payloads/0001020304050607839206e3942fc806-7"} {
		checksum, isFound := ParseChecksum(name)
		require.True(t, isFound, name)
		require.Equal(t, crc32c.Checksum(contents), checksum, name)
	}
	for _, name := range []string{"payloads/000102030405060708090a0b0c0d0e0f-7", "payloads/0001-7", "backups/log"} {
		_, isFound := ParseChecksum(name)
		require.False(t, isFound, name)
	}
}
