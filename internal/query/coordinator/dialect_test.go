package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

func TestDialectsReadTheirOwnSyntax(t *testing.T) {
	t.Parallel()
	cluster := createFieldCluster(t, map[string]any{"message": "read Timeout\nafter 5 s", "name": "a_b", "path": `c:\tmp`, "ratio": 0.123456789, "current_user": "ann"})
	// An empty string stands for an error.
	for expression, expectedByDialect := range map[string][2]string{
		"message ~ 'Timeout', message !~ 'Timeout', message ~ 'timeout', message ~ '^after'": {"false,true,false,false", "true,false,false,false"},
		"message ~* 'timeout', message !~* 'timeout', name ~* 'A_B'":                         {"false,true,true", "true,false,true"},
		"message ~ '^read.*s$', message ~ $1, absent !~ 'a'":                                 {"false,false,null", "true,false,null"},
		"name ~~ 'a%', name !~~ 'a%', name ~~* 'A%', name !~~* 'A%'":                         {"true,false,true,false", "true,false,true,false"},
		`name LIKE 'a\_b', 'axb' ILIKE 'A\_B', name LIKE $1, path LIKE 'c:\\%'`:              {"false,false,false,false", "true,false,true,true"},
		`path LIKE 'c:\t%' ESCAPE '', name LIKE 'a!_b' ESCAPE '!'`:                           {"true,true", "true,true"},
		"message SIMILAR TO '%(read|write)%', name SIMILAR TO 'a.b', name SIMILAR TO '___'":  {"false,true,false", "true,false,true"},
		`name SIMILAR TO '[a_]+b', 'axb' NOT SIMILAR TO $1, '5' SIMILAR TO '\d'`:             {"true,true,true", "true,true,true"},
		`name SIMILAR TO '[[:alpha:]_]+', 'a.' SIMILAR TO '[[:alpha:]_]+'`:                   {"true,false", "true,false"},
		`'_' SIMILAR TO '[]_]', '%' SIMILAR TO '[^]%]'`:                                      {"true,false", "true,false"},
		`'^]x' SIMILAR TO '[a^]]_', ']x' SIMILAR TO '[\]]_'`:                                 {"false,false", "true,true"},
		"round(ratio::NUMERIC, 5), ratio::FLOAT, ratio::FLOAT(53), name::VARCHAR(2)":         {`0.123,0.12345679,0.12345679,"a_b"`, `0.12346,0.123456789,0.123456789,"a_"`},
		"extract(second FROM $2), date_part('milliseconds', $2), extract(hour FROM $2)":      {"3,3250,1", "3.2505,3250.5,1"},
		"date_trunc('day', $2, 'America/Lima'), date_bin('2 hours', $2, '2001-01-01')":       {"", `"2027-01-04T05:00:00Z","2027-01-05T00:00:00Z"`},
		`E'a\tb\'c''d\\\u00e9\x41\101\uD83D\uDE00\q', $$it's$$, $tag$a$$b$tag$`:              {`"a\tb'c'd\\éAA😀q","it's","a$$b"`, `"a\tb'c'd\\éAA😀q","it's","a$$b"`},
		`E'\xff'`: {"", ""},
		"current_user, (SELECT session_user), pg_catalog.current_schema(), public.logs.name": {"", `"ann","zorvane","public","a_b"`},
	} {
		for dialect, table := range map[sql.Dialect]string{sql.DuckDB: "logs", sql.PostgreSQL: `"public".logs`} {
			request := newRequest("SELECT " + expression + " FROM " + table)
			request.Query.Dialect, request.Query.Parameters = dialect, []*string{new(`a\_b`), new("2027-01-05 01:02:03.2505Z")}
			response, err := cluster.Query(t.Context(), request)
			if expected := expectedByDialect[dialect]; expected == "" {
				assert.Error(t, err, expression)
			} else if assert.NoError(t, err, expression) {
				assert.JSONEq(t, "[["+expected+"]]", string(response.Result.Rows), "%s in dialect %d", expression, dialect)
			}
		}
	}
}

func TestKindsOfOutputsAreKnownWithoutData(t *testing.T) {
	t.Parallel()
	for statement, expected := range map[string]value.Kind{
		"SELECT count(*) FROM logs WHERE _time > $1": value.Int, "SELECT avg(took) FROM logs": value.Float, "SELECT sum(took) FROM logs": value.Null,
		"SELECT took > $1 FROM logs GROUP BY 1": value.Bool, "SELECT coalesce(ok, took > 1) FROM logs": value.Null, "SELECT $1": value.Null,
		"SELECT took::INT FROM logs": value.Int, "SELECT avg(now() - _time) FROM logs": value.Interval, "SELECT avg(_time) FROM logs": value.Time,
		"SELECT rank() OVER (ORDER BY _time) FROM logs": value.Int, "SELECT event FROM logs": value.Null,
		"SELECT n FROM logs, (SELECT count(*) AS n FROM spans UNION ALL SELECT 1)": value.Int, "SELECT count(*) FROM logs UNION ALL SELECT 0.5": value.Null,
	} {
		compiled, err := plan.Compile(plan.Request{SQL: statement, Parameters: make([]*string, 1), DescribesColumns: true})
		if assert.NoError(t, err, statement) {
			assert.Equal(t, expected, compiled.GetOutputKind(0), statement)
		}
	}
}
