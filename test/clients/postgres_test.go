package clients

import (
	"context"
	"database/sql"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	_ "github.com/jackc/pgx/v5/stdlib"
	_ "github.com/lib/pq"
	"github.com/stretchr/testify/require"
)

func TestPostgresClients(t *testing.T) {
	t.Parallel()
	address := reserveAddress(t)
	c := startCluster(t, "--object-faults", "none", "--postgres-listen", address)
	formatURL := func(key string) string {
		return fmt.Sprintf("postgres://any:%s@%s/any?sslmode=disable", key, address)
	}
	key, events := c.createTenant(t, "sql", nil), make([]object, 603)
	for n := range events {
		events[n] = object{"_time": 1799380800 + n, "n": n, "status": []any{200, 503, "503"}[n%3], "ratio": 0.5, "failed": n%3 > 0, "tags": []string{"a"}, "message": "café"}
	}
	for _, event := range events[600:] {
		delete(event, "_time") // information_schema.columns lists the fields of the last day.
	}
	c.callAPI(t, key, http.MethodPost, "/v1/ingest/logs", events, nil)
	c.waitForResult(t, key, "SELECT count(*) FROM logs", "[[603]]")
	url := formatURL(key)
	t.Run("psql", func(t *testing.T) { testPsql(t, url) })
	t.Run("node-postgres", func(t *testing.T) { testNodePostgres(t, url) })
	t.Run("JDBC", func(t *testing.T) { testJDBC(t, address, key) })
	t.Run("Python", func(t *testing.T) { testPythonDrivers(t, url) })
	t.Run("catalogs", func(t *testing.T) { testCatalogs(t, c, address, formatURL) })
	t.Run("pgx", func(t *testing.T) { testPgx(t, url) })
	for _, driver := range []string{"postgres", "pgx"} {
		database, err := sql.Open(driver, url)
		require.NoError(t, err)
		t.Run("database/sql with "+driver, func(t *testing.T) { testDatabaseSQL(t, database) })
		t.Run("Grafana's statements with "+driver, func(t *testing.T) { testGrafanaStatements(t, database) })
		require.NoError(t, database.Close())
	}
	t.Run("keys", func(t *testing.T) {
		_, err := pgx.Connect(t.Context(), formatURL("wrong"))
		require.ErrorContains(t, err, "28P01")
		c.createTenant(t, "other", nil)
		var created struct{ ID, Key string }
		c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/tenants/other/keys", object{"scopes": []string{"read"}}, &created)
		connection, err := pgx.Connect(t.Context(), formatURL(created.Key))
		require.NoError(t, err)
		defer connection.Close(t.Context())
		count := -1
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT count(*) FROM logs").Scan(&count))
		require.Zero(t, count)
		c.callAPI(t, adminToken, http.MethodDelete, "/admin/v1/tenants/other/keys/"+created.ID, nil, nil)
		require.ErrorContains(t, connection.QueryRow(t.Context(), "SELECT count(*) FROM logs").Scan(&count), "28P01")
	})
}

func testPsql(t *testing.T, url string) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip("the psql program is not on PATH")
	}
	output, _ := exec.CommandContext(t.Context(), "psql", url, "--no-psqlrc", "--no-align", "--tuples-only",
		"--command", "SELECT _time, message, failed, ';' FROM logs WHERE n = 1; SELECT count(absent) FROM logs",
		"--command", `SELECT 'matches', count(*), 1 / 0 FROM logs WHERE message ~* E'AF\u00e9'`, "--command", "SELECT n FORM logs").CombinedOutput()
	for _, expected := range []string{"2027-01-08 04:00:01", "|café|t|;\n0\n", `WARNING:  no scanned event of logs has the field "absent"`, "matches|603|\n", "LINE 1: SELECT n FORM logs"} {
		require.Contains(t, string(output), expected)
	}
}

func testNodePostgres(t *testing.T, url string) {
	if _, err := os.Stat("postgres/node_modules"); err != nil {
		t.Skip("node-postgres is not installed: run `npm ci` in test/clients/postgres")
	}
	output, err := exec.CommandContext(t.Context(), "node", "postgres/query.js", url).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.JSONEq(t, `[{"n":"31","ratio":0.5,"failed":true,"tags":["a"],"_time":"2027-01-08T04:00:31.000Z"}]`, string(output))
}

