package queryapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const baselineSecond, currentSecond = 100, 200

func newSecondRange(unixSeconds int64) api.TimeRange {
	return api.TimeRange{Start: new(time.Unix(unixSeconds, 0)), End: new(time.Unix(unixSeconds+1, 0))}
}

// formatName returns a word without digits for each index.
func formatName(index int) string {
	name := "u"
	for ; index > 0; index /= 20 {
		name += string(rune('g' + index%20))
	}
	return name
}

func generateLines(count int, formatLine func(index int) string) (lines []string) {
	for index := range count {
		lines = append(lines, formatLine(index))
	}
	return lines
}

func repeatLine(line string, count int) []string { return slices.Repeat([]string{line}, count) }

func newPatternFixture(t *testing.T, baseline, current []string) *queryFixture {
	f := newQueryFixture(t)
	for unixSeconds, lines := range map[int64][]string{baselineSecond: baseline, currentSecond: current} {
		for chunk := range slices.Chunk(lines, 20_000) {
			var rows []fields
			for _, line := range chunk {
				rows = append(rows, fields{"message": line, "pod": "a"})
			}
			f.commitFields(tenant.Logs, unixSeconds, rows...)
		}
	}
	return f
}

func (f *queryFixture) comparePatterns(where string) api.PatternsResponse {
	f.t.Helper()
	return callQueryEndpoint[api.PatternsResponse](f, 200, "/v1/patterns", api.PatternsRequest{
		EventFilter: api.EventFilter{Where: where, TimeRange: newSecondRange(currentSecond)}, Baseline: new(newSecondRange(baselineSecond)), Limit: maxPatternLimit,
	})
}

// requireSearchableCounts checks that the patterns of reply partition the events, and that a search for each finds its events.
func (f *queryFixture) requireSearchableCounts(reply api.PatternsResponse) {
	f.t.Helper()
	var totalCount int64
	for _, p := range reply.Patterns {
		totalCount += p.Count + p.BaselineCount
		quoted := `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(p.Pattern) + `"`
		term := "_pattern:=" + quoted
		require.Equal(f.t, p.BaselineCount, f.countMatches(term, newSecondRange(baselineSecond)), term)
		searches := []string{term, "pod:a " + term}
		if strings.Contains(p.Pattern, "<") {
			searches = append(searches, p.Pattern, "pod:a "+p.Pattern, p.Pattern+" pod:=a", "pod:a "+quoted, "message:"+quoted)
		}
		for _, search := range searches {
			require.Equal(f.t, p.Count, f.countMatches(search, newSecondRange(currentSecond)), search)
		}
	}
	require.Equal(f.t, reply.Count+reply.BaselineCount, totalCount)
	require.EqualValues(f.t, len(reply.Patterns), reply.PatternCount)
	require.Empty(f.t, reply.Warnings)
}

func describePatterns(reply api.PatternsResponse) (descriptions []string) {
	for _, p := range reply.Patterns {
		descriptions = append(descriptions, fmt.Sprintf("%d to %d: %s", p.BaselineCount, p.Count, p.Pattern))
	}
	return descriptions
}

