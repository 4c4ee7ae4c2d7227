package body

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBufferHasRequestedCapacityAfterAnyRelease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		(&Buffer{Bytes: make([]byte, 0, rapid.IntRange(0, 1<<17).Draw(t, "released"))}).Release()
		capacity := rapid.IntRange(0, 1<<17).Draw(t, "capacity")
		require.GreaterOrEqual(t, cap(GetBuffer(capacity).Bytes), capacity)
	})
}

func TestReadReturnsBodyAndChargesItsCapacity(t *testing.T) {
	const maxBytes = 200_000
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(0, 2*maxBytes), rapid.IntRange(maxBytes-1, maxBytes+1)).Draw(t, "size")
		declaredLength := rapid.SampledFrom([]int64{-1, int64(size)}).Draw(t, "declared_length")
		expected := bytes.Repeat([]byte("0123456"), size)[:size]
		budget := NewBudget(1 << 30)
		reservation := budget.NewReservation(new(atomic.Int64))
		buffer, err := Read(iotest.HalfReader(bytes.NewReader(expected)), declaredLength, maxBytes, &reservation)
		if size > maxBytes {
			require.ErrorIs(t, err, ErrTooLarge)
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, buffer.Bytes))
			require.EqualValues(t, cap(buffer.Bytes), budget.GetUsedBytes())
		}
		reservation.Release()
		require.Zero(t, budget.GetUsedBytes())
	})
}

func TestSlowSenderHoldsLittleMemory(t *testing.T) {
	budget := NewBudget(1 << 30)
	reservation := budget.NewReservation(new(atomic.Int64))
	_, err := Read(io.MultiReader(strings.NewReader("{"), iotest.ErrReader(io.ErrUnexpectedEOF)), 32<<20, 32<<20, &reservation)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Less(t, budget.GetUsedBytes(), int64(64<<10))
}

func TestHeavyTenantsLeaveMemoryForOthers(t *testing.T) {
	budget := NewBudget(1 << 20)
	heavy := make([]Reservation, 10)
	for index := range heavy {
		heavy[index] = budget.NewReservation(new(atomic.Int64))
	}
	for range 1000 {
		for index := range heavy {
			_ = heavy[index].Grow(1 << 10)
		}
	}
	require.ErrorIs(t, heavy[0].Grow(1<<10), ErrOverBudget)
	quiet := budget.NewReservation(new(atomic.Int64))
	require.NoError(t, quiet.Grow(40<<10))
}

func compressWith[Writer io.WriteCloser](newWriter func(io.Writer) Writer) func([]byte) []byte {
	return func(data []byte) []byte {
		var output bytes.Buffer
		writer := newWriter(&output)
		_, _ = writer.Write(data)
		_ = writer.Close()
		return output.Bytes()
	}
}

func TestDecompress(t *testing.T) {
	zstdEncoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		encoding Encoding
		compress func([]byte) []byte
	}{
		"gzip":          {Gzip, compressWith(gzip.NewWriter)},
		"zlib":          {Deflate, compressWith(zlib.NewWriter)},
		"raw deflate":   {Deflate, compressWith(func(w io.Writer) *flate.Writer { writer, _ := flate.NewWriter(w, 1); return writer })},
		"zstd stream":   {Zstd, compressWith(func(w io.Writer) *zstd.Encoder { writer, _ := zstd.NewWriter(w); return writer })},
		"zstd frame":    {Zstd, func(data []byte) []byte { return zstdEncoder.EncodeAll(data, nil) }},
		"snappy":        {Snappy, func(data []byte) []byte { return s2.EncodeSnappy(nil, data) }},
		"framed snappy": {Snappy, compressWith(func(w io.Writer) *s2.Writer { return s2.NewWriter(w, s2.WriterSnappyCompat()) })},
	} {
		t.Run(name, func(t *testing.T) {
			const maxBytes = 1 << 20
			expected := bytes.Repeat([]byte("01234567"), maxBytes/8)
			compressed := test.compress(expected)
			buffer, err := test.encoding.Decompress(compressed, maxBytes)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, buffer.Bytes))

			_, err = test.encoding.Decompress(compressed, maxBytes-1)
			require.ErrorIs(t, err, ErrTooLarge)
			_, err = test.encoding.Decompress(test.compress(make([]byte, 20*maxBytes)), maxBytes)
			require.ErrorIs(t, err, ErrTooLarge)
			_, err = test.encoding.Decompress(compressed[:len(compressed)/2], maxBytes)
			require.ErrorContains(t, err, "not valid "+test.encoding.String())

			_, err = test.encoding.Decompress(append(test.compress([]byte("a")), "trailing bytes"...), maxBytes)
			require.ErrorContains(t, err, "not valid "+test.encoding.String())

			if name != "snappy" { // A block has no end marker, so a second one is invalid.
				buffer, err = test.encoding.Decompress(append(test.compress([]byte("a")), test.compress([]byte("b"))...), maxBytes)
				require.NoError(t, err)
				require.Equal(t, "ab", string(buffer.Bytes))
			}
		})
	}
}