// runJava returns the output of a program. It needs Debian's libpostgresql-jdbc-java, libhikaricp-java and a JDK.
func runJava(t *testing.T, path, address, key string) string {
	const directory = "/usr/share/java/"
	jars := []string{directory + "postgresql.jar", directory + "HikariCP.jar", directory + "slf4j-api.jar", directory + "slf4j-nop.jar"}
	for _, jar := range jars {
		if _, err := os.Stat(jar); err != nil {
			t.Skipf("%s is not installed", jar)
		}
	}
	output, err := exec.CommandContext(t.Context(), "java", "-cp", strings.Join(jars, ":"), path, "jdbc:postgresql://"+address+"/any", key).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func testJDBC(t *testing.T, address, key string) {
	const row = "Long 3, Long %s, Double 0.5, PGInterval 0 years 0 mons 0 days 0 hours 0 mins 2.0 secs, null\n"
	require.Equal(t, strings.Repeat(fmt.Sprintf(row, "3"), 7)+strings.Replace(fmt.Sprintf(row, "1.5"), "Long 1.5", "Double 1.5", 1), runJava(t, "postgres/Query.java", address, key))
}

// runPython returns the output of a program. It needs Debian's python3-asyncpg, python3-pandas, python3-psycopg2 and python3-sqlalchemy.
func runPython(t *testing.T, path, url string) string {
	const python = "/usr/bin/python3"
	if exec.CommandContext(t.Context(), python, "-c", "import asyncpg, pandas, psycopg2, sqlalchemy").Run() != nil {
		t.Skip("asyncpg, pandas, psycopg2 or sqlalchemy is not installed")
	}
	output, err := exec.CommandContext(t.Context(), python, path, url).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func testPythonDrivers(t *testing.T, url string) {
	require.JSONEq(t, `{"pandas": [{"n": 1, "failed": true}], "asyncpg": [[2, 0.5, "café", 3], [2, 0.5, "café", 3]]}`, runPython(t, "postgres/query.py", url))
}

func testPgx(t *testing.T, url string) {
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		var at time.Time
		var event object
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT * FROM logs WHERE n = $1::INT AND search($2)", mode, 7, "café").Scan(&at, &event), mode)
		require.EqualValues(t, 1799380807, at.Unix())
		require.Equal(t, "café", event["message"])
	}
	rows, _ := connection.Query(t.Context(), "SELECT * FROM range(100000)")
	numbers, err := pgx.CollectRows(rows, pgx.RowTo[int])
	require.NoError(t, err)
	require.Len(t, numbers, 100_000)
	require.Equal(t, 99_999, numbers[99_999])

	ctx, stopCancelling := context.WithCancel(t.Context())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_ = connection.PgConn().CancelRequest(ctx)
		}
	}()
	_, err = connection.Exec(t.Context(), "SELECT count(*) FROM range(1e6) a(x) JOIN range(1e6) b(y) ON x + y < 0")
	stopCancelling()
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, "the statement was cancelled", failure.Message)
}

func testDatabaseSQL(t *testing.T, database *sql.DB) {
	require.NoError(t, database.Ping())
	transaction, err := database.Begin()
	require.NoError(t, err)
	var count int
	var ratio float64
	var newest time.Time
	require.NoError(t, transaction.QueryRow("SELECT count(*), avg(ratio), max(_time) FROM logs WHERE status = $1 AND failed = $2 AND _time < $3 AND n >= $4",
		503, true, time.Unix(1799380830, 0), 3).Scan(&count, &ratio, &newest))
	require.Equal(t, []any{18, 0.5, int64(1799380829)}, []any{count, ratio, newest.Unix()})
	require.ErrorContains(t, transaction.QueryRow("SELECT nope($1)", 1).Scan(&count), "unknown function nope")
	require.NoError(t, transaction.Rollback())
}

// The time series is the expansion of $__timeGroupAlias and $__timeFilter.
func testGrafanaStatements(t *testing.T, database *sql.DB) {
	for statement, expected := range map[string]string{
		"SELECT current_setting('server_version_num')::int/100 as version":                                                               "1500;",
		"SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'":                                                              "",
		`SELECT quote_ident(table_name) AS "table" FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('pg_catalog')`: "events;logs;spans;",
		`SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns WHERE quote_ident(table_name) = 'logs';`: `_time;timestamp with time zone;` +
			`"failed";boolean;"message";text;"n";bigint;"ratio";double precision;"tags";json;"status";text;`,
		`SELECT floor(extract(epoch from _time)/300)*300 AS "time", count(*) FROM logs
			WHERE _time BETWEEN '2027-01-08T04:00:10.5Z' AND '2027-01-08T05:00:00Z' GROUP BY 1 ORDER BY 1`: "1799380800;289;1799381100;300;",
	} {
		rows, err := database.Query(statement)
		require.NoError(t, err, statement)
		columns, err := rows.Columns()
		require.NoError(t, err)
		actual := ""
		for cells := make([]any, 2); rows.Next(); {
			require.NoError(t, rows.Scan([]any{&cells[0], &cells[1]}[:len(columns)]...))
			for _, cell := range cells[:len(columns)] {
				if number, isFloat := cell.(float64); isFloat {
					cell = int64(number)
				}
				actual += fmt.Sprint(cell, ";")
			}
		}
		require.NoError(t, rows.Err())
		require.Equal(t, expected, actual, statement)
	}
}
