//go:build unix

package inflate

import (
	"compress/flate"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/guardtest"
)

// The assembly has no bounds checks, so its buffers here touch pages whose access faults.
func TestAccessesStayInsideTheBuffers(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	inputMemory, outputMemory := guardtest.Allocate(t, testOutputLimit), guardtest.Allocate(t, testOutputLimit)
	for range 60 {
		data := generateInput(random)
		compressed := compress(flate.NewWriter, random.IntN(12)-2, data)
		for attempt := range 30 {
			input, capacity := inputMemory[len(inputMemory)-len(compressed):], len(data)+OutputSlack
			copy(input, compressed)
			switch attempt % 3 {
			case 0:
				input[random.IntN(min(len(input), 1<<random.IntN(16)))] ^= 1 << random.IntN(8)
			case 1:
				input = input[random.IntN(len(input)):]
				copy(input, compressed)
			default:
				capacity = random.IntN(capacity)
			}
			for _, output := range [][]byte{outputMemory[:0:capacity], outputMemory[len(outputMemory)-capacity:][:0]} {
				if actual, _, err := new(Decoder).AppendDeflate(output, input); err == nil {
					require.LessOrEqual(t, len(actual), max(capacity-OutputSlack, 0))
				}
			}
		}
	}
}
