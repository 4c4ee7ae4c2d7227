package exec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestSearchFindsTextThatCopyingChanged(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(
		fields{"message": `worker won't start (queue "mail" is paused) with --dry-run`, "host": "mail-7"},
		fields{"message": `locked D:\spool\out\a.eml`, "invoice": 70412, "total": 2450.75, "digest": "9f86d081884c7d65"},
		fields{"message": `l’équipe replied {"ticket":3318,"state":"open"} in time`},
	))
	for search, expectedCount := range map[string]int{
		"won’t": 1, "l’équipe": 1, "—dry–run": 1, "host:mail\u20117": 1, "\u200epaused\u200b": 1, "\ufeffhost:mail-7": 1, "-host:mail–7": 2,
		"„is paused“": 1, "« is paused »": 1, "`is paused`": 1, "「is paused」": 1, "”is paused”": 1, "`paused is`": 0,
		"#70412": 1, "$2,450.75": 1, "total:2,450.75": 1, "total:>2,000": 1, "total:>3,000": 0, "70412.": 1, "host:mail-7,": 1, `"paused."`: 0,
		"2450,75": 1, "total:2.450,75": 1, "total:>2450,8": 0, "total:>2450,7": 1,
		"9f86d0…": 1, "digest:9f86...7d65": 1, "9f87…": 0,
		`worker won't start (queue`: 1, `"spool\out\"`: 1, `"queue "mail" is"`: 1, "ticket:3318": 1, "state:open": 1, "state:3318": 0,
	} {
		statement := "SELECT count(*) FROM logs WHERE search('" + strings.ReplaceAll(search, "'", "''") + "')"
		assert.Equal(t, fmt.Sprintf("[[%d]]", expectedCount), queryRows(t, statement, file), search)
	}
}

// checkMatchCounts searches rows among enough others for token filters, before and after a merge.
func checkMatchCounts(t *testing.T, rows []fields, expectedCounts map[string]int) {
	t.Helper()
	for index := range 2000 {
		rows = append(rows, fields{"message": fmt.Sprintf("filler%d%s", index, strings.Repeat(" padding", 30))})
	}
	fresh := writeFile(t, numberEvents(rows...))
	for _, file := range []*testFile{fresh, mergeFiles(t, fresh)} {
		for search, expectedCount := range expectedCounts {
			statement := "SELECT count(*) FROM logs WHERE search('" + strings.ReplaceAll(search, "'", "''") + "')"
			assert.Equal(t, fmt.Sprintf("[[%d]]", expectedCount), queryRows(t, statement, file), search)
		}
	}
}

func TestPhraseIgnoresPadding(t *testing.T) {
	t.Parallel()
	checkMatchCounts(t, []fields{{"message": "ERROR:  duplicate key"}, {"message": "Subject:\r\n\tSecurity ID:\t\tS-1-0-0"}, {"message": "WARN  [main] up\n    at foo"}},
		map[string]int{
			`"error: duplicate key"`: 1, `message:"ERROR:   duplicate"`: 1, `"Subject: Security ID: S-1-0-0"`: 1, `"WARN [main]"`: 1, `"up at foo"`: 1,
			`"error:duplicate"`: 0, `"error: key"`: 0, `"error: dup"`: 0,
		})
}

func TestPastedJSONMatchesAtAnyDepth(t *testing.T) {
	t.Parallel()
	checkMatchCounts(t, []fields{
		{"attr.millis": 4120, "attr.plan": "COLLSCAN", "attr.filter.path": `a\b`, "msg": "Slow query"}, {"attr.maxmillis": 4120, "attr.plan": "IXSCAN", "attr.tags": batch.Array(`["a","b"]`)},
	}, map[string]int{
		`"millis":4120`: 1, `"plan": "COLLSCAN",`: 1, `{"msg":"Slow query","attr":{"plan":"COLLSCAN","x":null,"filter":{"path":"a\\b"}}}`: 1,
		`{"ts":1799426359,"msg":"Slow query"}`: 1, `"plan":"IXSCAN","millis":4120`: 0, `"millis":412`: 0, `"tags":["a", "b"]`: 1, `"tags":["a","c"]`: 0, `millis:4120`: 0,
	})
}

func TestFieldTermTakesParenthesesAndAFullWidthColon(t *testing.T) {
	t.Parallel()
	checkMatchCounts(t, []fields{{"cs(User-Agent)": "curl/8", "担当": "山田"}, {"message": "错误：连接失败 in 2 attempt(s): timeout"}},
		map[string]int{`cs(User-Agent):curl*`: 1, `担当：山田`: 1, `错误：连接失败`: 1, `attempt(s): timeout`: 1, `担当：田中`: 0})
}
