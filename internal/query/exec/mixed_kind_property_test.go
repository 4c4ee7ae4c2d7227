package exec_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// mixedValues holds the values of the generated fields. A run of events takes a field's values from one row, so that files and row
// groups have columns of one kind with narrow statistics, as well as mixed ones.
var mixedValues = [][]any{
	{200, 204}, {500, 503, 7}, {0.5, 7.0, 500.0}, {int64(1<<53 + 1), 0, -5}, {true, false}, {true},
	{"200", "500", "1000"}, {"007", "7", "7.0", " 500", "5e2", "+0.5", "-5"}, {"9007199254740993", "18446744073709551615"}, {"-", "", "n/a", "alice"},
	{"00f067aa0ba902b7", "1234567890123456", "f067aa0ba902b700"},
	{"true", "False", "t"}, {"90ms", "1.5s", "2m30s", "12MB"}, {"a=500 b=alice c=1.5s", `{"a":"503","b":7}`},
	{batch.Array(`[500,"7"]`), batch.Array(`[{"a":"alice","b":500}]`)}, {500, "500", "-", 0.5, true, "alice"},
}

func (g generator) generateMixedEvents(eventCount int) []batch.Event {
	valuesByName := map[string][]any{}
	return generateEvents(eventCount, func(index int) fields {
		// Only a compacted row group of 128 KiB has token filters.
		row := fields{"id": index, "padding": fmt.Sprint("p", index, strings.Repeat("x", 600))}
		for name, percent := range []int{100, 80, 50, 30, 1} {
			name := []string{"a", "b", "c_ms", "nested.a", "rare"}[name]
			if valuesByName[name] == nil || g.IntN(eventCount/5) == 0 {
				valuesByName[name] = pick(g, mixedValues...)
			}
			if g.IntN(100) < percent {
				row[name] = pick(g, valuesByName[name]...)
			}
		}
		// So many names fold the rarest fields into the overflow column.
		row[fmt.Sprint("sparse_", g.IntN(2000))] = pick(g, pick(g, mixedValues...)...)
		return row
	})
}

func (g generator) pickMixedField() string {
	return pick(g, "a", "a", "b", "b", "c_ms", "nested.a", "rare", fmt.Sprint("sparse_", g.IntN(2000)))
}

var mixedLiterals = []string{
	"500", "7", "7.0", "0.5", "-5", "203", "9007199254740993", "18446744073709551615", "true", "false",
	"'500'", "'7'", "'007'", "'0.50'", "'1000'", "'9007199254740993'", "'true'", "'f'", "'-'", "''", "'alice'",
}

func (g generator) pickMixedLiteral() string { return pick(g, mixedLiterals...) }

func (g generator) generateMixedSearch() string {
	name, text := g.pickMixedField(), pick(g, "500", "7", "0.5", "503", "alice", "true", "90ms")
	return pick(g, text, name+":"+text, name+":="+text, fmt.Sprintf(`"%s":"%s"`, name, text), fmt.Sprintf(`{"%s": 500}`, name), name+":5*",
		name+":"+pick(g, ">", ">=", "<", "<=")+pick(g, "500", "7", "0.5", "200ms", "1.5s", "10MB"), name+":[7 TO 500]", "-"+name+":"+text)
}

func (g generator) generateMixedPredicate(depth int) string {
	if depth > 0 && g.IntN(3) == 0 {
		return "(" + pick(g, "NOT", g.generateMixedPredicate(depth-1)+pick(g, " AND", " OR")) + " " + g.generateMixedPredicate(depth-1) + ")"
	}
	field, operator := g.pickMixedField(), pick(g, " = ", " = ", " != ", " < ", " <= ", " > ", " >= ")
	list := g.pickMixedLiteral() + pick(g, "", ", "+g.pickMixedLiteral(), ", "+g.pickMixedLiteral()+", "+g.pickMixedLiteral())
	return "(" + pick(g, field+operator+g.pickMixedLiteral(), g.pickMixedLiteral()+operator+field, field+operator+g.pickMixedField(),
		field+pick(g, " IN (", " NOT IN (")+list+")", "has_value("+field+", "+list+")", field+" BETWEEN "+g.pickMixedLiteral()+" AND "+g.pickMixedLiteral(),
		field+" / 2"+operator+"250", field+" IS DISTINCT FROM "+g.pickMixedLiteral(), field, "line_field("+field+", 'a')"+operator+g.pickMixedLiteral(),
		"search('"+g.generateMixedSearch()+"')", "search('"+g.generateMixedSearch()+"')", "search('"+g.generateMixedSearch()+"')") + ")"
}

