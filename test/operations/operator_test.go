package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// checkOperatorOperations follows checkDataOperations, which has stored and compacted four logs of the tenant "openapi".
func (c *apiChecker) checkOperatorOperations(d *deployment, key string) {
	t, admin := c.t, devclustertest.AdminToken
	runCommand := func(arguments ...string) string {
		stdout, stderr, err := runWithTimeout(t, d.newCommand(arguments...))
		require.NoError(t, err, stderr)
		return stdout
	}

	files, err := d.admin.ListFiles(t.Context(), "openapi", tenant.Logs)
	require.NoError(t, err)
	require.Len(t, files.Files, 1)
	require.Regexp(t, fmt.Sprintf(`\d{4}-\d\d-\d\d +logs +4 +%d\n`, files.Files[0].Size), runCommand("tenant", "storage", "openapi"))
	c.call(200, admin, "GET /admin/v1/tenants/openapi/storage", "")

	event, err := json.Marshal(c.call(200, key, "GET /v1/traces/5b8efff798038103d269b633813fc60c", "")["logs"].([]any)[0])
	require.NoError(t, err)
	c.call(200, key, "POST /v1/context", fmt.Sprintf(`{"event": %s}`, event))
	require.NotEmpty(c.t, c.call(200, key, "POST /v1/differences", `{"where": "ok IS NULL", "baseline": {"where": "true"}}`)["differences"])
	c.call(200, key, "POST /v1/patterns", `{"baseline": {"end": "2020-01-01T00:00:00Z"}}`)

	failure := make(chan error, 1)
	go func() {
		_, err := d.admin.WithToken(key).Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM range(1e6) a(x) JOIN range(1e6) b(y) ON x + y < 0"})
		failure <- err
	}()
	var listed []string
	waitUntil(t, "the query is listed", func(context.Context) error {
		if listed = regexp.MustCompile(`(\w+) +openapi .* FROM range`).FindStringSubmatch(runCommand("queries")); listed == nil {
			return errors.New("it is not listed")
		}
		return nil
	})
	c.call(200, admin, "GET /admin/v1/queries", "")
	c.call(200, admin, "DELETE /admin/v1/queries/"+listed[1], "")
	require.ErrorContains(t, <-failure, "an operator cancelled the query")
	c.call(404, admin, "DELETE /admin/v1/queries/"+listed[1], "")

	expiring := strings.TrimSpace(runCommand("key", "create", "openapi", "--name", "contractor", "--expires-in", "5s"))
	expiry := time.After(5 * time.Second)
	c.call(200, expiring, "GET /v1/identity", "")
	require.Regexp(t, `Z +contractor`, runCommand("key", "list", "openapi"))
	c.call(400, admin, "POST /admin/v1/tenants/openapi/keys", `{"scopes": ["read"], "expires_at": "2020-01-01T00:00:00Z"}`)

	auditLog := runCommand("audit", "--limit", "1000")
	require.Regexp(t, `(?s)openapi/keys +invalid_request .*openapi/keys +ok [^\n]*contractor.*DELETE /admin/v1/queries/\w+ +ok`, auditLog)
	require.NotContains(t, auditLog, expiring)
	c.call(200, admin, "GET /admin/v1/audit-log?limit=5", "")

	<-expiry
	c.call(401, expiring, "POST /v1/ingest/logs", "{}")
}
