package cli

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryRefusesEndlessStatement(t *testing.T) {
	command := QueryCommand{SQL: "-"}
	command.URL, command.Key = []string{"http://127.0.0.1:1"}, "key"
	require.ErrorContains(t, command.Run(t.Context(), Streams{Input: rand.NewChaCha8([32]byte{})}), "exceeds the limit")
}
