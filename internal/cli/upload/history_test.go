package upload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// historyFormat writes distinct entries. Each has the lines of its message, in the syntax of the format.
type historyFormat struct {
	name, header string
	formatEntry  func(message string) string
}

var historyFormats = []historyFormat{
	{"app.log", "", func(message string) string { return message + "\n" }},
	{"app.json", "", func(message string) string { return fmt.Sprintf("{\"tags\":[\n{}],\"message\":%q}\n", message) }},
	{"app.csv", "time,message\r\n", func(message string) string { return "2027-01-08T16:00:00Z,\"" + message + "\"\r\n" }},
}

// history is one path, which a job sends after each change.
type history struct {
	*fakeGateway
	historyFormat
	random   *rand.Rand
	contents string
	// expected has each line that was written, in order.
	expected []string
}

func (h *history) appendEntries() {
	for range []int{1, 3, 50, 50, 50, 50, 50, maxChunkEvents + 1}[h.random.IntN(8)] {
		number := len(h.expected)
		lines := []string{fmt.Sprintf("line %d done", number)}
		if h.random.IntN(5) == 0 {
			lines = []string{fmt.Sprintf("2027-01-08 16:39:19 ERROR %d failed", number), fmt.Sprintf("\tat frame, %d", number)}
		}
		h.expected = append(h.expected, lines...)
		if h.contents += h.formatEntry(strings.Join(lines, "\n")); len(h.contents) > 20_000 && h.random.IntN(500) == 0 {
			return
		}
	}
}

// runJob runs the command until no request fails, and returns the last result. A fifth of the requests or replies are lost.
func (h *history) runJob(contents string) error {
	for {
		statuses := make([]int, 4)
		for index := range statuses {
			statuses[index] = []int{http.StatusUnauthorized, http.StatusServiceUnavailable, http.StatusOK}[min(h.random.IntN(10), 2)]
		}
		h.setStatuses(statuses...)
		err := h.uploadFile(h.name, contents)
		if h.config.IsNew = false; err == nil || IsInputError(err) {
			return err
		}
	}
}

func TestRandomFileHistoriesStoreEachLineOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(36) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{fakeGateway: startFakeGateway(t), historyFormat: historyFormats[seed%3], random: rand.New(rand.NewPCG(seed, 0))}
			// A scheduled job declares rotations in advance, so it must not see a half-rewritten file.
			isScheduled := seed%2 == 0
			h.config.IsNewIfChanged, h.contents = isScheduled, h.header
			for step := range 8 {
				sent, isRotated := h.contents, step > 0 && h.random.IntN(4) == 0
				if step > 0 && !isScheduled && h.random.IntN(4) == 0 {
					require.ErrorIs(t, h.runJob(sent[:h.random.IntN(len(sent)-2)]), errChanged, "half rewritten")
				}
				if isRotated {
					sent, h.contents = "", h.header
				}
				h.appendEntries()
				if isRotated && !isScheduled {
					require.ErrorIs(t, h.runJob(h.contents), errChanged, "rotated")
					h.config.IsNew = true
				} else if (step > 0 || isScheduled) && h.random.IntN(2) == 0 {
					err := h.runJob(h.contents[:len(sent)+h.random.IntN(len(h.contents)-len(sent))])
					require.True(t, err == nil || errors.Is(err, errIncompleteEvent), "half written: %v", err)
				}
				for range 1 + h.random.IntN(2) { // The second run sees a copy.
					require.NoError(t, h.runJob(h.contents))
				}
			}
			actual := strings.Split(strings.Join(h.getMessages(), "\n"), "\n")
			require.True(t, slices.Equal(h.expected, actual), "%d lines were written, and %d stored", len(h.expected), len(actual))
		})
	}
}
