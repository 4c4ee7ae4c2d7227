package gateway

import (
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/signin"
	"github.com/zorvane/zorvane/internal/tenant"
)

const testRedirectURI = "http://127.0.0.1:1/"

// signInCluster has two gateways that use a mock provider, and the tenants acme and globex.
type signInCluster struct {
	*testCluster
	provider *mockoidc.MockOIDC
	key      string
}

func startSignInCluster(t *testing.T, sessionLifetime time.Duration) *signInCluster {
	provider, err := mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { _ = provider.Shutdown() })
	c := &signInCluster{testCluster: newTestCluster(t), provider: provider}
	c.config.SignIn = signin.Config{
		Issuer: provider.Issuer(), ClientID: provider.ClientID, ClientSecret: provider.ClientSecret,
		Scopes: []string{"email", "groups"}, GroupsClaim: "groups", GroupPrefix: "zorvane:", SessionLifetime: sessionLifetime,
	}
	c.startGateways(2)
	c.key = c.createTenant("acme", nil)
	c.createTenant("globex", nil)
	return c
}

// authorizeUser acts as the browser of a user with groups, up to the provider's redirect.
func (c *signInCluster) authorizeUser(groups ...string) api.SignInFinishRequest {
	var start api.SignInStart
	require.NoError(c.t, c.newClient(0, "").CallJSON(c.t.Context(), http.MethodPost, "/auth/start", api.SignInStartRequest{RedirectURI: testRedirectURI}, &start))
	c.provider.QueueUser(&mockoidc.MockUser{Subject: "17", Email: "ada@example.com", Groups: groups})
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, start.URL, nil)
	require.NoError(c.t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	redirect, err := response.Location()
	require.NoError(c.t, err)
	require.Equal(c.t, start.State, redirect.Query().Get("state"))
	return api.SignInFinishRequest{RedirectURI: testRedirectURI, Code: redirect.Query().Get("code"), Verifier: start.Verifier}
}

// finishSignIn uses another gateway than authorizeUser.
func (c *signInCluster) finishSignIn(request api.SignInFinishRequest) reply {
	body, err := json.Marshal(request)
	require.NoError(c.t, err)
	return c.gateways[1].send(c.t, http.MethodPost, "/auth/finish", "", body)
}

func (c *signInCluster) signIn(groups ...string) (result api.SignIn) {
	finished := c.finishSignIn(c.authorizeUser(groups...))
	require.Equal(c.t, http.StatusOK, finished.status, finished.body)
	require.NoError(c.t, json.Unmarshal([]byte(finished.body), &result))
	return result
}

// call sends the request "METHOD PATH".
func (c *signInCluster) call(token, requestLine, body string) reply {
	method, path, _ := strings.Cut(requestLine, " ")
	return c.gateways[0].send(c.t, method, path, token, []byte(body))
}

// signToken returns a token of the provider for an admin of acme. changes replaces its claims.
func (c *signInCluster) signToken(keypair *mockoidc.Keypair, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{
		"iss": c.provider.Issuer(), "aud": c.provider.ClientID, "sub": "17", "exp": time.Now().Add(time.Hour).Unix(), "groups": []string{"zorvane:acme:admin"},
	}
	for name, value := range changes {
		claims[name] = value
	}
	token, err := keypair.SignJWT(claims)
	require.NoError(c.t, err)
	return token
}

