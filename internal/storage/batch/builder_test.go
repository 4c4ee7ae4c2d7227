package batch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func mustFinish(t *testing.T, builder *Builder) *Batch {
	t.Helper()
	events, err := builder.Finish()
	require.NoError(t, err)
	return events
}

func TestRepeatedNameLeavesNoUnusedEntry(t *testing.T) {
	builder := NewBuilder()
	field := builder.MustField("a")
	cached := Value{Kind: KindString, Text: []byte("cached")}
	builder.SetString(field, []byte("removed"))
	builder.SetFloat(field, 1e21)
	require.NoError(t, builder.EndRow(0))
	builder.Set(field, &cached)
	builder.SetBool(field, true)
	require.NoError(t, builder.EndRow(1))
	builder.Set(field, &cached)
	require.NoError(t, builder.EndRow(2))

	events := mustFinish(t, builder)
	for i, expected := range []any{Array(`["removed",1e+21]`), Array(`["cached",true]`), "cached"} {
		require.Equal(t, map[string]any{"a": expected}, events.Events()[i].Fields)
	}
	require.Equal(t, Dictionary{Data: []byte("cached"), Offsets: []uint32{0, 6}}, events.Columns[0].Dictionary)
}

func TestCharacterSplitAcrossValuesIsInvalid(t *testing.T) {
	events := FromEvents([]Event{{Fields: map[string]any{"a": "\xc3"}}, {Fields: map[string]any{"a": "\xa9"}}})
	require.Equal(t, "\ufffd", string(events.Columns[0].Dictionary.Data))
	require.Equal(t, []uint32{0, 0}, events.Columns[0].Codes)
}

func TestResetDiscardsIncompleteRow(t *testing.T) {
	builder := NewBuilder()
	field := builder.MustField("a")
	builder.SetString(field, []byte("first tenant"))
	builder.SetString(field, []byte("first tenant"))
	require.True(t, builder.Reset())
	builder.SetString(field, []byte("second"))
	require.NoError(t, builder.EndRow(1))
	require.Equal(t, []Event{{Time: 1, Fields: map[string]any{"a": "second"}}}, mustFinish(t, builder).Events())
}

func TestRetainedMemoryIsBounded(t *testing.T) {
	builder := NewBuilder()
	builder.SetString(builder.MustField("a"), []byte(strings.Repeat("x", maxRetainedBytes)))
	require.False(t, builder.Reset(), "large buffers")

	builder = NewBuilder()
	for i := 0; builder.Reset(); i++ {
		require.Less(t, i, maxRetainedBytes/NameOverheadBytes, "names accumulated over many batches")
		builder.MustField(fmt.Sprint(i))
	}
}
