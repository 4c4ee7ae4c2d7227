package crc32c

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCombineEqualsTheChecksumOfTheConcatenation(t *testing.T) {
	data := make([]byte, 1<<20+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	for _, offset := range []int{0, 1, 7, 8, 4099, len(data) - 1, len(data)} {
		require.Equal(t, Checksum(data), Combine(Checksum(data[:offset]), Checksum(data[offset:]), int64(len(data)-offset)), offset)
	}
}