func TestPatterns(t *testing.T) {
	t.Parallel()
	formatLogin := func(index int) string {
		return fmt.Sprintf("user %s logged in after %d ms", formatName(index%15_000), index%1000)
	}
	formatInvitation := func(index int) string {
		return fmt.Sprintf("member %s invited %s", formatName(index), formatName(index*7+3))
	}
	formatRequest := func(status int) func(int) string {
		return func(index int) string {
			return fmt.Sprintf(`10.0.0.%d - - "GET /users/%s HTTP/1.1" %d %d`, index%250, formatName(index), status, index%900)
		}
	}
	var statusLines []string
	for _, status := range []int{200, 201, 204, 301, 302, 304, 400, 401, 403, 404} {
		statusLines = append(statusLines, repeatLine(fmt.Sprint("upstream answered ", status), 2)...)
	}
	for name, test := range map[string]struct{ baseline, current, expected []string }{
		"more names than rows": {
			baseline: generateLines(16_000, formatLogin), current: append(generateLines(17_000, formatLogin), "panic: nil map"),
			expected: []string{"0 to 1: panic: nil map", "16000 to 17000: user <*> logged in after <*> ms"},
		},
		"two variable words": {
			current:  append(generateLines(11_000, formatInvitation), "member list is corrupt", "member uh invited uh"),
			expected: []string{"0 to 11001: member <*> invited <*>", "0 to 1: member list is corrupt"},
		},
		"more variable words than constant ones": {
			current: append(generateLines(11_000, func(index int) string {
				return fmt.Sprintf("GET /%s/%s 200", formatName(index), formatName(index*7+3))
			}), "panic: nil map"),
			expected: []string{"0 to 11000: GET /<*>/<*> 200", "0 to 1: panic: nil map"},
		},
		"white space outside ASCII": {
			current:  slices.Concat(repeatLine("注文\u3000失敗 7", 2), repeatLine("montant\u00a0: 7", 1)),
			expected: []string{"0 to 2: 注文\u3000失敗 <*>", "0 to 1: montant\u00a0: <*>"},
		},
		"growth first": {
			baseline: slices.Concat(repeatLine("cache miss", 10), repeatLine("slow request", 2), repeatLine("heartbeat", 900)),
			current:  slices.Concat(repeatLine("cache miss", 10), repeatLine("slow request", 500), repeatLine("pool exhausted", 500)),
			expected: []string{"0 to 500: pool exhausted", "2 to 500: slow request", "10 to 10: cache miss", "900 to 0: heartbeat"},
		},
		"status among many paths": {
			baseline: generateLines(11_000, formatRequest(200)),
			current:  slices.Concat(generateLines(100, formatRequest(200)), generateLines(3, formatRequest(503)), generateLines(1, formatRequest(0))),
			expected: []string{
				`0 to 3: <*> - - "GET /users/<*> HTTP/<*>" 503 <*>`, `0 to 1: <*> - - "GET /users/<*> HTTP/<*>" <?> <*>`,
				`11000 to 100: <*> - - "GET /users/<*> HTTP/<*>" 200 <*>`,
			},
		},
		"exit code": {
			baseline: repeatLine("job 7 ended with exit code 0", 5), current: repeatLine("job 8 ended with exit code 137", 5),
			expected: []string{"0 to 5: job <*> ended with exit code 137", "5 to 0: job <*> ended with exit code 0"},
		},
		"leading quotes": {current: repeatLine(`"GET /orders/7" 503`, 2), expected: []string{`0 to 2: "GET /orders/<*>" 503`}},
		"date names": {
			baseline: []string{"[Thu Dec 31 23:59:59 2026] child 7 exited"}, current: []string{"[Fri Jan  1 00:00:01 2027] child 8 exited"},
			expected: []string{"1 to 1: [<*> <*> <*> <*> <*>] child <*> exited"},
		},
		"word in the position of a number": {
			current:  append(generateLines(500, func(index int) string { return fmt.Sprint("worker ", index) }), "worker crashed", `cannot open "a1" (OR -x`, `cannot open "b2"`),
			expected: []string{"0 to 500: worker <#>", `0 to 1: cannot open "<*>"`, `0 to 1: cannot open "<*>" (OR -x`, "0 to 1: worker crashed"},
		},
		"patterns that overlap in every position": {
			current: append(generateLines(80, func(index int) string {
				words := []string{"request", "from", "client", "accepted"}
				if index >= 4 {
					words[index%4] = formatName(index)
				}
				return strings.Join(words, " ")
			}), repeatLine("fatal out of memory", 500)...),
			expected: []string{"0 to 500: fatal out of memory"},
		},
		"many statuses": {baseline: statusLines, current: append(slices.Clone(statusLines), "upstream answered 503"), expected: []string{"0 to 1: upstream answered 503"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPatternFixture(t, test.baseline, test.current)
			reply := f.comparePatterns("")
			descriptions := describePatterns(reply)
			require.Equal(t, test.expected, descriptions[:min(len(test.expected), len(descriptions))])
			f.requireSearchableCounts(reply)
		})
	}
}

func TestPatternsOfRandomLinesHaveTheCountsOfTheirSearches(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		formatLine := func(int) string {
			words := []string{"request", "from", "client", "done:"}
			for range 1 + random.IntN(2) {
				words[random.IntN(len(words))] = []string{formatName(random.IntN(12)), formatName(random.IntN(12)), "7", "503", "200:"}[random.IntN(5)]
			}
			return strings.Join(words, " ")
		}
		f := newPatternFixture(t, generateLines(10+int(seed)*10, formatLine), generateLines(40, formatLine))
		f.requireSearchableCounts(f.comparePatterns(""))
	}
}

