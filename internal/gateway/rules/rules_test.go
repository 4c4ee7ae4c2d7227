package rules

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	jsonprotocol "github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const emailPattern = `[a-z]+@example\.com`

var defaultLimits = Limits{MaxAddedBytes: batch.MaxTypicalBytes}

func decodeEvents(t testing.TB, body string) *batch.Batch {
	result, err := jsonprotocol.Decode([]byte(body), protocol.Options{ReceiptTime: time.Unix(1, 0)})
	require.NoError(t, err)
	t.Cleanup(result.Release)
	return result.Batch
}

func compileRules(t testing.TB, list ...api.Rule) *Set {
	set, err := Compile(Definition{}.ReplaceRules(api.RuleList{Rules: list}, search.Version2), search.Version2)
	require.NoError(t, err)
	return set
}

// requireResult compares the events of body, after the rules and a round trip through a queue record, with those of expected.
func requireResult(t *testing.T, body, expected string, list ...api.Rule) {
	t.Helper()
	events := decodeEvents(t, body)
	original := events.Events()
	redacted, dropped, err := compileRules(t, list...).Apply(Input{Events: events}, defaultLimits)
	require.NoError(t, err)
	require.Equal(t, original, events.Events(), "the input must not change")
	if len(dropped) > 0 {
		redacted = redacted.CopyWithoutRows(dropped)
	}
	var record batch.Record
	require.NoError(t, record.Decode(batch.AppendRecord(nil, batch.Header{}, redacted)))
	require.Equal(t, decodeEvents(t, expected).Events(), record.Batch.Events())
}

func TestRedactionReachesEveryValueAndName(t *testing.T) {
	email := api.Rule{Action: api.RuleRedact, Pattern: emailPattern, Replacement: new("[email]")}
	requireResult(t, `{"m":"ann@example.com, bob@example.com","u":{"e":"ann@example.com"}} {"m":"none"} {"u":{"e":"bob@example.com"}}`,
		`{"m":"[email], [email]","u":{"e":"[email]"}} {"m":"none"} {"u":{"e":"[email]"}}`, email)
	requireResult(t, `{"a":[1,"x\nann\u0040example.com <",{"bob@example.com":true},"\\"]}`, `{"a":[1,"x\n[email] <",{"[email]":true},"\\"]}`, email)
	requireResult(t, `{"n":{"ann@example.com":1,"bob@example.com":2,"[email]":3}} {"n":{"ann@example.com":"s"}}`,
		`{"n":{"[email]_2":1,"[email]_3":2,"[email]":3}} {"n":{"[email]":"s"}}`, email)

	card := api.Rule{Action: api.RuleRedact, Pattern: `\b\d{12}(\d{4})\b`, Replacement: new(`"$$\…$1`)}
	requireResult(t, `{"c":4111111111111234} {"c":7} {"c":"none"} {"c":4111111111115678.0} {"c":[4111111111119999,5]} {"d":4111111111110000}`,
		`{"c":"\"$\\…1234"} {"c":7} {"c":"none"} {"c":"\"$\\…5678"} {"c":["\"$\\…9999",5]} {"d":"\"$\\…0000"}`, card)
}

func TestRulesApplyOnlyToWhatTheySelect(t *testing.T) {
	requireResult(t, `{"user":{"name":"a","id":5},"username":"b","m":"c"}`, `{"user":{"name":"[redacted]","id":"[redacted]"},"username":"b","m":"c"}`,
		api.Rule{Action: api.RuleRedact, Field: "user", Pattern: `(?s).+`})
	requireResult(t, `{"app":"pay","m":"secret"} {"app":"web","m":"secret"}`, `{"app":"pay","m":""} {"app":"web","m":"secret"}`,
		api.Rule{Action: api.RuleRedact, Search: "app:pay", Pattern: "secret", Replacement: new("")},
		api.Rule{Action: api.RuleDrop, Table: "spans", Search: "*"})
	requireResult(t, `{"m":"a noise"} {"m":"a"}`, `{"m":"c"}`,
		api.Rule{Action: api.RuleRedact, Field: "m", Pattern: "a|noise", Replacement: new("b")}, api.Rule{Action: api.RuleRedact, Pattern: "b", Replacement: new("c")},
		api.Rule{Action: api.RuleDrop, Search: "noise"})
}

func TestRedactionOfAFieldReachesTheMembersOfArrays(t *testing.T) {
	password := api.Rule{Action: api.RuleRedact, Field: "a.user.password", Pattern: `(?s).+`, Replacement: new("x")}
	requireResult(t, `{"a":[{"user":{"name":"n","password":"p"}},[{"user":[{"pass\u0077ord":7}]}],"password",{"user.password":["p"],"password":"kept"}]}`,
		`{"a":[{"user":{"name":"n","password":"x"}},[{"user":[{"pass\u0077ord":"x"}]}],"password",{"user.password":["x"],"password":"kept"}]}`, password)
	requireResult(t, `{"a":{"user":[{"password.old":"p","passwords":"kept"}]},"b":[{"user":{"password":"kept"}}]} {"a":"kept"} {"a":1}`,
		`{"a":{"user":[{"password.old":"x","passwords":"kept"}]},"b":[{"user":{"password":"kept"}}]} {"a":"kept"} {"a":1}`, password)
}

