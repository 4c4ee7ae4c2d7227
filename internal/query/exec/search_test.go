package exec_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// pastedLines look like search syntax. Each must find the event that has it.
var pastedLines = []string{
	`Error: connect ECONNREFUSED 10.9.0.3:443`,
	`TypeError: Cannot read properties of undefined (reading 'id')`,
	`at com.shop.Cart.checkout(Cart.java:42)`,
	`Get "https://shop.example/cart?id=7&x=1": dial tcp db-1:5432: i/o timeout`,
	`203.0.113.9 - - [08/Jan/2027:04:00:00 +0000] "GET /a HTTP/1.1" 404 -`,
	`open /etc/shop.conf: no such file or directory`,
	`process exited with code -1 after rm -rf --force`,
	`410 NOT FOUND`,
	`error: (code 5) in std::vector<int>::at() => nil`,
	`severity: unknown option, expected one of 1) low 2) high`,
	`{"event":"retry","attempt":3} failed:`,
	`C:\new\table.txt is locked`,
	`the worker reported severity:high twice`,
}

// listSearchedEvents returns the content of testdata/search-v1.parquet too.
func listSearchedEvents() []batch.Event {
	rows := []fields{
		{"id": "array", "errors": batch.Array(`[{"code":"E_DISK","retries":7,"at":{"line":"one\nsecond"}}]`), "tags": batch.Array(`["canary",["deep"]]`)},
		{"id": "span", "events": batch.Array(`[{"name":"exception","attributes":{"exception.type":"java.io.IOException","size":12.50}}]`)},
		{"id": "number", "order_id": 8675123, "status": 503, "ratio": 0.25, "offset": -77, "cached": true},
		{"id": "digits", "status": "500", "order": "8675123"},
		{"id": "chinese", "message": "调用PaymentService失败"},
		{"id": "scripts", "message": "データベースエラー การเชื่อมต่อล้มเหลว 오류가 त्रुटि ＴＩＭＥＤ Straße İptal ⚠️caution Acme™"},
		{"id": "colour", "message": "\x1b[31mFATAL\x1b[0m out of \x1b[1;4mmemory\x1b[0m"},
		{"id": "escaped", "log": `{"stack":"first\nOverflowError \u5931\u8d25 \u001b[33mYELLOW"} q=hello%20world#012next`},
		{"id": "decomposed", "message": "cafe\u0301 ferme\u0301"},
		{"id": "upper", "level": "ERROR", "msg": "disk almost full", "trace_id": "4bf92f3577b34da6a3ce929d0e0e4736", "app": "cart"},
		{"id": "pino", "level": 50, "app": "cart-api", "route": "/cart/items", "version": "1.2.3"},
		{"id": "warning", "level": "Warning", "http.method": "GET", "route": "/cart", "peer": "10.1.0.7:80"},
		{"id": "json", "log": `{"level":"error","user":{"name":"Bob"},"status":502,"items":[{"sku":"A7"}]}`},
		{"id": "logfmt", "message": `level=error tenant=acme note="slow disk" status=504`},
		{"id": "shadowed", "level": "info", "log": `{"level":"error"}`, "payload": `{"cart":{"total":31}}`},
	}
	for index, line := range pastedLines {
		rows = append(rows, fields{"id": fmt.Sprint("pasted", index), "message": line, "error": "other", "severity": "info"})
	}
	// These give the row group a token filter, and its messages block filters.
	for index := range 2000 {
		rows = append(rows, fields{"message": fmt.Sprintf("filler%d%s", index, strings.Repeat(" padding", 30))})
	}
	return numberEvents(rows...)
}