func (g generator) generateMixedQuery() string {
	field, predicate := g.pickMixedField(), g.generateMixedPredicate(2)
	aggregate := pick(g, "min(#)", "max(#)", "sum(#)", "avg(#)", "sum(DISTINCT #)", "median(#)", "quantile_disc(#, 0.9)", "approx_quantile(#, 0.5)",
		"arg_min(id, #)", "arg_max(id, #)", "first(id ORDER BY # DESC)", "bool_or(#)", "max(least(#, b))")
	aggregate = strings.ReplaceAll(aggregate, "#", field)
	return pick(g,
		"SELECT count(*), sum(id) FROM logs WHERE "+predicate,
		"SELECT count(*), sum(id) FROM logs WHERE "+predicate,
		"SELECT count(*), sum(id) FROM logs WHERE "+field+" = "+pick(g, "'absent'", "'alice'", "'n/a'", "'503'", "'1000'", "'false'"),
		"SELECT "+aggregate+", count(*) FILTER (WHERE "+predicate+") FROM logs",
		"SELECT "+g.pickMixedField()+" AS k, "+aggregate+" FROM logs WHERE "+predicate+" GROUP BY k ORDER BY k DESC",
		"SELECT id, "+field+" FROM logs WHERE "+predicate+" ORDER BY "+field+pick(g, "", " DESC", " DESC NULLS FIRST")+pick(g, " LIMIT 3", " LIMIT 300"))
}

// optimizationDisablers each remove, from a copy of a kernel, the facts that one kind of pruning or specialized loop relies on.
var optimizationDisablers = map[string]func(*function.Kernel, *function.Constraint){
	"kinds":         func(_ *function.Kernel, c *function.Constraint) { c.Kinds = math.MaxUint16 },
	"statistics":    func(_ *function.Kernel, c *function.Constraint) { c.MayMatchBetween = nil },
	"token filters": func(_ *function.Kernel, c *function.Constraint) { c.TokenSets = nil },
	"finders":       func(_ *function.Kernel, c *function.Constraint) { c.Finder, c.PlainFinder = nil, nil },
	"typed loops": func(k *function.Kernel, _ *function.Constraint) {
		definition := *k.Function
		definition.Accepts, definition.CombineInts, definition.CombineFloats = nil, nil, nil
		k.Function, k.Comparison = &definition, nil
	},
}

// disableOptimizations returns the execution.editPlan that applies the named optimizationDisablers.
func disableOptimizations(names ...string) func(*plan.Plan) {
	return func(p *plan.Plan) {
		p.WalkExpressions(func(e *plan.Expression) {
			if e.Kernel == nil {
				return
			}
			kernel, constraint := *e.Kernel, new(function.Constraint)
			if kernel.Constraint != nil {
				*constraint = *kernel.Constraint
				kernel.Constraint = constraint
			}
			for _, name := range names {
				optimizationDisablers[name](&kernel, constraint)
			}
			e.Kernel = &kernel
		})
	}
}

// Rows and warnings may not depend on pruning, on compaction, or on how files are split and their results merged.
func TestMixedKindsAreIndependentOfPruningAndLayout(t *testing.T) {
	allNames := []string{"kinds", "statistics", "token filters", "finders", "typed loops"}
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		g := generator{Rand: random}
		events := g.generateMixedEvents(1500)
		whole, many := splitIntoFiles(t, random, events, 1), splitIntoFiles(t, random, events, 12)
		var merged []*testFile
		for files := range slices.Chunk(many, 2) {
			merged = append(merged, mergeFiles(t, files...))
		}
		layouts := [][]*testFile{whole, many, merged, {mergeFiles(t, many...)}}
		require.True(t, layouts[3][0].footer.RowGroups[0].HasFilter, "the events are too small for token filters")
		for range 150 {
			request := plan.Request{SQL: g.generateMixedQuery()}
			expected, _, err := execution{options: exec.Options{DisableIndexes: true}, editPlan: disableOptimizations(allNames...)}.run(t, request, whole)
			require.NoError(t, err, request.SQL)
			for layout, files := range layouts {
				// One optimization can hide the mistake of another, so each also runs without some of the others.
				someNames := slices.DeleteFunc(slices.Clone(allNames), func(string) bool { return g.IntN(2) == 0 })
				for _, names := range [][]string{nil, someNames} {
					x := drawExecution(random)
					x.editPlan = disableOptimizations(names...)
					random.Shuffle(len(files), func(a, b int) { files[a], files[b] = files[b], files[a] })
					actual, _, err := x.run(t, request, files)
					require.NoError(t, err, request.SQL)
					require.Empty(t, findDifference(t, expected.Rows, actual.Rows), "layout %d without %q: %s", layout, names, request.SQL)
					require.Equal(t, expected.Warnings, actual.Warnings, "layout %d: %s", layout, request.SQL)
				}
			}
		}
	})
}

