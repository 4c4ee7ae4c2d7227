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

func formatSearchCall(source string) string {
	return "search('" + strings.ReplaceAll(source, "'", "''") + "')"
}

// findMatches returns the indexes of the rows that satisfy predicate, which must be the same in each kind of file and without indexes.
func findMatches(t *testing.T, version search.Version, predicate string, rows ...fields) string {
	file, results := writeFile(t, numberEvents(rows...)), map[string]bool{}
	request := plan.Request{SQL: "SELECT epoch(_time)::BIGINT % 3600 FROM logs WHERE " + predicate + " ORDER BY _time", SearchVersion: version}
	var indexes string
	for _, file := range []*testFile{file, mergeFiles(t, file)} {
		for _, options := range []exec.Options{{}, {DisableIndexes: true}} {
			result, _, err := execution{options: options}.run(t, request, []*testFile{file})
			require.NoError(t, err, predicate)
			indexes = strings.NewReplacer("[", "", "]", "", ",", " ").Replace(string(result.Rows))
			results[indexes] = true
		}
	}
	require.Len(t, results, 1, predicate)
	return indexes
}

func TestSearchMatchesAnAddressOrADottedNameWhole(t *testing.T) {
	t.Parallel()
	for name, longerNames := range map[string][]string{
		"ann@example.com": {"jo.ann@example.com", "mary-ann@example.com", "jo+ann@example.com", "o'ann@example.com", "ann@example.com.au", "ann@example.com-shop.example"},
		"db.example.com":  {"old.db.example.com", "old-db.example.com", "xn--db.example.com", "db.example.com.cn"},
		"Ann.Lee":         {"Jo.Ann.Lee", "Ann.Lee-Smith"},
		"2001:db8::1":     {"2001:db8::1:5", "a:2001:db8::1"},
		"::1":             {"fe80::1"},
	} {
		for _, form := range []struct {
			newRow   func(text string) fields
			searches []string
		}{
			{func(text string) fields { return fields{"who": text} }, []string{`who:"%"`, `who="%"`, `"%"`}},
			{func(text string) fields { return fields{"who": "Someone <" + text + ">, other"} }, []string{`who:"%"`, `"%"`, `"someone <%"`}},
			{func(text string) fields { return fields{"who": batch.Array(`["a","` + text + `"]`)} }, []string{`who:"%"`, `"%"`}},
			{func(text string) fields { return fields{"message": "sent to " + text + "."} }, []string{`message:"%"`, `"%"`, `"to  %"`}},
			{func(text string) fields { return fields{"message": "a=1 who=" + text} }, []string{`who:"%"`, `"who=%"`}},
			{func(text string) fields { return fields{"log": `{"who":"` + text + `"}`} }, []string{`who:"%"`}},
			{func(text string) fields {
				return fields{"url": "/find?who=" + strings.ReplaceAll(text, "@", "%40") + "&x=1"}
			}, []string{`"%"`}},
		} {
			rows := []fields{form.newRow(name)}
			for _, longer := range longerNames {
				rows = append(rows, form.newRow(longer))
			}
			for _, template := range form.searches {
				sources := []string{strings.Replace(template, "%", name, 1)}
				if name[0] != ':' && strings.HasSuffix(template, `"%"`) {
					sources = append(sources, strings.ReplaceAll(sources[0], `"`, ""))
				}
				for _, source := range sources {
					assert.Equal(t, "0", findMatches(t, search.Version2, formatSearchCall(source), rows...), "%s in %v", source, rows)
				}
			}
		}
	}
}

func TestSearchForAPartOfANameNeedsAWildcardOrCamelCase(t *testing.T) {
	t.Parallel()
	rows := []fields{
		{"who": "ann@example.com"}, {"who": "jo.ann@example.com.au"}, {"who": "ann.lee"}, {"who": "db.example.com:5432"}, {"who": "java.io.IOException"},
		{"message": "at com.shop.OrderService.process(OrderService.java:42) in log4j-core-2.14.1.jar for b'ann@example.com'"},
	}
	for source, expected := range map[string][2]string{
		"who:ann": {"0 1 2", ""}, "who:ann@example.com": {"0 1", "0"}, "who:*@example.com": {"0 1", "0"}, "who:*ann*": {"0 1 2", "0 1 2"},
		"who:db.example.com": {"3", "3"}, "who:IOException": {"4", "4"}, "who:io": {"4", ""}, "ann": {"0 1 2 5", "0 1 2 5"}, "example.com": {"0 1 3 5", "0 5"},
		"ann@example.com.": {"0 1 5", "0 5"}, "*example.com*": {"0 1 3 5", "0 1 3 5"}, "OrderService.process": {"5", "5"}, "com.shop.": {"5", "5"}, "2.14.1": {"5", "5"},
	} {
		for index, version := range []search.Version{search.Version1, search.Version2} {
			assert.Equal(t, expected[index], findMatches(t, version, formatSearchCall(source), rows...), "%s in version %d", source, version)
		}
	}
}