var expectedSearchResults = map[string]string{
	`E_DISK`: "array", `canary`: "array", `deep`: "array", `second`: "array", `errors.code:E_DISK`: "array", `errors.at.line:second`: "array",
	`errors.retries:>5`: "array", `errors.code:*`: "array", `errors.code:second`: "", `errors:e_disk`: "array", `retries`: "array", `tags:can*`: "array",
	`IOException`: "span", `exception.type:IOException`: "span", `events.exception.type:*`: "span", `events.name:exception`: "span", `12.5`: "span",
	`http:*`: "warning", `http:get`: "warning",

	`8675123`: "number digits", `*67512*`: "number digits", `status:5*`: "number digits json logfmt", `0.25`: "number", `77`: "number", `true`: "number",
	`status:>=503`: "number logfmt", `status:<501`: "digits", `867`: "",

	`失败`: "chinese escaped", `PaymentService`: "chinese", `败失`: "", `エラー`: "scripts", `ｴﾗｰ`: "scripts", `ล้มเหลว`: "scripts", `오류`: "scripts",
	`त्रुटि`: "scripts", `त`: "", `timed`: "scripts", `STRASSE`: "scripts", `iptal`: "scripts", `caution`: "scripts", `acme`: "scripts logfmt",
	`FATAL`: "colour", `"fatal out of memory"`: "colour", `OverflowError yellow world next`: "escaped", `"first\nOverflowError"`: "escaped",
	`table`: "pasted11", "caf\u00e9": "decomposed", "FERME\u0301": "decomposed", `cafe`: "",

	`10.9.0.3:443`: "pasted0", `10.9.0.3\:443`: "pasted0", `10.9.0.3:*`: "pasted0", `https://shop.example/cart`: "pasted3", `db-1:5432`: "pasted3",
	`Cart.java:42`: "pasted2", `peer:10.1.0.7`: "warning", `04:00:00`: "pasted4",

	`level:error`: "upper pino json logfmt", `level:=error`: "json logfmt", `level:warn`: "warning", `level:>=warn`: "upper pino warning json logfmt",
	`msg:disk`: "upper", `msg:alm*`: "upper", `trace_id:4BF92F3577B34DA6A3CE929D0E0E4736`: "upper", `4BF92F3577B34DA6A3CE929D0E0E4736`: "upper",
	`app:cart`: "upper", `route:/cart`: "warning", `route:cart`: "pino warning", `version:1.2`: "",

	`app=cart`: "upper", `app = "cart"`: "upper", `app==cart`: "upper", `app:* app!=cart`: "pino", `app=~"^c.*i$"`: "pino", `status>=503`: "number logfmt",
	`canary or caution`: "array scripts", `canary || caution`: "array scripts", `canary and deep`: "array", `app:* and not app:cart`: "pino",
	`app:* !app:cart`: "pino", `+app:cart`: "upper", `'almost full'`: "upper", `“almost full”`: "upper", `app:(cart or cart-api)`: "upper pino",
	`status:[500 TO 503]`: "number digits json", `status:{500 to 503}`: "json", `status:[503 TO *]`: "number logfmt", `status:502..503`: "number json",
	`_exists_:peer`: "warning", `_time:[2027-01-08T04:00:01Z TO 2027-01-08T04:00:02Z]`: "span number",

	`user.name:bob`: "json", `user:*`: "json", `items.sku:a7`: "json", `tenant:acme note:disk`: "logfmt", `payload.cart.total:31`: "shadowed",
	`log.level:error`: "json shadowed", `log:* -level:error`: "escaped shadowed",
}

func TestSearchFindsWhatAnEventShows(t *testing.T) {
	t.Parallel()
	fresh := writeFile(t, listSearchedEvents())
	data, err := os.ReadFile("testdata/search-v1.parquet")
	require.NoError(t, err)
	info, err := segment.Verify(data)
	require.NoError(t, err)
	version1 := openFile(t, data, info)
	require.True(t, version1.footer.IsVersion1 && version1.footer.RowGroups[0].HasFilter)
	// These fields take all columns, so those of the searched events are folded.
	wide := writeFile(t, generateEvents(31, func(int) fields {
		row := fields{}
		for index := range 130 {
			row[fmt.Sprint("wide", index)] = "padding"
		}
		return row
	}))
	files := map[string]*testFile{
		"fresh": fresh, "compact": mergeFiles(t, fresh), "folded": mergeFiles(t, wide, fresh), "version 1": version1, "merged version 1": mergeFiles(t, version1),
	}
	for name, file := range files {
		for _, options := range []exec.Options{{}, {DisableIndexes: true}} {
			findIDs := func(search string) string {
				sql := "SELECT id FROM logs WHERE search('" + strings.ReplaceAll(search, "'", "''") + "') AND wide0 IS NULL ORDER BY _time"
				result, _, err := execution{options: options}.run(t, plan.Request{SQL: sql}, []*testFile{file})
				require.NoError(t, err, search)
				return strings.NewReplacer(`"`, "", "[", "", "]", "", ",", " ").Replace(string(result.Rows))
			}
			for search, expected := range expectedSearchResults {
				assert.Equal(t, expected, findIDs(search), "%s in the %s file", search, name)
			}
			for index, line := range pastedLines {
				assert.Equal(t, fmt.Sprint("pasted", index), findIDs(line), "%s in the %s file", line, name)
			}
		}
		require.Equal(t, `[[2]]`, queryRows(t, "SELECT count(*) FROM logs WHERE has_token(message, '失败') OR has_token(message, 'fatal')", file), name)
	}
}

