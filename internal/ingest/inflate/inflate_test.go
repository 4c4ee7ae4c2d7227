package inflate

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	fastgzip "github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/workload"
)

const testOutputLimit = 1 << 20

func compress[W io.WriteCloser](newWriter func(io.Writer, int) (W, error), level int, data []byte) []byte {
	var output bytes.Buffer
	writer, _ := newWriter(&output, level)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return output.Bytes()
}

// generateInput mixes events, short periodic runs, and bytes so skewed that their codes need subtables.
func generateInput(random *rand.Rand) (data []byte) {
	generator := workload.NewGenerator(workload.Config{Seed: random.Uint64()})
	for range random.IntN(6) {
		switch random.IntN(4) {
		case 0:
			data = generator.AppendEvents(data, workload.GetMixTable(random.IntN(10)), 1+random.IntN(100))
		case 1:
			data = append(data, bytes.Repeat([]byte("abcdefghijklmnopqrstuvwxyz")[:1+random.IntN(26)], random.IntN(300))...)
		default:
			scale := 1 + 60*random.Float64()
			for range random.IntN(1 << random.IntN(17)) {
				data = append(data, byte(random.ExpFloat64()*scale))
			}
		}
	}
	return data
}

// runWithEachLoop runs test with the loop that this processor uses, and with the portable one.
func runWithEachLoop(t *testing.T, test func(*testing.T)) {
	t.Run("native", test)
	defer func(previous bool) { usesAssembly = previous }(usesAssembly)
	usesAssembly = false
	t.Run("portable", test)
}

func TestRoundTrip(t *testing.T) { runWithEachLoop(t, testRoundTrip) }

func testRoundTrip(t *testing.T) {
	var decoder Decoder
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		data, level := generateInput(random), random.IntN(12)-2
		output := make([]byte, 0, len(data)+OutputSlack)
		for _, compressed := range [][]byte{compress(gzip.NewWriterLevel, level, data), compress(fastgzip.NewWriterLevel, level, data)} {
			actual, err := decoder.AppendGzip(output, compressed)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, actual))
			_, err = decoder.AppendGzip(output[:0:cap(output)-1], compressed)
			require.ErrorIs(t, err, ErrOutputFull)
			_, err = decoder.AppendGzip(output, compressed[:random.IntN(len(compressed))])
			require.Error(t, err)
		}
		actual, rest, err := decoder.AppendZlib(output, append(compress(zlib.NewWriterLevel, level, data), "rest"...))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, actual))
		require.Equal(t, "rest", string(rest))
	}
}

func TestGzipMembersAndChecksums(t *testing.T) {
	var named bytes.Buffer
	writer := gzip.NewWriter(&named)
	writer.Name, writer.Comment, writer.Extra = "name", "comment", []byte{1, 0, 2}
	_, _ = writer.Write([]byte("first "))
	require.NoError(t, writer.Close())
	file := slices.Concat(named.Bytes(), compress(gzip.NewWriterLevel, 6, nil), compress(gzip.NewWriterLevel, 6, []byte("second")))
	var decoder Decoder
	output := make([]byte, 0, 1000)
	actual, err := decoder.AppendGzip(output, file)
	require.NoError(t, err)
	require.Equal(t, "first second", string(actual))

	_, err = decoder.AppendGzip(output, append(slices.Clone(file), 0))
	require.ErrorIs(t, err, errHeader)
	for _, index := range []int{len(file) - 1, len(file) - gzipTrailerSize} {
		damaged := slices.Clone(file)
		damaged[index]++
		_, err = decoder.AppendGzip(output, damaged)
		require.ErrorIs(t, err, errChecksum)
	}
}

// requireSameAsStandard checks that the decoder accepts exactly what compress/flate accepts, with the same output.
func requireSameAsStandard(t *testing.T, output, input []byte) {
	expected, expectedErr := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(input)), testOutputLimit+1))
	actual, _, err := new(Decoder).AppendDeflate(output, input)
	if expectedErr != nil || len(expected) > testOutputLimit {
		require.Error(t, err)
		return
	}
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDamagedInput(t *testing.T) { runWithEachLoop(t, testDamagedInput) }

func testDamagedInput(t *testing.T) {
	random, output := rand.New(rand.NewPCG(3, 4)), make([]byte, 0, testOutputLimit+OutputSlack)
	for range 100 {
		compressed := compress(flate.NewWriter, random.IntN(12)-2, generateInput(random))
		for range 30 {
			damaged := slices.Clone(compressed)
			damaged[random.IntN(min(len(damaged), 1<<random.IntN(16)))] ^= 1 << random.IntN(8)
			requireSameAsStandard(t, output, damaged)
		}
	}
}

func FuzzAppendDeflate(f *testing.F) {
	random, output := rand.New(rand.NewPCG(5, 6)), make([]byte, 0, testOutputLimit+OutputSlack)
	for level := -2; level <= 9; level++ {
		data := generateInput(random)
		f.Add(compress(flate.NewWriter, level, data[:min(len(data), 3000)]))
	}
	f.Fuzz(func(t *testing.T, input []byte) { requireSameAsStandard(t, output, input) })
}

func BenchmarkGzip(b *testing.B) {
	for _, eventCount := range []int{1, 10, 250} {
		generator, bodies := workload.NewGenerator(workload.Config{Seed: 1}), make([][]byte, 200)
		for index := range bodies {
			bodies[index] = compress(fastgzip.NewWriterLevel, -1, generator.AppendEvents(nil, workload.GetMixTable(index), eventCount))
		}
		var decoder Decoder
		var reader fastgzip.Reader
		output := make([]byte, testOutputLimit)
		run := func(name string, decompress func([]byte)) {
			b.Run(fmt.Sprint(name, "/", eventCount), func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					decompress(bodies[index%len(bodies)])
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*eventCount), "ns/event")
			})
		}
		run("inflate", func(body []byte) { _, _ = decoder.AppendGzip(output[:0], body) })
		run("klauspost", func(body []byte) {
			_ = reader.Reset(bytes.NewReader(body))
			_, _ = io.ReadFull(&reader, output)
		})
	}
}
