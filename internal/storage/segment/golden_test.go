package segment_test

import (
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

var writeGolden = flag.Bool("write-golden", false, "write the golden segments; use it only for a new format version")

// The stored bytes depend on the compression library, so the test fixes only how they are read.
func TestGoldenSegments(t *testing.T) {
	t.Parallel()
	const freshPath, compactPath = "testdata/fresh-v2.parquet", "testdata/compact-v2.parquet"
	events := generateVariedEvents(1100)
	if *writeGolden {
		fresh := writeEvents(t, events)
		require.NoError(t, os.WriteFile(freshPath, fresh.data, 0o600))
		require.NoError(t, os.WriteFile(compactPath, compactFiles(t, fresh).data, 0o600))
	}
	for _, path := range []string{freshPath, compactPath, "testdata/fresh-v1.parquet", "testdata/compact-v1.parquet"} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		info, err := segment.Verify(data)
		require.NoError(t, err)
		file := testFile{data, info}
		requireEvents(t, events, file)

		// The hashes of folded names and of tokens are part of the format.
		values := readField(t, new(segment.Decoder), file, "sequence", nil, len(events))
		for row, sequence := range values {
			for name, expected := range events[sequence.(int64)].Fields {
				if strings.HasPrefix(name, "other_") {
					require.Equal(t, expected, readField(t, new(segment.Decoder), file, name, []uint32{uint32(row)}, 1)[0])
				}
			}
		}
		for _, word := range []string{"GRÖßE", "request", "d1342543de82ef95"} {
			if path == compactPath || strings.Contains(path, "compact") && token.IsASCII(word) {
				require.Len(t, findCandidates(t, file, file.parseFooter(t), word), 1)
			}
		}
	}
}
