package token

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindRunBytesEqualsThePortableLoop(t *testing.T) {
	for first := range 256 {
		var text [blockBytes]byte
		for index := range text {
			text[index] = byte(first + index)
		}
		require.Equal(t, findRunBytesPortably(&text), findRunBytes(&text), "%q", text)
	}
}
