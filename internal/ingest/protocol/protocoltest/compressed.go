package protocoltest

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"

	"github.com/zorvane/zorvane/internal/ingest/inflate"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

// BenchmarkGzip is Benchmark for bodies that arrive compressed with gzip.
func BenchmarkGzip(b *testing.B, decode protocol.DecodeFunc, bodies [][]byte) {
	var decoder inflate.Decoder
	benchmarkCompressed(b, decode, bodies, decoder.AppendGzip, func(body []byte) []byte {
		var output bytes.Buffer
		writer := gzip.NewWriter(&output)
		_, _ = writer.Write(body) // A bytes.Buffer cannot fail.
		_ = writer.Close()
		return output.Bytes()
	})
}

// BenchmarkSnappy is Benchmark for bodies that arrive compressed with Snappy.
func BenchmarkSnappy(b *testing.B, decode protocol.DecodeFunc, bodies [][]byte) {
	benchmarkCompressed(b, decode, bodies, s2.Decode, func(body []byte) []byte { return s2.EncodeSnappy(nil, body) })
}

func benchmarkCompressed(b *testing.B, decode protocol.DecodeFunc, bodies [][]byte,
	decompress func(output, input []byte) ([]byte, error), compress func([]byte) []byte,
) {
	compressed, output := make([][]byte, len(bodies)), make([]byte, 0, protocol.MaxBodyBytes)
	for index, body := range bodies {
		compressed[index] = compress(body)
	}
	Benchmark(b, func(input []byte, options protocol.Options) (*protocol.Result, error) {
		body, err := decompress(output, input)
		if err != nil {
			return nil, err
		}
		return decode(body, options)
	}, compressed)
}