func TestRolesAllowOnlyTheirRoutes(t *testing.T) {
	t.Parallel()
	c := startSignInCluster(t, time.Hour)
	requests := [][2]string{
		{"GET /v1/dashboards"}, {"PUT /v1/dashboards/empty", `{"title":"Empty","panels":[]}`}, {"POST /v1/keys", `{"scopes":["ingest"]}`},
		{"POST /v1/ingest/logs", "{}"}, {"GET /admin/v1/tenants"}, {"PUT /admin/v1/tenants/initech", "{}"},
	}
	for group, expectedStatuses := range map[string][]int{
		"acme:viewer":   {200, 403, 403, 403, 403, 403},
		"globex:editor": {200, 200, 403, 403, 403, 403},
		"acme:admin":    {200, 200, 201, 403, 403, 403},
		"_staff:viewer": {403, 403, 403, 403, 200, 403},
		"_staff:editor": {403, 403, 403, 403, 200, 403},
		"_staff:admin":  {403, 403, 403, 403, 200, 200},
	} {
		result := c.signIn("zorvane:" + group)
		session := result.Staff
		if session == nil {
			session = &result.Tenants[0]
		}
		for index, request := range requests {
			actual := c.call(session.Token, request[0], request[1])
			require.Equal(t, expectedStatuses[index], actual.status, "%s: %s: %s", group, request[0], actual.body)
		}
	}

	log, err := c.newClient(0, testAdminToken).ReadAuditLog(t.Context(), "", 100)
	require.NoError(t, err)
	actors := map[string][3]string{}
	for _, entry := range log.Entries {
		actors[entry.Request] = [3]string{entry.Tenant, entry.Key, entry.User}
	}
	require.Equal(t, [3]string{"acme", "", "ada@example.com (17)"}, actors["POST /v1/keys"])
	require.Equal(t, [3]string{"", "", "ada@example.com (17)"}, actors["PUT /admin/v1/tenants/initech"])
	require.Equal(t, [3]string{}, actors["PUT /admin/v1/tenants/acme"])
}

func TestSignInGivesOneSessionPerTenant(t *testing.T) {
	t.Parallel()
	c := startSignInCluster(t, time.Hour)
	result := c.signIn("zorvane:globex:viewer", "zorvane:acme:admin", "zorvane:acme:viewer", "zorvane:missing:admin", "zorvane:globex:owner", "globex:admin")
	require.Nil(t, result.Staff)
	require.Len(t, result.Tenants, 2)
	for index, expected := range []api.KeyIdentity{
		{Identity: api.Identity{ID: "acme"}, Scopes: []tenant.Scope{tenant.ScopeAdmin, tenant.ScopeQuery}, User: result.User},
		{Identity: api.Identity{ID: "globex"}, Scopes: []tenant.Scope{tenant.ScopeRead}, User: result.User},
	} {
		var identity api.KeyIdentity
		require.NoError(t, c.newClient(0, result.Tenants[index].Token).CallJSON(t.Context(), http.MethodGet, "/v1/identity", nil, &identity))
		identity.UID = ""
		require.Equal(t, expected, identity)
	}

	acme, globex := strings.Split(result.Tenants[0].Token, "."), strings.Split(result.Tenants[1].Token, ".")
	c.call(strings.Join([]string{acme[0], acme[1], globex[2]}, "."), "GET /v1/identity", "").requireError(t, 401, "invalid_token")

	require.Equal(t, 200, c.call(testAdminToken, "PUT /admin/v1/tenants/globex/suspension", "").status)
	c.call(result.Tenants[1].Token, "GET /v1/dashboards", "").requireError(t, 403, "tenant_suspended")
	require.Equal(t, 200, c.call(testAdminToken, "DELETE /admin/v1/tenants/globex", "").status)
	c.createTenant("globex", nil)
	c.call(result.Tenants[1].Token, "GET /v1/identity", "").requireError(t, 401, "invalid_token")

	c.finishSignIn(c.authorizeUser("zorvane:missing:admin")).requireError(t, 403, "no_role")
	first, second := c.authorizeUser("zorvane:acme:admin"), c.authorizeUser("zorvane:acme:admin")
	first.Verifier = second.Verifier
	c.finishSignIn(first).requireError(t, 401, "sign_in_refused")
	require.Equal(t, 200, c.finishSignIn(second).status)
	c.finishSignIn(second).requireError(t, 401, "sign_in_refused")

	// An outage of the provider stops only new sign-ins.
	pending := c.authorizeUser("zorvane:acme:admin")
	require.NoError(t, c.provider.Shutdown())
	c.finishSignIn(pending).requireError(t, 503, "provider_unavailable")
	require.Equal(t, 200, c.call(result.Tenants[0].Token, "GET /v1/dashboards", "").status)
	require.Equal(t, 200, c.gateways[0].ingest(t, c.key, repeatEvents(1)).status)
}