func TestSearchFindsQuantitiesWithAndWithoutUnits(t *testing.T) {
	t.Parallel()
	rows := []fields{
		{"id": "joined", "message": "took 1532ms"}, {"id": "spaced", "message": "took 1532 ms"}, {"id": "size", "sizes": batch.Array(`["1532MiB"]`)},
		{"id": "number", "elapsed": 1532}, {"id": "decimal", "message": "in 12.75µs"}, {"id": "other", "message": "11532ms 15320ms 1532abc v1532 12.755s"},
	}
	for index := range 2000 { // These give the row group a token filter.
		rows = append(rows, fields{"message": fmt.Sprintf("filler%d%s", index, strings.Repeat(" padding", 30))})
	}
	// With the first row alone, the filter has no token 1532.
	all, joined := mergeFiles(t, writeFile(t, numberEvents(rows...))), mergeFiles(t, writeFile(t, numberEvents(append(rows[:1:1], rows[6:]...)...)))
	for search, expected := range map[string]string{
		`1532`: `[["joined"],["spaced"],["size"],["number"]]`, `message:1532`: `[["joined"],["spaced"]]`, `1532MS`: `[["joined"],["spaced"]]`,
		`"1532 ms"`: `[["joined"],["spaced"]]`, `12.75`: `[["decimal"]]`, `1532s`: `[]`, `153`: `[]`,
	} {
		sql := "SELECT id FROM logs WHERE search('" + search + "') ORDER BY _time"
		assert.Equal(t, expected, queryRows(t, sql, all), search)
		assert.Equal(t, strings.Contains(expected, "joined"), queryRows(t, sql, joined) == `[["joined"]]`, search)
	}
}

func TestSearchWarnsAboutOtherSyntaxes(t *testing.T) {
	for search, expected := range map[string]string{
		`connection refused or timeout`: "the operator is OR", `not found`: "the operator is NOT", `error | stats count`: "no pipelines",
		`{app="cart"}`: "label selector", `msg:/time.*out/`: "regular expression", `timeout~2`: "fuzzy", `status:5xx`: "wildcard", `%timeout%`: "wildcard",
		`level:error,warn`: "alternatives", `level IN (error, warn)`: "alternatives", `status:500-599`: "range", `rate:>1Mbps`: "no duration or size", `took:>1,500ms`: "compared as text",
		`-358068`: "negative number",
		`service:cart-api "i/o timeout or not" -level:debug status:>=500 a or b https://shop.example/cart?id=7`: "",
	} {
		compiled, err := plan.Compile(plan.Request{SQL: "SELECT * FROM logs WHERE search('" + search + "')"})
		require.NoError(t, err, search)
		require.Equal(t, expected == "", len(compiled.Warnings) == 0, "%s: %q", search, compiled.Warnings)
		require.Contains(t, strings.Join(compiled.Warnings, "\n"), expected, search)
	}
}

func TestSearchReadsOnlyTheColumnsThatCanMatch(t *testing.T) {
	t.Parallel()
	file := mergeFiles(t, writeFile(t, generateEvents(20_000, func(index int) fields {
		row := fields{"message": fmt.Sprintf("request %032x", uint64(index)*0x9e3779b97f4a7c15)}
		if index%2 == 0 {
			row["http.status"] = 7_000_000 + index%10
		}
		return row
	})))
	for _, search := range []string{"http.status:7000004", "7000004", "-http.status:>7000002"} {
		_, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*) FROM logs WHERE search('" + search + "')"}, []*testFile{file})
		require.NoError(t, err)
		require.Positive(t, stats.RowsMatched, search)
		require.Less(t, stats.BytesRead, file.footer.AppendChunks(nil, 0, "message")[0].Range.Size/2, search)
	}
}