func TestDropIgnoresTheEscapesOfAnArray(t *testing.T) {
	const others = `{"n":2,"a":[{"k":"v"}]} {"n":3,"a":[1]}`
	requireResult(t, `{"n":1,"a":[{"k":"\u0076"}]}`+others, others, api.Rule{Action: api.RuleDrop, Search: "n:1 a.k:v"})
}

func TestDropReadsMoreRowsThanOneFrame(t *testing.T) {
	const rowCount = batch.MaxRowGroupRows + 1001
	events := decodeEvents(t, strings.Repeat(`{"level":"debug"}{"level":30}{"x":1}`, rowCount/3))
	_, dropped, err := compileRules(t, api.Rule{Action: api.RuleDrop, Search: "level:debug"}).Apply(Input{Events: events}, defaultLimits)
	require.NoError(t, err)
	for row := range events.RowCount {
		if dropped.Contains(row) != (row%3 == 0) {
			t.Fatalf("row %d: dropped is %v", row, dropped.Contains(row))
		}
	}
}

func TestInvalidRuleIsNamed(t *testing.T) {
	for expected, definition := range map[string]api.Rule{
		"expected drop or redact": {Action: "route"},
		"needs a search":          {Action: api.RuleDrop, Search: " "},
		"takes no pattern":        {Action: api.RuleDrop, Search: "a", Pattern: "b"},
		"needs a pattern":         {Action: api.RuleRedact, Field: "password"},
		"missing closing":         {Action: api.RuleRedact, Pattern: "(a"},
		"an empty text":           {Action: api.RuleRedact, Pattern: `\b[a-z]*`},
		"has $2":                  {Action: api.RuleRedact, Pattern: "(a)", Replacement: new("$2")},
		"unterminated phrase":     {Action: api.RuleDrop, Search: `"a`},
		"no pipelines":            {Action: api.RuleDrop, Search: "a | stats count()"},
		"cannot be redacted":      {Action: api.RuleRedact, Field: "_time", Pattern: "a"},
	} {
		err := Validate(api.RuleList{Rules: []api.Rule{{Action: api.RuleDrop, Search: "a"}, definition}}, search.Version2)
		require.ErrorContains(t, err, "rules[1]: ")
		require.ErrorContains(t, err, expected)
	}
}

func TestWorkAndGrowthAreBounded(t *testing.T) {
	events := decodeEvents(t, `{"m":"`+strings.Repeat("a", 1<<20)+`"}`)
	errStopped, yieldCount := errors.New("stopped"), 0
	// Each match of the first alternative follows a scan of the whole rest for the second.
	_, _, err := compileRules(t, api.Rule{Action: api.RuleRedact, Pattern: "a.*b|a"}).Apply(Input{Events: events}, Limits{MaxAddedBytes: 1 << 30, Yield: func() error {
		if yieldCount++; yieldCount == 20 {
			return errStopped
		}
		return nil
	}})
	require.ErrorIs(t, err, errStopped)
	_, _, err = compileRules(t, api.Rule{Action: api.RuleRedact, Pattern: "a{100}", Replacement: new(strings.Repeat("b", 200))}).Apply(Input{Events: events}, Limits{MaxAddedBytes: 1 << 20})
	require.ErrorIs(t, err, batch.ErrTooLarge)
}

func TestReplacerEqualsPackageRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, pattern := range []string{`a`, `^a`, `(?m)^(a+)$`, `\b(ab?)\b`, `(a)|b`, `(?i)É(b*)`, `a$`, `\B(b)`, `(?U)(a+)b?`, `(?s)(.)\n`, `\Qa`} {
		reference, replacement := regexp.MustCompile(pattern), "<${0}>"
		if reference.NumSubexp() > 0 {
			replacement = "<${1}>"
		}
		replacer, err := function.NewReplacer(pattern, replacement)
		require.NoError(t, err)
		for range 3000 { // The later ones use the automaton and the backtracker.
			var text strings.Builder
			for range random.IntN(200) {
				text.WriteString([]string{"a", "a", "b", " ", "\n", "é"}[random.IntN(6)])
			}
			actual, _ := replacer.ReplaceMatches(&function.Meter{}, text.String())
			require.Equal(t, reference.ReplaceAllString(text.String(), replacement), actual, "pattern %s, text %q", pattern, text.String())
		}
	}
}

// BenchmarkRules applies one rule to a request of the reference workload. "decode" is the cost of parsing that request.
func BenchmarkRules(b *testing.B) {
	const eventCount = 250
	body := workload.NewGenerator(workload.Config{Seed: 1, EventsPerSecond: 1000, Start: time.Unix(1.8e9, 0)}).AppendEvents(nil, tenant.Logs, eventCount)
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*eventCount), "ns/event")
		})
	}
	run("decode", func() {
		result, _ := jsonprotocol.Decode(body, protocol.Options{})
		result.Release()
	})
	events := decodeEvents(b, string(body))
	for _, definition := range []api.Rule{
		{Action: api.RuleDrop, Search: "level:debug"}, {Action: api.RuleDrop, Search: "healthz"},
		{Action: api.RuleRedact, Pattern: emailPattern}, {Action: api.RuleRedact, Pattern: `\b\d{16}\b`}, {Action: api.RuleRedact, Field: "message", Pattern: `\d+`},
	} {
		set := compileRules(b, definition)
		run(fmt.Sprint(definition.Action, " ", definition.Search, definition.Pattern), func() { _, _, _ = set.Apply(Input{Events: events}, defaultLimits) })
	}
}
