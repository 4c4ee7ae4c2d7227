package clients

import (
	"net/http"
	"os/exec"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// testCatalogs lists tables and columns with a key that may read only two tables.
func testCatalogs(t *testing.T, c *cluster, address string, formatURL func(key string) string) {
	fullKey := c.createTenant(t, "catalog", object{"tables": object{"audit_log": object{}, "hidden": object{}}})
	// The events are older than a day, and two of the fields have two kinds.
	c.callAPI(t, fullKey, http.MethodPost, "/v1/ingest/audit_log", []object{
		{"_time": 1700000000, "http": object{"status": 200}, "it's": true, "ratio": 1, "user": 7},
		{"_time": 1700000001, "http": object{"status": 200}, "it's": true, "ratio": 0.5, "user": "ann"},
	}, nil)
	c.waitForResult(t, fullKey, "SELECT count(*) FROM audit_log", "[[2]]")
	var created struct{ Key string }
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/tenants/catalog/keys", object{"scopes": []string{"read"}, "tables": []string{"audit_log", "spans"}}, &created)
	url := formatURL(created.Key)

	t.Run("JDBC", func(t *testing.T) {
		require.Equal(t, `schemas: public
tables: audit_log spans
matches: audit_log TABLE
views:
columns: _time timestamptz http.status int8 it's bool ratio float8 user text
all columns: audit_log NO spans NO
primary keys:
foreign keys:
indexes:
functions:
procedures:
true 63 true
`, runJava(t, "postgres/Catalog.java", address, created.Key))
	})
	t.Run("Python", func(t *testing.T) {
		require.JSONEq(t, `{
			"sqlalchemy": {"tables": ["audit_log", "spans"], "has_logs": false, "statuses": [200, 200],
				"columns": ["_time TIMESTAMP", "http.status BIGINT", "it's BOOLEAN", "ratio DOUBLE_PRECISION", "user TEXT"]},
			"asyncpg": {"tables": ["audit_log", "spans"], "columns": [["_time", "timestamp with time zone", 1], ["http.status", "bigint", 2]]}
		}`, runPython(t, "postgres/catalog.py", url))
	})
	t.Run("psql", func(t *testing.T) {
		if _, err := exec.LookPath("psql"); err != nil {
			t.Skip("the psql program is not on PATH")
		}
		output, err := exec.CommandContext(t.Context(), "psql", url, "--no-psqlrc", "--no-align", "--tuples-only", "--command", `\dt`).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "public|audit_log|table|zorvane\npublic|spans|table|zorvane\n", string(output))
	})

	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for _, statement := range []string{"SELECT * FROM hidden", "SELECT * FROM public.logs", "DESCRIBE hidden", "SELECT relname FROM pg_class WHERE relname IN (SELECT name FROM hidden)"} {
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeDescribeExec, pgx.QueryExecModeSimpleProtocol} {
			rows, _ := connection.Query(t.Context(), statement, mode)
			rows.Close()
			require.ErrorContains(t, rows.Err(), "42501", statement)
		}
	}
	var status int
	require.NoError(t, connection.QueryRow(t.Context(), `SELECT max(public.audit_log."http.status")::INT FROM public.audit_log`).Scan(&status))
	require.Equal(t, 200, status)
}
