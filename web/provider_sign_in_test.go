package web_test

import (
	"bufio"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestProviderSignIn(t *testing.T) {
	t.Parallel()
	findChromium(t)
	provider, err := mockoidc.Run()
	require.NoError(t, err)
	defer func() { _ = provider.Shutdown() }()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.43:0") // No other test binds this address.
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	postgresAddress := listener.Addr().String()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none", "--postgres-listen", postgresAddress}, Environment: []string{
		"ZORVANE_OIDC_ISSUER=" + provider.Issuer(), "ZORVANE_OIDC_CLIENT_ID=" + provider.ClientID, "ZORVANE_OIDC_CLIENT_SECRET=" + provider.ClientSecret,
	}})
	cluster.CreateTenant("acme", nil)
	cluster.CreateTenant("globex", nil)
	queueUser := func(groups ...string) {
		provider.QueueUser(&mockoidc.MockUser{Subject: "17", Email: "ada@example.com", Groups: groups})
	}

	p := startBrowser(t, cluster)
	p.loadRoute("search?q=kept")
	queueUser("sales")
	p.clickText("button", "Use single sign-on")
	p.waitForText(".notice", "no_role")
	p.waitForText("button", "Use single sign-on")
	p.saveScreenshot("provider-sign-in")
	queueUser("zorvane:acme:viewer", "zorvane:globex:admin")
	p.clickText("button", "Use single sign-on")
	p.clickText("button", "globex (admin)")
	p.waitForText(".empty", "No logs match")
	p.waitForText(".top-bar .tenant[title*='ada@example.com']", "globex")
	require.Equal(t, "kept", p.getQuery())
	require.Empty(t, evaluateJS[string](p, "location.search"))

	// What the user changes has the user's name.
	user := cluster.Admin.WithToken(evaluateJS[string](p, "localStorage['zorvane.key']"))
	var deletion api.Deletion
	require.NoError(t, user.CallJSON(t.Context(), http.MethodPost, "/v1/deletions", map[string]string{"table": "logs", "search": "absent"}, &deletion))
	require.Equal(t, "ada@example.com (17)", deletion.Key)
	var alert map[string]any
	require.NoError(t, user.CallJSON(t.Context(), http.MethodPut, "/v1/alerts/errors", map[string]string{"title": "Errors", "sql": "SELECT count(*) FROM logs HAVING count(*) > 0"}, &alert))
	require.Equal(t, "ada@example.com (17)", alert["updated_by"])

	// After a token is refused, only its own user returns to the view.
	for _, test := range []struct{ email, expectedQuery string }{{"ada@example.com", "kept"}, {"bob@example.com", ""}} {
		evaluateJS[string](p, "localStorage['zorvane.key'] = 'expired'")
		p.typeKeys("r")
		provider.QueueUser(&mockoidc.MockUser{Subject: "17", Email: test.email, Groups: []string{"zorvane:globex:admin"}})
		p.clickText("button", "Use single sign-on")
		p.waitForText(".empty", "No logs match")
		require.Equal(t, test.expectedQuery, p.getQuery(), test.email)
	}

	p.loadRoute("cluster")
	queueUser("zorvane:_staff:viewer")
	p.clickText("button", "Use single sign-on")
	p.waitForText(".node.ok", "gateway-0")
	p.clickText("button", "Sign out")
	p.waitForCount(".sign-in", 1)
	require.NotContains(t, evaluateJS[string](p, "JSON.stringify([localStorage, sessionStorage])"), "zvs_")
	require.NotContains(t, evaluateJS[string](p, "JSON.stringify(localStorage)"), "ada@")

	// The command's token runs a query.
	queueUser("zorvane:acme:viewer", "zorvane:globex:admin")
	var token strings.Builder
	login := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), "login", "acme", "--url", cluster.GetGatewayURLs()[0], "--redirect-port", "0")
	login.Stdout = &token
	notices, err := login.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, login.Start())
	notice, err := bufio.NewReader(notices).ReadString('\n')
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, regexp.MustCompile(`http\S+`).FindString(notice), nil)
	require.NoError(t, err, notice)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err, notice)
	require.NoError(t, response.Body.Close())
	require.NoError(t, login.Wait())
	output, err := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), "query", "SELECT count(*) AS row_count FROM logs",
		"--url", cluster.GetGatewayURLs()[1], "--key", strings.TrimSpace(token.String())).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "row_count")

	connection, err := pgx.Connect(t.Context(), "postgres://acme:"+strings.TrimSpace(token.String())+"@"+postgresAddress+"/acme?sslmode=disable")
	require.NoError(t, err)
	defer connection.Close(t.Context())
	rowCount := int64(-1)
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT count(*) FROM logs").Scan(&rowCount))
	require.Zero(t, rowCount)
}
