package web_test

import (
	"bufio"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestProviderSignIn(t *testing.T) {
	t.Parallel()
	findChromium(t)
	provider, err := mockoidc.Run()
	require.NoError(t, err)
	defer func() { _ = provider.Shutdown() }()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none"}, Environment: []string{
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
}
