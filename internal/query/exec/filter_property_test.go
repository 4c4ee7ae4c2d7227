package exec_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// spellingGroups lists JSON values that a search may take for equal, and the texts that look for them.
var spellingGroups = []struct{ values, texts []string }{
	{[]string{"1.23456785E7", "12345678.5", "12345678.50", "123456785e-1", `"1.23456785E7"`}, []string{"12345678.5", "1.23456785E7", "12345678.50"}},
	{[]string{"1e+06", "1000000", "1000000.0", "1E6", "999999.99999999999999", `"1000000"`}, []string{"1e6", "1000000", "1000000.0", "1e+06", "1,000,000", "+1000000"}},
	{[]string{"0.0000001", "1e-7", "1.0E-07", "-0.0000001"}, []string{"0.00000010", "1e-7", "1e-07", "0.0000001", "-1e-7"}},
	{[]string{"2.5e-3", "0.0025", "-25e-4"}, []string{"0.0025", ".0025", "-0.0025", "2.5e-3"}},
	{[]string{"1e21", "1000000000000000000000.0", "1000000000000000000000"}, []string{"1e21", "1e+21", "1000000000000000000000", "1000000000000000000000.0"}},
	{[]string{"0", "-0", "-0.0", "0e0", "1e-400"}, []string{"0", "-0", "0.0"}},
	{[]string{"50", "5e1", "50.0", "-50", "49.999999999999999999", `"50"`, `"50ms"`}, []string{"50", "-50", "error", "50ms", "5*"}},
	{[]string{`"error"`, `"\u0065rror"`, `"ERROR2"`, `"\u001b[31merr\u001b[0mor"`, `"daemon.err"`, `"a\nerror"`, `"ｅｒｒｏｒ"`, `"Error™"`, `"%5Berror%5D"`, `"crİt"`, `"\\\\\\\\nerror"`}, []string{"error", "err", "crit", "err*"}},
	{[]string{`"ann@example.com"`, `"ann\u0040example.com"`, `"ann%40example.com"`, `"\u0061nn@example.com"`, `"jo.ann@example.com"`}, []string{"ann@example.com", "ann%40example.com", "*@example.com", "ann"}},
	{[]string{`"Größe"`, `"Gr\u00f6\u00dfe"`, `"Gro\u0308sse"`, `"\u5931\u8d25"`, `"\ud835\udc00b"`, `"a\/größe"`}, []string{"größe", "GRÖSSE", "失败", "ab", "a/größe"}},
	{[]string{`"10.1.2.3"`, `"10.1.2.3:80"`, `"10%2E1.2.3"`, `"\u00310.1.2.3"`, `"x10.1.2.3"`}, []string{"10.1.2.3", "10.1.2.0/24", "10.1.*", "*0.1.2.3"}},
	{[]string{`"4bf92f35-77b3-1da6-a3ce-929d0e0e4736"`, `"id4BF92F35-77B3-1DA6-A3CE-929D0E0E4736x"`, `"4bf92f3577b31da6a3ce929d0e0e4736"`}, []string{"4bf92f35-77b3-1da6-a3ce-929d0e0e4736", "77b3", "*2f35-77b3-1da6-a3ce-929*", "4bf92f3577b31da6a3ce929d0e0e4736"}},
	{[]string{"true", `"TRUE"`, `"tru\u0065"`}, []string{"true", "tr*"}},
}

// buildIndexSearch returns a function that reports whether the token index of file lists it for a plan.
func buildIndexSearch(t *testing.T, file *testFile) func(*plan.Plan) bool {
	builder, parts := new(tokenindex.Builder), map[string][]byte{}
	require.NoError(t, builder.AddFile(tokenindex.NewFileKey("packs/a", 0), file.footer, func(index int) ([]byte, error) {
		return file.footer.RowGroups[index].Range.Slice(file.data), nil
	}))
	header, err := builder.Finish(t.Context(), func() string { return fmt.Sprint(len(parts)) }, func(part *tokenindex.Part, data []byte) error {
		parts[part.Name], part.Locations = data, []string{"a"}
		return nil
	})
	require.NoError(t, err)
	readPart := func(_ context.Context, object objstore.Object, _ string, offset, size int64) ([]byte, error) {
		return parts[object.Name][offset:][:size], nil
	}
	return func(p *plan.Plan) bool {
		files, err := header.Search(t.Context(), scan.BuildIndexCondition(p), []uint16{0}, func(ctx context.Context, key tokenindex.Key) ([]uint16, error) {
			return header.FindFiles(ctx, readPart, key)
		})
		require.NoError(t, err)
		return len(files) == 1
	}
}