func TestLevelTermMatchesTheOneLevelOfAnEvent(t *testing.T) {
	t.Parallel()
	var rows []fields
	for _, line := range []string{
		`level=debug msg="cache miss"`, `Jan 10 13:00:00 web app[7]: level=debug msg=a`, `2026-12-10 13:00:00 DEBUG a level=debug`, `an error occurred level=debug`,
		`{"level":"warn","msg":"slow search level:debug"}`, `level=error msg="invalid filter level:debug, level: debug, level=debug level:verbose"`,
		`2026-12-10 13:00:00 ERROR Startup failed with level=debug port=80`, "\x1b[31mERROR\x1b[0m a level=debug", `2026/12/10 [error] 7#7: a level=debug`,
		`E1210 13:00:00.000000 1 main.go:7] a level=debug`, `ERROR:root:cannot set level=verbose`, "13:00:00\terror\tfailed\t" + `{"level":"debug"}`,
		`invalid level:debug`, `level=verbose`,
	} {
		rows = append(rows, fields{"message": line})
	}
	rows = append(rows, fields{"level": "ERROR, was debug"}, fields{"level": batch.Array(`["debug"]`)}, fields{"level.name": "debug"},
		fields{"severity": "error", "log": "level=debug"}, fields{"config": `{"level":"debug"}`}, fields{"severity": 20}, fields{"level": "[DBG]"})
	const debugRows = "0 1 2 19 20"
	require.Equal(t, debugRows, findMatches(t, search.Version2, "event_level() = 'debug'", rows...))
	for _, source := range []string{"level:debug", "level: debug", "level=debug", "level = DEBUG", "level:<info", "level<=debug", "level:(debug OR trace)"} {
		assert.Equal(t, debugRows, findMatches(t, search.Version2, formatSearchCall(source), rows...), source)
	}
	for _, level := range []string{"debug", "warn", "error"} {
		assert.Equal(t, findMatches(t, search.Version2, "event_level() IS DISTINCT FROM '"+level+"'", rows...), findMatches(t, search.Version2, formatSearchCall("-level:"+level), rows...))
	}
	assert.Equal(t, "13", findMatches(t, search.Version2, formatSearchCall("level:verbose"), rows...))
	assert.Equal(t, "0 1 2 3 4 5 6 7 8 9 11 12 14 15 16 18 19 20", findMatches(t, search.Version1, formatSearchCall("level:debug"), rows...))
	assert.Equal(t, "0 1 2 3 6 7 8 9 11 19 20", findMatches(t, search.Version1, "event_level() = 'debug'", rows...))
}

func TestPastedPatternMayHaveTheNameOfThePatternTerm(t *testing.T) {
	t.Parallel()
	rows := []fields{
		{"message": "bad file_pattern: 12 given"}, {"message": "bad _pattern: 12 given"}, {"message": "read name_pattern.txt in 12"}, {"message": "set _pattern: 12"},
		{"message": "user 12 left", "app": "cart"},
	}
	for source, expected := range map[string]string{
		"bad file_pattern: <*> given": "0", "bad _pattern: <*> given": "1", "read name_pattern.txt in <*>": "2", "set _pattern: <*>": "3",
		`cart _pattern:"user <*> left"`: "4", `app:cart _pattern:"user <*> left"`: "4", `user -_pattern:"user <*> left"`: "",
	} {
		assert.Equal(t, expected, findMatches(t, search.Version2, formatSearchCall(source), rows...), source)
	}
}

func TestSearchOfNullIsNull(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"region": "eu"}, fields{"region": "us"}))
	for predicate, expected := range map[string]string{
		"$terms IS NULL OR search($terms)": "[[2]]", "$terms IS NULL OR search('region:' || $terms)": "[[2]]", "search($terms)": "[[0]]", "NOT search($terms)": "[[0]]",
	} {
		request := plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + predicate, HasNamedParameters: true, NamedParameters: map[string]string{"terms": "null"}}
		result, _, err := execution{}.run(t, request, []*testFile{file})
		require.NoError(t, err, predicate)
		require.Equal(t, expected, string(result.Rows), predicate)
	}
}