// Random predicates seldom meet the one column that their constraint wrongly excludes, so this tries every pair.
func TestNoComparisonPrunesAMatchingColumn(t *testing.T) {
	t.Parallel()
	var files []*testFile
	for _, values := range mixedValues {
		file := mergeFiles(t, writeFile(t, generateEvents(len(values), func(index int) fields {
			return fields{"a": values[index], "padding": fmt.Sprint("p", index, strings.Repeat("x", 128<<10))}
		})))
		require.True(t, file.footer.RowGroups[0].HasFilter)
		files = append(files, file)
	}
	var predicates []string
	for index, literal := range mixedLiterals {
		for _, operator := range []string{"=", "!=", "<", "<=", ">", ">="} {
			predicates = append(predicates, "a "+operator+" "+literal)
		}
		for _, other := range mixedLiterals[index:] {
			predicates = append(predicates, "a IN ("+literal+", "+other+")", "has_value(a, "+literal+", "+other+")")
		}
	}
	for _, predicate := range predicates {
		request := plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + predicate}
		expected, _, err := execution{options: exec.Options{DisableIndexes: true}, editPlan: disableOptimizations("finders", "typed loops")}.run(t, request, files)
		require.NoError(t, err, predicate)
		require.Equal(t, string(expected.Rows), queryRows(t, request.SQL, files...), predicate)
	}
}

// A statement that uses x as a number gives the same result if some of its numbers are sent as text.
func TestNumbersAndTheirTextGiveEqualResults(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		g := generator{Rand: random}
		numbers := generateEvents(600, func(index int) fields {
			return fields{"id": index, "x": pick[any](g, g.IntN(1200)-100, float64(g.IntN(4000))/4+0.125), "y": g.IntN(20)}
		})
		textPercent := pick(g, 30, 100)
		texts := generateEvents(len(numbers), func(index int) fields {
			row := fields{"id": index, "x": numbers[index].Fields["x"], "y": numbers[index].Fields["y"]}
			for _, name := range []string{"x", "y"} {
				if g.IntN(100) < textPercent {
					row[name] = fmt.Sprint(row[name])
				}
			}
			return row
		})
		numberFiles, textFiles := splitIntoFiles(t, random, numbers, 1), splitIntoFiles(t, random, texts, 4)
		textFiles[0] = mergeFiles(t, textFiles[0])
		for range 100 {
			bound := fmt.Sprintf(pick(g, "%d", "'%d'"), g.IntN(pick(g, 20, 1000)))
			predicate := pick(g, "x"+g.expand(" <c> ", 0)+bound, "y"+g.expand(" <c> ", 0)+bound, "x > y", "y IN (3, "+bound+")", "x BETWEEN y AND "+bound,
				"search('x:<"+strings.Trim(bound, "'")+"')")
			aggregate := pick(g, "sum(x)", "avg(x * y)", "min(x) + 0", "max(x) + 0", "median(x)", "approx_quantile(x, 0.9)", "stddev(x)", "sum(DISTINCT y)",
				"sum(round(x) % (y + 1))", "sum(least(x, y))", "arg_max(x + 0, x)", "list(x + 0 ORDER BY x DESC)")
			request := plan.Request{SQL: "SELECT id % 3, " + aggregate + " FROM logs WHERE " + predicate + " GROUP BY 1"}
			expected, _, err := execution{}.run(t, request, numberFiles)
			require.NoError(t, err, request.SQL)
			actual, _, err := drawExecution(random).run(t, request, textFiles)
			require.NoError(t, err, request.SQL)
			require.Empty(t, findDifference(t, expected.Rows, actual.Rows), request.SQL)
			require.Empty(t, actual.Warnings, request.SQL)
		}
	})
}
