package compactor

import (
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestPartsReader(t *testing.T) {
	parts := [][]byte{nil, []byte("first"), nil, []byte("2"), []byte("the third part")}
	expected := slices.Concat(parts...)
	require.NoError(t, iotest.TestReader(io.NewSectionReader(newPartsReader(parts), 0, int64(len(expected))), expected))
}