func TestFiltersExcludeUUIDsAndAddressesWhosePartsArePresent(t *testing.T) {
	t.Parallel()
	file := mergeFiles(t, writeFile(t, generateEvents(3000, func(index int) fields {
		return fields{"log": fmt.Sprintf("request 550e8400-%04[1]x-%04[1]x-%04[1]x-446655440000 from 10.%[2]d.%[2]d.1:80", index, index%256)}
	})))
	for predicate, expected := range map[string]int64{
		"log LIKE '%550e8400-00a1-00a1-00a1-446655440000%'": 1, "log LIKE '%550e8400-0011-0012-0013-446655440000%'": 0, "search('00A1')": 1,
		"search('10.7.7.1')": 12, "search('10.7.8.1')": 0, "search('10.7.7')": 12,
	} {
		_, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + predicate}, []*testFile{file})
		require.NoError(t, err)
		require.Equal(t, expected, stats.RowsMatched, predicate)
		require.Equal(t, expected > 0, stats.RowGroupsScanned > 0, predicate)
	}
}

func TestSubstringFindsAUUIDInsideLongerTokens(t *testing.T) {
	t.Parallel()
	formatUUID := func(index int) string { return fmt.Sprintf("A%07x-12ab-4cde-89ab-%011xe", index, index*7919) }
	formats := []string{"job %s done", "job req_%sx7 done", "é%s\u0301", "%s"}
	file := mergeFiles(t, writeFile(t, generateEvents(4000, func(index int) fields {
		return fields{"log": fmt.Sprintf(formats[index%len(formats)], formatUUID(index))}
	})))
	for index := 3992; index < 4008; index++ {
		for _, predicate := range []string{"LIKE '%" + formatUUID(index), "ILIKE '%" + strings.ToUpper(formatUUID(index))} {
			_, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*) FROM logs WHERE log " + predicate + "%'"}, []*testFile{file})
			require.NoError(t, err)
			require.Equal(t, index < 4000, stats.RowsMatched == 1, predicate)
			require.Equal(t, index < 4000, stats.RowGroupsScanned == 1, predicate)
		}
	}
}

func TestSearchFindsColouredWordsNetworksAndEscapes(t *testing.T) {
	t.Parallel()
	rows := []fields{{"peer": "10.1.2.3"}, {"peer": "10.200.0.1:443"}, {"peer": "11.0.0.1"}, {"peer": "2001:db8::1"}, {"host": "db-1 (my app)"}, {"path": `a\-b`}}
	for length := range 40 {
		padding := strings.Repeat(" ", length)
		rows = append(rows, fields{"message": padding + "Dead\x1b[01;31m\x1b[Klock\x1b[m\x1b[K"}, fields{"log": `deadloc\u001b[1mk` + padding},
			fields{"lines": batch.Array(`["` + padding + `d\u001b[0meadlock"]`)}, fields{"lines": batch.Array(`["de\\u001b[0madlock` + padding + `"]`)})
	}
	for index := range 2000 {
		rows = append(rows, fields{"message": fmt.Sprintf("filler%d%s", index, strings.Repeat(" padding", 30))})
	}
	fresh := writeFile(t, numberEvents(rows...))
	for _, file := range []*testFile{fresh, mergeFiles(t, fresh)} {
		for search, expected := range map[string]int{
			"deadlock": 160, "lock": 40, "message:deadlock": 40, "peer:10.0.0.0/8": 2, "peer:2001:db8::/32": 1, `db\-1`: 1, `host:my\ app`: 1, `a\-b`: 1,
		} {
			assert.Equal(t, fmt.Sprintf("[[%d]]", expected), queryRows(t, "SELECT count(*) FROM logs WHERE search('"+search+"')", file), search)
		}
	}
}
