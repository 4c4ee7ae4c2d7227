package upload

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeFault is how a run of the model ends early.
type pipeFault int

const (
	faultSignal pipeFault = iota
	faultSignalAfterStall
	faultReadError
	faultLostReply
	// faultEarlyEOF is a producer that fails, or a signal that arrives after the end of the input.
	faultEarlyEOF
	pipeFaultCount
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(output []byte) (int, error) { return f(output) }

// uploadFaultyPipe uploads contents as a pipe that ends with fault.
func (g *fakeGateway) uploadFaultyPipe(contents string, fault pipeFault) error {
	ctx, cancel := context.WithCancel(g.t.Context())
	defer cancel()
	setStatus := func(status int) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.getStatus = func() int { return status }
	}
	defer setStatus(http.StatusOK)
	if fault == faultLostReply {
		setStatus(http.StatusServiceUnavailable)
	}
	return g.upload(ctx, Source{Name: "pipe", Reader: io.MultiReader(strings.NewReader(contents), readerFunc(func([]byte) (int, error) {
		switch fault {
		case faultSignalAfterStall:
			time.Sleep(flushDelay + flushDelay/10)
			cancel()
		case faultSignal:
			cancel()
		case faultEarlyEOF:
		default:
			return 0, io.ErrUnexpectedEOF
		}
		return 0, io.EOF
	}))})
}

// requireStoredOnce checks that the stored lines are those of expected, in any order.
func (g *fakeGateway) requireStoredOnce(expected string) {
	g.t.Helper()
	surplusCounts := map[string]int{}
	for line := range strings.Lines(g.getStored()) {
		surplusCounts[line]++
	}
	for line := range strings.Lines(expected) {
		surplusCounts[line]--
	}
	for line, count := range surplusCounts {
		if count != 0 {
			g.t.Fatalf("the stored count of %q is off by %d; warnings:\n%s", line, count, g.getWarnings())
		}
	}
}

func TestRepeatedlyInterruptedPipeMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g, random, isTimed := startFakeGateway(t), rand.New(rand.NewPCG(seed, 0)), seed%3 > 0
			lineCount := maxChunkEvents/2 + random.IntN(3*maxChunkEvents)
			contents := formatLines("id", 0, lineCount)
			if isTimed {
				contents = formatTimedLines(0, lineCount)
			}
			const minLength = 1 << 10 // It covers minDistinctEventCount events without timestamps.
			var maxLength int
			var hasLostReply bool
			for range 6 {
				length, fault := minLength+random.IntN(len(contents)-minLength), pipeFault(random.IntN(int(pipeFaultCount)))
				if random.IntN(2) == 0 {
					length = strings.LastIndexByte(contents[:length], '\n') + 1
				}
				if fault == faultEarlyEOF && (!isTimed || length+minLength > maxLength) {
					fault = faultSignal // That would be a complete input.
				}
				t.Logf("fault %d after %d of %d bytes", fault, length, len(contents))
				require.Error(t, g.uploadFaultyPipe(contents[:length], fault))
				if fault != faultLostReply {
					maxLength = max(maxLength, length)
				}
				if hasLostReply = hasLostReply || fault == faultLostReply; !hasLostReply {
					g.requireStoredOnce(contents[:strings.LastIndexByte(contents[:maxLength], '\n')+1])
					g.expireWindow()
				}
			}
			uploader, err := New(g.client, g.config)
			require.NoError(t, err)
			require.NoError(t, uploader.Upload(t.Context(), Source{Name: "pipe", Reader: strings.NewReader(contents)}))
			require.NoError(t, uploader.Close(true))
			require.EqualValues(t, lineCount, uploader.StoredEvents.Load()+uploader.SkippedEvents.Load())
			g.requireStoredOnce(contents)
		})
	}
}

func TestInterruptedPipesWithOneLongStartAreEachResumed(t *testing.T) {
	t.Parallel()
	g, start := startFakeGateway(t), formatLines("shared", 0, maxChunkEvents)
	names, expected := []string{"a", "b", "c"}, start
	for index, name := range names {
		g.uploadBrokenPipe(start + formatLines(name, 0, 100+index))
	}
	for _, name := range names {
		require.NoError(t, g.uploadPipe(strings.NewReader(start+formatLines(name, 0, 200))))
		expected += formatLines(name, 0, 200)
	}
	g.requireStoredOnce(expected)
}

func TestNewEventsAfterALongRepeatedStartAreSentWhileThePipeIsOpen(t *testing.T) {
	t.Parallel()
	g, start := startFakeGateway(t), formatTimedLines(0, maxChunkEvents)
	g.uploadBrokenPipe(start + formatTimedLines(20_000, 100))
	defer g.startLivePipe(start + formatTimedLines(30_000, 5))()
	g.waitForLines(maxChunkEvents + 105)
}

// uploadStalledPipe uploads a pipe that blocks after head until the flush timer has sent it, and fails after tail.
func (g *fakeGateway) uploadStalledPipe(head, tail string) {
	g.t.Helper()
	reader, writer := io.Pipe()
	defer writer.Close()
	result := make(chan error, 1)
	go func() { result <- g.upload(g.t.Context(), Source{Name: "pipe", Reader: reader}) }()
	_, _ = io.WriteString(writer, head)
	g.waitForLines(strings.Count(head, "\n"))
	_, _ = io.WriteString(writer, tail)
	require.NoError(g.t, writer.CloseWithError(io.ErrClosedPipe))
	require.ErrorIs(g.t, <-result, io.ErrClosedPipe)
	g.expireWindow()
}

func TestPipeThatDiffersInsideARecordedChunkRepeatsOnlyThatChunk(t *testing.T) {
	t.Parallel()
	g, head, shared := startFakeGateway(t), formatTimedLines(0, maxChunkEvents-10), formatTimedLines(maxChunkEvents-10, 10)
	firstTail, secondTail := shared+formatTimedLines(20_000, 20), shared+formatTimedLines(30_000, 5)
	g.uploadStalledPipe(head, firstTail)
	interrupt := g.startLivePipe(head + secondTail)
	g.waitForLines(strings.Count(head+firstTail+secondTail, "\n"))
	interrupt()
	require.Contains(t, g.getWarnings(), fmt.Sprintf("Events before line %d are skipped, and the others are stored, perhaps again", maxChunkEvents-9))

	// The rerun of either pipe repeats nothing.
	for _, tail := range []string{firstTail, secondTail} {
		g.expireWindow()
		require.NoError(t, g.uploadPipe(strings.NewReader(head+tail)))
		g.requireStoredOnce(head + firstTail + secondTail)
	}
}

func TestRerunThatEndsBetweenChunksKeepsTheCheckpoint(t *testing.T) {
	t.Parallel()
	g, contents := startFakeGateway(t), formatLines("id", 0, maxChunkEvents+100)
	g.uploadBrokenPipe(contents)
	require.NoError(t, g.uploadPipe(strings.NewReader(formatLines("id", 0, maxChunkEvents))))
	require.NoError(t, g.uploadPipe(strings.NewReader(strings.TrimSuffix(contents, "\n"))))
	g.requireStoredOnce(contents)
}
