//go:build unix

package jsonscan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/guardtest"
)

func TestFindSpecialAtEveryPosition(t *testing.T) {
	memory := guardtest.Allocate(t, 1)
	for length := range 150 {
		for _, data := range [][]byte{memory[:length], memory[len(memory)-length:]} {
			copy(data, bytes.Repeat([]byte{'a'}, length))
			require.Equal(t, length, findSpecial(data, length))
			for position := range length {
				data[position] = '"'
				for _, start := range []int{0, position / 2, position} {
					require.Equal(t, position, findSpecial(data, start))
				}
				require.Equal(t, length, findSpecial(data, position+1))
				data[position] = 'a'
			}
		}
	}
}

func TestFindSpecialClassifiesEveryByte(t *testing.T) {
	for value := range 256 {
		for _, position := range []int{3, 40, 70} {
			data, expected := bytes.Repeat([]byte{' '}, 80), 80
			if data[position] = byte(value); value < ' ' || value == '"' || value == '\\' {
				expected = position
			}
			require.Equal(t, expected, findSpecial(data, 0))
			require.Equal(t, expected, findSpecialPortably(data, 0))
		}
	}
}
