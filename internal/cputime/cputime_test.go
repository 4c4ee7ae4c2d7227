package cputime

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseTimesSumsOnlyAllowedProcessors(t *testing.T) {
	const text = "cpu  999 999 999 999 999 999 999 999 0 0\ncpu0 1 2 4 8 16 32 64 128 256 512\ncpu1 7 7 7 7 7 7 7 7 0 0\ncpu2 1000 0 0 2000 0 0 0 0 0 0\nintr 5 5\n"
	require.Equal(t, times{spare: 202500, total: 325500, processorCount: 2}, parseTimes([]byte(text), func(processor int) bool { return processor != 1 }))
	require.Zero(t, parseTimes(nil, nil))
}
