package httpapi

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionIsSharedWhileTenantsAlternateAndSomeAreAccepted(t *testing.T) {
	var connection Connection
	require.False(t, connection.RecordRefusal("heavy"))
	connection.RecordAcceptance("heavy")
	require.False(t, connection.RecordRefusal("heavy"))
	connection.RecordAcceptance("quiet")
	require.True(t, connection.RecordRefusal("heavy"))
	require.False(t, connection.RecordRefusal("heavy"), "a flood must not keep the exemption")

	connection.RecordAcceptance("quiet")
	for index := range 2 * sharingMemory {
		require.Equal(t, index < sharingMemory, connection.RecordRefusal(strconv.Itoa(index%2)))
	}
}
