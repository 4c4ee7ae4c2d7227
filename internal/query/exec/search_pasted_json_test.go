package exec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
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
