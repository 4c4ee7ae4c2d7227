package cli

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestIngestKeepsTheBytesOfFileNames(t *testing.T) {
	var command IngestCommand
	_, err := kong.Must(&command).Parse([]string{"caf\xe9.log", "-", "a,b.log", "--quiet"})
	require.NoError(t, err)
	require.Equal(t, []fileName{"caf\xe9.log", "-", "a,b.log"}, command.Files)
}