func TestSessionExpires(t *testing.T) {
	t.Parallel()
	c := startSignInCluster(t, time.Second)
	token := c.signIn("zorvane:acme:viewer").Tenants[0].Token
	c.waitUntil(func() bool { return c.call(token, "GET /v1/identity", "").status != 200 })
	c.call(token, "GET /v1/identity", "").requireError(t, 401, "session_expired")
}

func TestProviderTokenIsACredential(t *testing.T) {
	t.Parallel()
	c := startSignInCluster(t, time.Hour)
	require.Contains(t, c.call(c.signToken(c.provider.Keypair, nil), "GET /v1/identity", "").body, `"id":"acme"`)
	c.call(c.signToken(c.provider.Keypair, nil), "GET /admin/v1/tenants", "").requireError(t, 403, "no_role")
	c.call("globex/"+c.signToken(c.provider.Keypair, nil), "GET /v1/identity", "").requireError(t, 403, "no_role")

	token := c.signToken(c.provider.Keypair, jwt.MapClaims{"groups": []string{"zorvane:acme:viewer", "zorvane:globex:viewer", "zorvane:_staff:viewer"}})
	c.call(token, "GET /v1/identity", "").requireError(t, 400, "tenant_required")
	require.Contains(t, c.call("globex/"+token, "GET /v1/identity", "").body, `"id":"globex"`)
	c.call("_staff/"+token, "GET /v1/identity", "").requireError(t, 403, "no_role")
	require.Equal(t, 200, c.call(token, "GET /admin/v1/tenants", "").status)

	for _, changes := range []jwt.MapClaims{{"aud": "other"}, {"iss": "https://other.example"}, {"exp": time.Now().Add(-time.Minute).Unix()}, {"exp": nil}, {"sub": ""}} {
		c.call(c.signToken(c.provider.Keypair, changes), "GET /v1/identity", "").requireError(t, 401, "invalid_token")
	}
	otherKeypair, err := mockoidc.RandomKeypair(2048)
	require.NoError(t, err)
	c.call(c.signToken(otherKeypair, nil), "GET /v1/identity", "").requireError(t, 401, "invalid_token")

	// The gateway has the provider's keys. A key that it lacks may be new, so the client must not discard the token.
	require.NoError(t, c.provider.Shutdown())
	require.Equal(t, 200, c.call("acme/"+token, "GET /v1/identity", "").status)
	c.call(c.signToken(otherKeypair, nil), "GET /v1/identity", "").requireError(t, 503, "provider_unavailable")
}

func TestAdminListenerAloneServesAdminRoutes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.42:0") // No other test binds this address.
	require.NoError(t, err)
	c.config.AdminListen = listener.Addr().String()
	require.NoError(t, listener.Close())
	c.startGateways(1)
	public, private := c.gateways[0], &testGateway{url: "http://" + c.config.AdminListen}

	admin := client.New(client.Config{URLs: []string{private.url}, Token: testAdminToken})
	defer admin.CloseIdleConnections()
	_, err = admin.PutTenant(t.Context(), "acme", nil)
	require.NoError(t, err)
	key, err := admin.CreateKey(t.Context(), "acme", tenant.ScopeIngest)
	require.NoError(t, err)
	for _, path := range []string{"/admin/v1/tenants", "//admin/v1/tenants", "/v1/../admin/v1/tenants", "/%61dmin/v1/tenants"} {
		public.send(t, http.MethodGet, path, testAdminToken, nil).requireError(t, 404, "unknown_route")
	}
	private.send(t, http.MethodGet, "/admin/v1/tenants", "", nil).requireError(t, 401, "missing_credential")
	private.ingest(t, key.Secret, repeatEvents(1)).requireError(t, 404, "unknown_route")
	for _, service := range []string{"logs.v1.LogsService", "trace.v1.TraceService"} {
		path, emptyMessage := "/opentelemetry.proto.collector."+service+"/Export", make([]byte, 5)
		private.send(t, http.MethodPost, path, key.Secret, emptyMessage, "Content-Type", "application/grpc").requireError(t, 404, "unknown_route")
	}
	require.Equal(t, 200, public.ingest(t, key.Secret, repeatEvents(1)).status)
	public.send(t, http.MethodPost, "/auth/start", "", []byte("{}")).requireError(t, 404, "sign_in_not_configured")
}
