package upload

import (
	"context"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

func TestShortTableOnAPipeIsSentWhileItIsOpen(t *testing.T) {
	t.Parallel()
	for _, sourceName := range []string{"", "job"} {
		g := startFakeGateway(t)
		writer, interrupt := g.startLivePipe(sourceName, "time,id\n1799426359,1\n1799426360,")
		g.waitForLines(1)
		_, err := io.WriteString(writer, "2\n")
		require.NoError(t, err)
		g.waitForLines(2)
		interrupt()
		require.Equal(t, "{\"time\":1799426359,\"id\":1}\n{\"time\":1799426360,\"id\":2}\n", g.getStored())
	}
}

// interruptingReader calls interrupt at the end of its text, as Ctrl-C ends both the producer and the command.
type interruptingReader struct {
	io.Reader
	interrupt func()
}

func (r interruptingReader) Read(output []byte) (int, error) {
	count, err := r.Reader.Read(output)
	if err != nil {
		r.interrupt()
	}
	return count, err
}

func TestInterruptedPipeSendsEveryCompleteEventAndNoFragment(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ contents, expected string }{
		"table":             {"time,id\n,1\n,2\n,3", `{"id":1} {"id":2}`},
		"stray quote":       {"time,id\n,\"1\n,2\n", `{"id":"\"1"} {"id":2}`},
		"open cell":         {"time,id\n,1\n,\"first\nsecond\n", `{"id":1}`},
		"truncated line":    {"{\"a\":\n{\"b\":1}\n", `{"message":"{\"a\":"} {"b":1}`},
		"open object":       {"{\"a\":1}\n{\n \"b\": [\n  {\"c\":1},\n", `{"a":1}`},
		"open envelope":     {`{"events":[{"message":"a"},{"message":"b"},{"mess`, `{"message":"a"} {"message":"b"}`},
		"carriage returns":  {"first\rsecond\rthi", "first second"},
		"unterminated line": {"first\nsecond\nthi", "first second"},
	} {
		for _, contents := range []string{test.contents, compressText(t, test.contents)} {
			g := startFakeGateway(t)
			ctx, cancel := context.WithCancel(t.Context())
			err := g.upload(ctx, Input{Label: "pipe", Stream: interruptingReader{strings.NewReader(contents), cancel}}, math.MaxInt64)
			require.ErrorIs(t, err, context.Canceled, name)
			require.Equal(t, strings.Fields(test.expected), strings.Fields(g.getStored()), name)
		}
	}
}

func TestProducerThatFailsEarlyKeepsTheCheckpoint(t *testing.T) {
	t.Parallel()
	g, lines := startFakeGateway(t), formatLines("id", 0, 1000)
	g.config.IsNewIfChanged = true
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(lines)))
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader("")))
	for _, length := range []int{3, 9, 100, 5000, len(lines) - 2} {
		require.ErrorIs(t, g.uploadNamedPipe("job", strings.NewReader(lines[:length])), errShortInput, length)
	}
	lines += formatLines("id", 1000, 5)
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(lines)))
	require.Equal(t, lines, g.getStored())

	rotated := formatLines("id", 0, 40) + formatLines("other", 0, 1)
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(rotated)))
	require.Equal(t, lines+rotated, g.getStored())
}

func TestShorterDocumentOnOneLineIsANewSourceUnlessItIsAPartOfTheLast(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.config.IsNewIfChanged = true
	const document = `[{"id":1},{"id":2},{"id":3},{"id":4}]`
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(document)))
	for length := 1; length < len(document)-1; length++ {
		require.ErrorIs(t, g.uploadNamedPipe("job", strings.NewReader(document[:length])), errShortInput, length)
	}
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(`[{"id":1},{"id":5}]`)))
	require.Len(t, strings.Fields(g.getStored()), 6)
}

func TestDroppedEventsAreNotCountedAsStored(t *testing.T) {
	t.Parallel()
	for format, contents := range map[eventreader.Format]string{
		eventreader.FormatJSON: formatLines("id", 0, 3),
		eventreader.FormatOTLP: `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{},{},{}]}]}]}`,
	} {
		g := startFakeGateway(t)
		g.config.Format, g.replyHeader = format, http.Header{api.DroppedEventsHeader: {"2"}}
		uploader, err := New(g.client, g.config)
		require.NoError(t, err)
		require.NoError(t, uploader.Upload(t.Context(), Input{Label: "pipe", Stream: strings.NewReader(contents)}))
		require.EqualValues(t, 1, uploader.StoredEvents.Load(), format)
		require.EqualValues(t, 2, uploader.DroppedEvents.Load(), format)
		require.LessOrEqual(t, uploader.UntimedEvents.Load(), int64(1), format)
	}
}
