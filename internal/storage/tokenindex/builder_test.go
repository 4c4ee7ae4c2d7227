package tokenindex

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

func addEvents(t *testing.T, builder *Builder, readErr error, events ...batch.Event) error {
	data, info, err := new(segment.Writer).AppendSegment(nil, batch.FromEvents(events))
	require.NoError(t, err)
	footer, err := segment.ParseFooter(data, info.Size)
	require.NoError(t, err)
	return builder.AddFile(NewFileKey("packs/a", int64(len(builder.runs))), footer, func(index int) ([]byte, error) {
		return footer.RowGroups[index].Range.Slice(data), readErr
	})
}

func finishIndex(t *testing.T, builder *Builder) (*Header, *memoryObjects) {
	memory := &memoryObjects{objects: map[string][]byte{}}
	header, err := builder.Finish(t.Context(), func() string { return fmt.Sprint(len(memory.objects)) }, func(part *Part, data []byte) error {
		memory.objects[part.Name], part.Locations = data, []string{"a"}
		return nil
	})
	require.NoError(t, err)
	return header, memory
}

func searchAllFiles(t *testing.T, header *Header, memory *memoryObjects, condition Condition) []uint16 {
	files := make([]uint16, len(header.Files))
	for number := range files {
		files[number] = uint16(number)
	}
	files, err := header.Search(t.Context(), condition, files, func(ctx context.Context, key Key) ([]uint16, error) { return header.FindFiles(ctx, memory.read, key) })
	require.NoError(t, err)
	return files
}

func matchText(text string) Condition { return MatchToken(token.AppendHashes(nil, []byte(text))[0]) }

// A change of the tokens, the keys or the encoding needs a new version, since stored indexes would otherwise hide matches.
func TestGoldenIndex(t *testing.T) {
	const (
		goldenHeader = "5a4958018383509a2d166e01bcc02ac7975f777afed9145065c7c089d09b0e0baf25497ba2397bfc50a4e354d9dd7b11413bd8d840adfde263810181866130816161001b0000001000000000010068c5883c"
		goldenPage   = "b41800c3caba2a310000000013001f010000002771c31daaed3d679208d42d5cbbf5a32be3b2ce53c9dbcb0f13ce0ea126e281d91513fe4eee992ea33e1379bcf551de24d5e1b138840a35659fc1b97478ad681e61f0e7219747ca8de32dec6483638924"
	)
	builder := new(Builder)
	require.NoError(t, addEvents(t, builder, nil, batch.Event{Fields: map[string]any{"message": `Größe\n10.1.2.3 4bf92f35-77b3-1da6-a3ce-929d0e0e4736`, "http.bytes": 8675123}}))
	builder.AddUnreadFile(NewFileKey("packs/b", 0))
	require.NoError(t, addEvents(t, builder, nil,
		batch.Event{Fields: map[string]any{"tags": batch.Array(`["größe"]`), "id": 5}}, batch.Event{Fields: map[string]any{"id": 1 << 40}}))
	header, memory := finishIndex(t, builder)
	encoded, err := header.Encode()
	require.NoError(t, err)
	require.Equal(t, []string{goldenHeader, goldenPage}, []string{hex.EncodeToString(encoded), hex.EncodeToString(bytes.TrimRight(memory.objects["0"], "\x00"))})

	require.Equal(t, []uint16{0, 1, 2}, searchAllFiles(t, header, memory, matchText("GRÖßE")))
	require.Equal(t, []uint16{0, 1}, searchAllFiles(t, header, memory, matchText("929d0e0e4736")))
	require.Equal(t, []uint16{0, 1}, searchAllFiles(t, header, memory, matchFloat(8675123)))
	require.Equal(t, []uint16{1, 2}, searchAllFiles(t, header, memory, matchFloat(1<<40)))
	require.Equal(t, []uint16{0, 1}, searchAllFiles(t, header, memory, MatchField("http", true)))
	require.Equal(t, []uint16{1}, searchAllFiles(t, header, memory, MatchField("http", false)))
}

func TestFileThatFailsLeavesNoKeysAndHidesNone(t *testing.T) {
	builder, event := new(Builder), batch.Event{Fields: map[string]any{"message": "first"}}
	require.Error(t, addEvents(t, builder, errors.New("the read has failed"), batch.Event{Fields: map[string]any{"other": 1}}))
	require.NoError(t, addEvents(t, builder, nil, event))
	require.NoError(t, addEvents(t, builder, nil, event))
	header, memory := finishIndex(t, builder)
	require.Equal(t, []uint16{0, 1}, searchAllFiles(t, header, memory, matchText("first")))
	require.Empty(t, searchAllFiles(t, header, memory, MatchField("other", false)))
}

func TestFoldedFieldsAreIndexed(t *testing.T) {
	fields := map[string]any{"z.text": "needle", "z.array": batch.Array(`["a\nescaped"]`), "z.integer": -70_000, "z.float": 1e20}
	for index := range 200 {
		fields[fmt.Sprint("a", index)] = true
	}
	builder := new(Builder)
	require.NoError(t, addEvents(t, builder, nil, batch.Event{Fields: fields}))
	require.NotContains(t, fmt.Sprint(builder.chunks), "z.", "the test needs folded fields")
	require.NoError(t, addEvents(t, builder, nil, batch.Event{Fields: map[string]any{"message": "other"}}))
	header, memory := finishIndex(t, builder)
	for _, condition := range []Condition{matchText("needle"), matchText("escaped"), matchFloat(-70_000), matchFloat(1e20), MatchField("z.float", false)} {
		require.Equal(t, []uint16{0}, searchAllFiles(t, header, memory, condition))
	}
	require.Empty(t, searchAllFiles(t, header, memory, matchFloat(1e19)))
}
