package exec_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestParametersMatchTheirTextAndTheirNumber(t *testing.T) {
	file := writeFile(t, numberEvents(
		fields{"id": 1, "version": "1.0", "amount": 2.5, "user": "42", "tags": batch.Array(`["42",443]`), "flag": "f", "ok": true, "payload": `{"200":"ok"}`},
		fields{"id": 2, "version": "1", "amount": 0, "user": "7", "flag": "false", "ok": false}))
	for predicate, parameter := range map[string]string{
		"version = $1": "1.0", "version <> $1": "1", "version NOT IN ($1)": "1", "amount = $1": "2.50", "$1 < amount": "0.00001", "amount * $1 > 1": "1.0E7",
		"user >= $1": "10", "user = coalesce($1, user)": "42", "user IS DISTINCT FROM $1": "7", "list_contains(tags, $1)": "42", "contains(tags, $1)": "443",
		"(payload ->> $1) = 'ok'": "200", "flag = $1": "f", "ok = $1": "t", "user || $1 = '42007'": "007",
	} {
		result, _, err := execution{}.run(t, plan.Request{SQL: "SELECT id FROM logs WHERE " + predicate, Parameters: []*string{&parameter}}, []*testFile{file})
		require.NoError(t, err, predicate)
		assert.JSONEq(t, `[[1]]`, string(result.Rows), predicate)
	}
}

func TestIntegerLiteralPast64BitsEqualsItsDigits(t *testing.T) {
	check := newChecker(t, fields{"n": 1, "id": "18446744073709551615"}, fields{"n": 2, "id": "18446744073709551614"}, fields{"n": 3, "id": 5})
	check("SELECT n FROM logs WHERE id = 18446744073709551615", `[[1]]`)
	check("SELECT n FROM logs WHERE id != 18446744073709551615", `[[3],[2]]`)
	check("SELECT n FROM logs WHERE id NOT IN (5, 18446744073709551615)", `[[2]]`)
}

func TestSearchPairWithEqualsSignMatchesWholeValue(t *testing.T) {
	check := newChecker(t, fields{"id": 1, "app": "cart", "level": "error"}, fields{"id": 2, "app": "cart-api", "message": "app=cart-api"},
		fields{"id": 3, "message": "app=cart-api route=/cart/items"}, fields{"id": 4, "level": "info", "message": "GET /?level=error gave err=<nil> in dir=/tmp, tries=3."})
	for search, expected := range map[string]string{
		"app=cart": `[[1]]`, "-app=cart": `[[4],[3],[2]]`, "route=/cart": `[]`, "level=error": `[[1]]`, "err=<nil>": `[[4]]`, "dir=/tmp": `[[4]]`, "tries=3": `[[4]]`,
	} {
		check("SELECT id FROM logs WHERE search('"+search+"')", expected)
	}
}

func TestFullMatchKeepsFlagsAndQuotation(t *testing.T) {
	newChecker(t, fields{"s": "a.b", "q": `\Q`})(`SELECT s ~ 'a|a\Q.b', s ~ '\Qa\E.', q ~ '\\Q', regexp_full_match(s, 'x|A.B', 'i') FROM logs`, `[[true,false,true,true]]`)
}