// Each file has one event that may match, so that no other event supplies its tokens.
func TestNoFilterHidesWhatTheMatcherAccepts(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var fillers []fields
	for index := range 1100 { // These give a row group its filters.
		fillers = append(fillers, fields{"message": fmt.Sprintf("filler%d%s", index, strings.Repeat(" padding", 30))})
	}
	countMatches := func(p *plan.Plan, options exec.Options, footer *segment.Footer, source scan.Source) int64 {
		executor := exec.NewExecutor(p, options)
		defer executor.Close()
		require.NoError(t, executor.ScanFile(t.Context(), footer, source))
		return executor.GetStats().RowsMatched
	}
	matchCount := 0
	for _, group := range spellingGroups {
		for _, content := range group.values {
			for shape := range 4 {
				name := pick("level", "level", "size", "trace_id")
				// The text after x is no token, but passes a search for a substring.
				decoy := "x" + strings.Join(append(group.texts[:len(group.texts):len(group.texts)], name), "x") + "x"
				member := fmt.Sprintf(`{"%s":%s,"note":%q}`, pick(name, name, name, fmt.Sprintf(`\u%04x%s`, name[0], name[1:])), content, strings.NewReplacer(".", "x", "-", "x", "@", "x", ",", "x").Replace(decoy))
				row := [...]fields{
					{"message": pick("", "13:00:00 up ") + member},
					{"message": pick(name+"="+content, `{"a":[`+member+`]}`, `{"`+name+`":[`+content+`]}`)},
					{pick(name, "items"): batch.Array(pick("["+content+"]", "["+member+"]"))},
					{name: decodeScalar(t, content)},
				}[shape]
				fresh := writeFile(t, numberEvents(append(fillers[:len(fillers):len(fillers)], row)...))
				compacted, isIndexed := mergeFiles(t, fresh), buildIndexSearch(t, fresh)
				require.True(t, compacted.footer.RowGroups[0].HasFilter)
				cached := filteredFile{testFile: fresh, filters: map[segment.Range]bloom.Filter{}}
				for _, text := range group.texts {
					for _, predicate := range []string{
						formatSearchCall(text), formatSearchCall(name + ":" + text), formatSearchCall(name + ":=" + text), formatSearchCall(name + "=" + text),
						formatSearchCall(name + ":>=" + text), formatSearchCall(`{"` + name + `":"` + text + `"}`),
						fmt.Sprintf("has_token(message, '%s')", text), fmt.Sprintf("%s = '%s'", name, text), fmt.Sprintf("has_value(%s, '%s')", name, text),
						fmt.Sprintf("message ILIKE '%%:%s,%%'", text),
					} {
						p, err := plan.Compile(plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + predicate, SearchVersion: search.Version2})
						require.NoError(t, err, predicate)
						expected := countMatches(p, exec.Options{DisableIndexes: true}, fresh.footer, fresh)
						if expected == 0 {
							continue
						}
						matchCount++
						counts := map[string]int64{
							"fresh": countMatches(p, exec.Options{}, fresh.footer, fresh), "cached filters": countMatches(p, exec.Options{}, fresh.footer, cached),
							"compacted": countMatches(p, exec.Options{}, compacted.footer, compacted),
						}
						assert.Equal(t, map[string]int64{"fresh": expected, "cached filters": expected, "compacted": expected}, counts, "%s in %q", predicate, row)
						assert.True(t, isIndexed(p), "the token index hides %s in %q", predicate, row)
					}
				}
			}
		}
	}
	require.Greater(t, matchCount, 1000)
}

func decodeScalar(t *testing.T, content string) any {
	var decoded any
	require.NoError(t, json.Unmarshal([]byte(content), &decoded))
	return decoded
}

func TestSearchFindsANumberThatALineSpellsWithAnExponent(t *testing.T) {
	t.Parallel()
	rows := []fields{{"message": `{"bytes":1.23456785E7,"p":2.5e-3,"q":1e+06,"e":"\\\\\\\\nfailure"}`, "sizes": batch.Array(`[0.0000001]`)}}
	for index := range 2000 { // These give the row group a token filter.
		rows = append(rows, fields{"message": fmt.Sprintf(`{"bytes":"filler%d%s"}`, index, strings.Repeat(" padding", 30))})
	}
	for _, version := range []search.Version{search.Version1, search.Version2} {
		for _, source := range []string{"bytes:12345678.5", "p:0.0025", "q:1e6", "0.00000010"} {
			assert.Equal(t, "0", findMatches(t, version, formatSearchCall(source), rows...), source)
		}
	}
	assert.Empty(t, findMatches(t, search.Version2, formatSearchCall("e:failure"), rows...), "no reading of the line has that token")
}
