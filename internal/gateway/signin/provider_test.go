package signin

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// mockProvider has one signing key, and serves replies by path. A path without one gets 503.
type mockProvider struct {
	t       *testing.T
	service *Service
	key     jose.JSONWebKey
	replies sync.Map
}

func startMockProvider(t *testing.T, cacheControl string) *mockProvider {
	_, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	p := &mockProvider{t: t, key: jose.JSONWebKey{Key: privateKey, KeyID: "old"}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", cacheControl)
		w.Header().Set("Content-Type", "application/json")
		reply, exists := p.replies.Load(r.URL.Path)
		if !exists {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	t.Cleanup(server.Close)
	p.replies.Store("/.well-known/openid-configuration", map[string]any{
		"issuer": server.URL, "jwks_uri": server.URL + "/keys", "token_endpoint": server.URL + "/token", "userinfo_endpoint": server.URL + "/userinfo",
		"id_token_signing_alg_values_supported": []string{"EdDSA"},
	})
	p.replies.Store("/keys", map[string]any{"keys": []any{map[string]string{"kty": "unknown"}, p.key.Public()}})
	config := Config{Issuer: server.URL, ClientID: "zorvane", GroupsClaim: "groups", GroupPrefix: "zorvane:"}
	p.service = NewService(config, func(string) [][]byte { return nil }, nil)
	return p
}

func (p *mockProvider) signToken(claims map[string]any) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: p.key}, nil)
	require.NoError(p.t, err)
	token, err := jwt.Signed(signer).Claims(claims).Claims(jwt.Claims{
		Issuer: p.service.provider.Issuer, Audience: jwt.Audience{"zorvane"}, Subject: "17", Expiry: jwt.NewNumericDate(time.Now().Add(time.Hour)),
	}).Serialize()
	require.NoError(p.t, err)
	return token
}

func (p *mockProvider) authenticateStaff() error {
	_, err := p.service.AuthenticateUser(p.t.Context(), p.signToken(map[string]any{"groups": "zorvane:_staff:admin"}), true)
	return err
}

// advanceKeySetAge stands for the passing of duration.
func (p *mockProvider) advanceKeySetAge(duration time.Duration) {
	cached := p.service.provider.discovered.Load().keys.cached.Load()
	cached.readTime = cached.readTime.Add(-duration)
}

func TestWithdrawnKeyExpiresWithItsKeySet(t *testing.T) {
	t.Parallel()
	for cacheControl, lifetime := range map[string]time.Duration{
		"public, Max-Age=5": 5 * time.Second, "no-store": time.Second, "max-age=86400": 5 * time.Minute, "": 5 * time.Minute,
	} {
		p := startMockProvider(t, cacheControl)
		require.NoError(t, p.authenticateStaff())
		p.replies.Store("/keys", map[string]any{"keys": []any{}})
		if lifetime > time.Minute {
			require.NoError(t, p.authenticateStaff(), "the key set is cached")
		}
		p.advanceKeySetAge(lifetime)
		require.True(t, apierror.HasCode(p.authenticateStaff(), codeInvalidToken), cacheControl)
	}
	require.Equal(t, 10*time.Second, getKeySetLifetime(http.Header{"Cache-Control": {"max-age=3600"}, "Age": {"3590"}}))
}

func TestKeysOutlastAnOutageOfTheProviderByAtMostAnHour(t *testing.T) {
	t.Parallel()
	p := startMockProvider(t, "max-age=5")
	require.NoError(t, p.authenticateStaff())
	p.replies.Delete("/keys")
	p.advanceKeySetAge(30 * time.Minute)
	require.NoError(t, p.authenticateStaff())
	p.advanceKeySetAge(30 * time.Minute)
	require.True(t, apierror.HasCode(p.authenticateStaff(), "provider_unavailable"))
}

func TestSignInReadsGroupsFromUserInfo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		tokenGroups                         any
		subject, expectedRole, expectedName string
	}{
		"only UserInfo has groups": {nil, "17", api.RoleEditor, "ada@example.com (17)"},
		"the token has groups":     {[]string{"zorvane:acme:viewer"}, "17", api.RoleViewer, "(17)"},
		"UserInfo is of another":   {nil, "18", "", "(17)"},
	} {
		p := startMockProvider(t, "")
		p.replies.Store("/token", map[string]string{
			"access_token": "opaque", "id_token": p.signToken(map[string]any{"nonce": deriveNonce("verifier"), "groups": test.tokenGroups}),
		})
		p.replies.Store("/userinfo", map[string]any{"sub": test.subject, "email": "ada@example.com", "groups": []string{"zorvane:acme:editor"}})
		signedIn, err := p.service.exchangeCode(t.Context(), api.SignInFinishRequest{RedirectURI: "http://127.0.0.1:1/", Code: "code", Verifier: "verifier"})
		require.NoError(t, err, name)
		require.Equal(t, test.expectedRole, signedIn.roles["acme"], name)
		require.Equal(t, test.expectedName, signedIn.name, name)
	}
}
