package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptStorageIDFileAcceptsOnlyItsCluster(t *testing.T) {
	t.Parallel()
	const ownID, otherID = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "ABCDEFGHIJKL22222222222222"
	for _, contents := range []string{
		ownID,
		ownID + "\n" + ownID + "\n",
		"ABCDEFGHIJKLMNOPQRSTUVWXY3\nABCDEFGHIJKLMNOPQRSTUVWXY3\n",
		"ABCDEFGHIJKLMNOPQRST!VWXYZ\vABCDEFGHIJKLMNOPQRSTU!WXYZ\n",
		string(make([]byte, 35)) + ownID[8:] + "\n",
		ownID[:minMatchingIDBytes],
	} {
		var binding clusterBinding
		binding.saved.Store(new([]byte(contents)))
		require.True(t, binding.acceptsStorageID([]byte(ownID)), "%q", contents)
		require.False(t, binding.acceptsStorageID([]byte(otherID)), "%q", contents)
		require.False(t, binding.acceptsStorageID(nil), "%q", contents)
	}
}
