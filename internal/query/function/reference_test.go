package function

import (
	"flag"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldUpdate = flag.Bool("update", false, "rewrite docs/sql-functions.md")

// In the text of the reference, @ stands for a backtick.
const referencePreamble = `# SQL functions

Each function works like that of the same name in DuckDB 1.5, unless a note or the [exact rules](../internal/query/plan/README.md) say otherwise. An argument of another type makes the result NULL.

@go test ./internal/query/function -update@ generates this page, and takes the scalar functions from the code.

## Operators

- Logic: @AND@, @OR@, @NOT@, @CASE@, @IS [NOT] NULL@, @IS [NOT] TRUE@, @IS [NOT] FALSE@, @IS [NOT] DISTINCT FROM@.
- Comparison: @=@, @!=@, @<>@, @<@, @<=@, @>@, @>=@, @[NOT] BETWEEN@, @[NOT] IN@.
- Arithmetic: @+@, @-@, @*@, @/@, @//@, @%@, @^@, @&@, @|@, @<<@, @>>@.
- Text: @||@, @[NOT] LIKE@ and @[NOT] ILIKE@ with @ESCAPE@, @[NOT] SIMILAR TO@. @~@ and @!~@ are @regexp_full_match@, and @~*@ and @!~*@ ignore case.
- Arrays and JSON: @tags[1]@, @tags[-1]@, @events[1].name@, @->@, @->>@.
- Casts: @CAST@, @TRY_CAST@ and @::@, to @BOOLEAN@, @TINYINT@, @SMALLINT@, @INTEGER@, @BIGINT@, @FLOAT@, @DOUBLE@, @DECIMAL(p, s)@, @VARCHAR@, @TIMESTAMP@, @TIMESTAMPTZ@, @DATE@ or @INTERVAL@.

## Aggregates

@count@, @count_if@, @sum@, @avg@, @min@, @max@, @arg_min@, @arg_max@, @any_value@, @first@, @last@, @bool_and@, @bool_or@, @stddev@, @stddev_pop@, @variance@, @var_pop@, @string_agg@, @list@, @median@,
@quantile_cont@, @quantile_disc@, @percentile_cont@, @percentile_disc@, @approx_quantile@, @approx_count_distinct@. Each takes @FILTER (WHERE ...)@.
[Their rules](../internal/query/plan/README.md#aggregates) give the accuracy, order and memory use.

## Window functions

@row_number@, @rank@, @dense_rank@, @percent_rank@, @cume_dist@, @ntile@, @lag@, @lead@, @first_value@, @last_value@, @nth_value@, @count@, @sum@, @avg@, @min@, @max@, with @ROWS@ and @RANGE@ frames.
@first_value@ and @last_value@ take @IGNORE NULLS@.

## Events

@search(text)@ takes [search syntax](search.md). @event_level()@, @event_trace_id()@, @event_span_id()@ and @event_parent_span_id()@ read [conventional fields](../internal/query/search/README.md#level-and-trace-id).
`

var referenceSections = []struct {
	heading, notes string
	registrations  []func()
}{
	{"Conditions", "@has_value(x, a, ...)@ is true if @x@ equals one of the values, or is an array that holds one.", []func(){registerComparisons, registerConditionals}},
	{"Numbers", "", []func(){registerNumberFunctions}},
	{"Strings", "", []func(){registerStringFunctions}},
	{"Text matching", "Regular expressions have RE2 syntax, and the options @c@, @i@, @s@, @l@ and @g@. @has_token@ matches a whole [token](search.md) or phrase.\n" +
		"@log_pattern(line)@ replaces each number by @<*>@. With a second argument that has one pattern on each line, it returns the one that matches.",
		[]func(){registerPatternFunctions, registerSearchFunctions, registerLogPatternFunctions}},
	{"Time", "@now()@ and @current_date@ are the query's start. The third argument of @time_bucket@ is an origin, an offset or a zone. @t AT TIME ZONE zone@ is @timezone(zone, t)@.",
		[]func(){registerTimeFunctions, registerTimeParts, registerTimeZoneFunctions}},
	{"JSON and log lines", "A JSON path is @'$.a.b[0]'@, @'/a/b/0'@, a key or an index. @'0'@ is either of the last two. @logfmt_extract(line, key)@ reads logfmt.\n" +
		"@line_field(line, 'http.status')@ and @line_field_names(line)@ read a line of either JSON or logfmt.", []func(){registerJSONFunctions}},
	{"Arrays", "", []func(){registerListFunctions}},
}

var (
	identifierPattern = regexp.MustCompile(`^\w+$`)
	// operatorNames are the identifiers in the function table that a query writes as operators.
	operatorNames  = []string{"and", "or", "not", "in", "case", "like", "ilike", "negate", "cast", "try_cast", "extract"}
	parameterTypes = map[rune]string{'s': "string", 'n': "number", 'i': "integer", 't': "time", 'v': "interval", 'd': "time or interval", 'x': "any"}
)

// listCallableNames returns the sorted names in the function table that a query can call.
func listCallableNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(functions)), func(name string) bool {
		return !identifierPattern.MatchString(name) || slices.Contains(operatorNames, name)
	})
}

func renderSignature(signature string) string {
	var parameters []string
	format := "%s"
	for _, letter := range signature {
		switch letter {
		case '|':
			format = "[%s]"
		case '+':
			parameters = append(parameters, "...")
		default:
			parameters = append(parameters, strings.Replace(format, "%s", parameterTypes[letter], 1))
		}
	}
	return strings.Join(parameters, ", ")
}

// This test replaces the function table while it runs, so it must not be parallel.
func TestFunctionReferenceIsCurrent(t *testing.T) {
	allFunctions, expectedNames := functions, listCallableNames()
	defer func() { functions = allFunctions }()
	page := referencePreamble
	var listedNames []string
	for _, section := range referenceSections {
		functions = map[string]*Function{}
		for _, registerFunctions := range section.registrations {
			registerFunctions()
		}
		var signatures []string
		namesBySignature := map[string][]string{}
		for _, name := range listCallableNames() {
			signature := renderSignature(functions[name].Signature)
			if namesBySignature[signature] == nil {
				signatures = append(signatures, signature)
			}
			namesBySignature[signature], listedNames = append(namesBySignature[signature], name), append(listedNames, name)
		}
		page += "\n## " + section.heading + "\n\n| functions | arguments |\n|---|---|\n"
		for _, signature := range signatures {
			page += "| @" + strings.Join(namesBySignature[signature], "@, @") + "@ | " + signature + " |\n"
		}
		if section.notes != "" {
			page += "\n" + section.notes + "\n"
		}
	}
	require.ElementsMatch(t, expectedNames, listedNames, "referenceSections must cover every function")

	const path = "../../../docs/sql-functions.md"
	page = strings.ReplaceAll(page, "@", "`")
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, []byte(page), 0o644))
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, page, string(actual), "run: go test ./internal/query/function -update")
}
