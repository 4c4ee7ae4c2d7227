package rules

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestRedactedNumberKeepsItsOwnDigits(t *testing.T) {
	requireResult(t, `{"c":4111111111111111} {"c":4111111111112222} {"c":411111111111.25} {"c":411111111111.75} {"c":7}`,
		`{"c":"1111"} {"c":"2222"} {"c":".25"} {"c":".75"} {"c":7}`, api.Rule{Action: api.RuleRedact, Pattern: `^\d{12}`, Replacement: new("")})
}

func TestRedactionRenamesOnlyInSelectedEvents(t *testing.T) {
	requireResult(t, `{"s":"pay","p99":1,"p50":true} {"s":"cart","p99":2,"p50":false,"pN":3} {"s":"pay","p99":"a"} {"s":"pay","pN":4,"p99":5}`,
		`{"s":"pay","pN_2":1,"pN":true} {"s":"cart","p99":2,"p50":false,"pN":3} {"s":"pay","pN":"a"} {"s":"pay","pN":4,"pN_2":5}`,
		api.Rule{Action: api.RuleRedact, Search: "s:pay", Pattern: `\d{2,}`, Replacement: new("N")})
}

func TestCopiesOfASharedValueUnderNewNamesAreBounded(t *testing.T) {
	var body strings.Builder
	for row := range 20 {
		for suffix := range row {
			fmt.Fprintf(&body, `{"a%d":1,`[min(suffix, 1):], suffix)
		}
		fmt.Fprintf(&body, `{"z9":"%s"}`[min(row, 1):], strings.Repeat("-", 10_000))
	}
	set := compileRules(t, api.Rule{Action: api.RuleRedact, Pattern: `[az]\d+`})
	_, _, err := set.Apply(Input{Events: decodeEvents(t, body.String())}, Limits{MaxAddedBytes: 100_000})
	require.ErrorIs(t, err, batch.ErrTooLarge)
}

// applyRules returns the events that remain, after a round trip through a queue record.
func applyRules(t *testing.T, set *Set, input Input) []batch.Event {
	redacted, dropped, err := set.Apply(input, defaultLimits)
	require.NoError(t, err)
	if len(dropped) > 0 {
		redacted = redacted.CopyWithoutRows(dropped)
	}
	var record batch.Record
	require.NoError(t, record.Decode(batch.AppendRecord(nil, batch.Header{}, redacted)))
	return record.Batch.Events()
}

func TestRulesOnABatchEqualRulesOnEachEvent(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	names := []string{"a", "a1", "a22", "a_2", "ax", "ax_2", "_time7", "12", "level", "message", "u.id", "u.k3", "resource.a", "resource.u.id", "resource._overflow"}
	generateEvent := func() string {
		var members []string
		for _, index := range random.Perm(len(names))[:1+random.IntN(7)] {
			members = append(members, fmt.Sprintf("%q:%s", names[index], pick("true", "false", "7", "-12", "1234", "1299", "50", "12.5", "1.25e-7", "1e21",
				`""`, `"12"`, `"a1 x"`, `"debug"`, `"x\u00e9 12"`, `"level=debug a=12"`, `"{\"a\":12}"`, `[]`, `[12,"a1",true]`, `[{"id":"\u0031\u0032","a1":[7]}]`)))
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	generateRule := func() api.Rule {
		search := pick("", "", "a:*", "-a1:*", "12", "a:12", "a22:>10", "true", "level:debug", "-level:>=warn", "x OR u.id:7", "*2*", `message=~"^a"`)
		if search != "" && random.IntN(5) == 0 {
			return api.Rule{Action: api.RuleDrop, Search: search}
		}
		return api.Rule{
			Action: api.RuleRedact, Search: search, Field: pick("", "", "", "a", "u", "u.id", "a.id"),
			Pattern: pick(`\d+`, `^12`, `\d$`, `(?s).+`, `a`, `x|_2`, `\.`), Replacement: new(pick("", "x", "$0$0", "1")),
		}
	}
	for range 600 {
		list := []api.Rule{generateRule(), generateRule(), generateRule()}[:1+random.IntN(3)]
		set, prefixes, body, expected := compileRules(t, list...), []string{"resource."}[:random.IntN(2)], "", []batch.Event{}
		for range 12 {
			event := generateEvent()
			input := Input{Events: decodeEvents(t, event), RenamePrefixes: prefixes}
			alone := applyRules(t, set, input)
			if len(alone) == 1 {
				require.Len(t, alone[0].Fields, len(input.Events.Columns), "rules %+v, event %s", list, event)
			}
			body, expected = body+event, append(expected, alone...)
		}
		require.Equal(t, expected, applyRules(t, set, Input{Events: decodeEvents(t, body), RenamePrefixes: prefixes}), "rules %+v, body %s", list, body)
	}
}