func TestPatternsThatExceedTheMemoryLimitAreLearnedFromASample(t *testing.T) {
	t.Parallel()
	const lineCount = 240_000
	suffix := strings.Repeat(" and again", 20)
	lines := generateLines(lineCount, func(index int) string { return "user " + formatName(index) + " logged in" + suffix })
	f := newPatternFixture(t, nil, append(lines, "panic: nil map"))
	f.owner.Limits.QueryMemoryBytes = 32 << 20 // on each of two workers
	failure := callQueryEndpoint[api.ErrorResponse](f, 400, "/v1/query", api.QueryRequest{SQL: "SELECT log_pattern(message), count(*) FROM logs GROUP BY 1 ORDER BY 2 LIMIT 1"})
	require.Equal(t, "query_memory_limit", failure.Error.Code)
	require.Equal(t, []string{"0 to 240000: user <*> logged in" + suffix, "0 to 1: panic: nil map"}, describePatterns(f.comparePatterns("")))
}

func TestLinesWithoutACommonPatternKeepTheNewOneAndWarn(t *testing.T) {
	t.Parallel()
	lines := generateLines(maxPatternRowCount+500, formatName)
	reply := newPatternFixture(t, lines, append(slices.Clone(lines), "panic")).comparePatterns("")
	assert.Equal(t, "0 to 1: panic", describePatterns(reply)[0])
	assert.EqualValues(t, len(lines)+1, reply.PatternCount)
	assert.Len(t, reply.Warnings, 1)
}

func TestSubqueryOfPatternsReadsTheRangeThatIsCounted(t *testing.T) {
	t.Parallel()
	f := newQueryFixture(t)
	for unixSeconds, failedPod := range map[int64]string{baselineSecond: "a", baselineSecond + 50: "c", currentSecond: "b"} {
		f.commitFields(tenant.Spans, unixSeconds, fields{"pod": failedPod})
		f.commitFields(tenant.Logs, unixSeconds, fields{"pod": "a", "message": "first"}, fields{"pod": "b", "message": "second"}, fields{"pod": "c", "message": "third"})
	}
	assert.Equal(t, []string{"0 to 1: second", "1 to 0: first"}, describePatterns(f.comparePatterns("pod IN (SELECT pod FROM spans)")))
	assert.Equal(t, []string{"1 to 1: third"}, describePatterns(f.comparePatterns("_time = (SELECT min(_time) FROM logs) AND pod = 'c'")))
	failure := callQueryEndpoint[api.ErrorResponse](f, 400, "/v1/patterns", api.PatternsRequest{EventFilter: api.EventFilter{Where: "pod = absent(1)"}})
	assert.Equal(t, 7, failure.Error.Position)
}

func TestLearnedPatternsSurviveLaterSamples(t *testing.T) {
	t.Parallel()
	lines := generateLines(3*maxPatternRowCount, formatName) // Single words have no pattern, so every sample is incomplete.
	var expected []string
	for index, action := range []string{"verified", "warned", "welcomed"} {
		lines = append(lines, generateLines(6000-index, func(index int) string { return action + " user " + formatName(index) })...)
		expected = append(expected, fmt.Sprintf("0 to %d: %s user <*>", 6000-index, action))
	}
	assert.Equal(t, expected, describePatterns(newPatternFixture(t, nil, lines).comparePatterns(""))[:len(expected)])
}

func TestMergeOfPatternsWaitsForASlot(t *testing.T) {
	t.Parallel()
	f := newPatternFixture(t, nil, []string{"job 7 ended"})
	f.queries.mergeSlots = fairqueue.NewScheduler(1)
	slot, err := f.queries.mergeSlots.NewJob("other", 1).Acquire(t.Context())
	require.NoError(t, err)
	var request sync.WaitGroup
	defer request.Wait()
	defer slot.Release()
	request.Go(func() { assert.Equal(t, []string{"0 to 1: job <*> ended"}, describePatterns(f.comparePatterns(""))) })
	require.Eventually(t, func() bool { return f.queries.mergeSlots.CountWaiters() == 1 }, 30*time.Second, time.Millisecond)
}
