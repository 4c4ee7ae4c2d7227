package clusterview

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactionKeyOutlastsARotationOfSecrets(t *testing.T) {
	previous, next, unrelated := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{3}, 32)
	stored := RedactionKey{}.AddWrappingKeys(previous)
	key := stored.Unwrap(previous)
	require.NotNil(t, key)
	require.NotContains(t, string(stored.Wrapped[0]), string(key[:]))
	require.Nil(t, stored.Unwrap(next))
	for _, secrets := range [][][]byte{{previous, next}, {next, previous}, {next}} {
		stored = stored.AddWrappingKeys(secrets...)
		require.Equal(t, key, stored.Unwrap(secrets...))
		require.Len(t, stored.Wrapped, 2)
	}

	// A secret that replaces the other without a rotation gets a key of its own, and a return to the other has the first key again.
	stored = stored.AddWrappingKeys(unrelated)
	require.NotNil(t, stored.Unwrap(unrelated))
	require.NotEqual(t, key, stored.Unwrap(unrelated))
	require.Equal(t, key, stored.Unwrap(next))
}
