package exec_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestPastedJSONMatchesOnlyTheNamedMember(t *testing.T) {
	t.Parallel()
	events := []fields{
		{"id": 1, "sender": "alice", "recipient": "bob", "status": "failed"},
		{"id": 2, "sender": "bob", "recipient": "alice", "status": "ok", "copies": batch.Array(`["alice"]`)},
		{"id": 3, "sender": "carol", "recipient": "bob", "status": "ok", "previous_status": "failed"},
		{"id": 4, "payment.sender": "alice", "status": "ok"},
		{"id": 5, "sender": "dave", "refunds": batch.Array(`[{"sender":"alice"}]`)},
	}
	// With many events, a rare field is folded into the overflow column.
	for _, fillerCount := range []int{0, 3000} {
		fresh := writeFile(t, generateEvents(len(events)+fillerCount, func(index int) fields {
			if index < len(events) {
				return events[index]
			}
			return fields{"id": index + 1, "sender": "zoe", "status": "ok"}
		}))
		for predicate, expected := range map[string]string{
			`search('"sender":"alice"')`: `[[1],[4],[5]]`, `search('{"sender": "alice", "recipient": "bob"}')`: `[[1]]`,
			`search('"status":"failed"')`: `[[1]]`, `NOT search('"status":"failed"')`: `[[2],[3],[4],[5]]`, `search('"unknown":"bob"')`: `[]`,
			`search('{"sender":"dave","refunds":[{"sender":"alice"}]}')`: `[[5]]`,
		} {
			for _, file := range []*testFile{fresh, mergeFiles(t, fresh)} {
				for _, disablesIndexes := range []bool{false, true} {
					request := plan.Request{SQL: "SELECT id FROM logs WHERE " + predicate + " AND id + 0 <= 5 ORDER BY id"}
					result, _, err := execution{options: exec.Options{DisableIndexes: disablesIndexes}}.run(t, request, []*testFile{file})
					require.NoError(t, err)
					require.Equal(t, expected, string(result.Rows), "%s with %d more events", predicate, fillerCount)
				}
			}
		}
	}
}

func TestPastedJSONIsOneTermAtAnyDepth(t *testing.T) {
	t.Parallel()
	fresh := writeFile(t, numberEvents(
		fields{"id": 1, "app": "cart", "sender": "alice", "amount": 5},
		fields{"id": 2, "app": "cart", "sender": "bob", "recipient": "alice", "amount": 5},
		fields{"id": 3, "app": "mail", "payment.sender": "alice", "payment.amount": 5},
		fields{"id": 4, "app": "mail", "sender": "daemon", "message": `{"payment":{"amount":5,"note":"x","sender":"alice"}}`},
		fields{"id": 5, "app": "mail", "message": `{"payment":{"amount":5,"first_sender":"alice"}}`},
		fields{"id": 6, "app": "mail", "message": `{"payment":{"refunds":[{"sender":"alice","amount":6}]}}`},
		fields{"id": 7, "app": "mail", "message": `rejected the body {"limit": null} twice`},
	))
	for source, expected := range map[string]string{
		`{"sender": "alice", "amount": 5}`:                    `[[1],[3],[4]]`,
		`{"payment":{"sender":"alice","note":"x"}}`:           `[[4]]`,
		`app:cart {"sender":"alice"}`:                         `[[1]]`,
		`{ "sender": "alice", "amount": 5 } app:mail`:         `[[3],[4]]`,
		`-{"sender":"alice"}`:                                 `[[2],[5],[7]]`,
		`app:cart NOT {"sender": "alice", "amount": 5}`:       `[[2]]`,
		`({"sender":"bob"} OR {"sender":"alice","amount":6})`: `[[2],[6]]`,
		`({"sender":"alice"}) app:=cart`:                      `[[1]]`,
		`rejected the body {"limit": null} twice`:             `[[7]]`,
	} {
		for _, file := range []*testFile{fresh, mergeFiles(t, fresh)} {
			for _, disablesIndexes := range []bool{false, true} {
				request := plan.Request{SQL: "SELECT id FROM logs WHERE search('" + source + "') ORDER BY id"}
				result, _, err := execution{options: exec.Options{DisableIndexes: disablesIndexes}}.run(t, request, []*testFile{file})
				require.NoError(t, err)
				assert.Equal(t, expected, string(result.Rows), source)
			}
		}
	}
}

func TestLongPastedJSONHasAWarning(t *testing.T) {
	t.Parallel()
	query, err := search.Parse(`{"sender":"alice","note":"`+strings.Repeat("x", 2<<10)+`"}`, 0, search.Version2)
	require.NoError(t, err)
	assert.Contains(t, strings.Join(query.Warnings, "\n"), "JSON is searched for as text")
}
