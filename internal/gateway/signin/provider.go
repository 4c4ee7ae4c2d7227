package signin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	providerTimeout = 5 * time.Second
	// staffName takes the place of a tenant ID in the groups of staff. No tenant ID starts with an underscore.
	staffName = "_staff"
	// maxNameLength bounds each of a user's name and subject, in characters.
	maxNameLength = 100
)

// roles ascends by what they allow.
var roles = []string{api.RoleViewer, api.RoleEditor, api.RoleAdmin}

// user is the verified claims of a token of the provider.
type user struct {
	// name has the subject, because the provider may not have verified the email address.
	name string
	// roles has the highest role for each tenant ID, and for staffName.
	roles map[string]string
	// nonce, subject and claims are those of the token.
	nonce, subject string
	claims         map[string]any
}

// provider is the configuration that the issuer has published.
type provider struct {
	*oidc.Provider
	keys       *keySet
	algorithms []string
}

// providerClient discovers the provider at its first use, so that a gateway starts and serves keys without it.
type providerClient struct {
	Config
	// metadataClient is paced, because any token with a wrong signature makes keySet fetch the provider's keys again.
	metadataClient *http.Client
	discovery      singleflight.Group
	discovered     atomic.Pointer[provider]
}

// pacedTransport sends one request a second. It reports a server's error as one of the transport.
type pacedTransport struct{ limiter *rate.Limiter }

func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode >= http.StatusTooManyRequests {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response, err
}

func newProviderClient(config Config) *providerClient {
	return &providerClient{Config: config, metadataClient: &http.Client{Timeout: providerTimeout, Transport: pacedTransport{rate.NewLimiter(1, 3)}}}
}

func newProviderError(err error) error {
	return apierror.New(apierror.Unavailable, "provider_unavailable", "the OpenID Connect provider is unavailable or misconfigured: %.300v", err)
}

func (c *providerClient) getProvider() (*provider, error) {
	if known := c.discovered.Load(); known != nil {
		return known, nil
	}
	_, err, _ := c.discovery.Do("", func() (any, error) {
		ctx := oidc.ClientContext(context.Background(), c.metadataClient)
		published, err := oidc.NewProvider(ctx, c.Issuer)
		if err != nil {
			return nil, err
		}
		var metadata struct {
			KeysURL    string   `json:"jwks_uri"`
			Algorithms []string `json:"id_token_signing_alg_values_supported"`
		}
		if err := published.Claims(&metadata); err != nil {
			return nil, err
		}
		// A symmetric algorithm, or none, proves nothing about the provider.
		algorithms := slices.DeleteFunc(metadata.Algorithms, func(name string) bool { return name == "none" || strings.HasPrefix(name, "HS") })
		c.discovered.Store(&provider{Provider: published, keys: &keySet{client: c.metadataClient, url: metadata.KeysURL}, algorithms: algorithms})
		return nil, nil
	})
	if err != nil {
		return nil, newProviderError(err)
	}
	return c.discovered.Load(), nil
}

func (c *providerClient) getOAuthConfig(redirectURI string) (*oauth2.Config, error) {
	if parsed, err := url.Parse(redirectURI); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, apierror.New(apierror.Invalid, "invalid_request", "redirect_uri is %.200q: expected an http or https URL", redirectURI)
	}
	discovered, err := c.getProvider()
	if err != nil {
		return nil, err
	}
	scopes := slices.DeleteFunc(slices.Clone(c.Scopes), func(scope string) bool { return scope == oidc.ScopeOpenID })
	return &oauth2.Config{
		ClientID: c.ClientID, ClientSecret: c.ClientSecret, Endpoint: discovered.Endpoint(), RedirectURL: redirectURI, Scopes: append([]string{oidc.ScopeOpenID}, scopes...),
	}, nil
}

// observedKeySet keeps the error of its last call, which the library's verifier returns only as text.
type observedKeySet struct {
	oidc.KeySet
	err error
}

func (s *observedKeySet) VerifySignature(ctx context.Context, token string) (payload []byte, _ error) {
	payload, s.err = s.KeySet.VerifySignature(ctx, token)
	return payload, s.err
}

// verifyToken checks the signature, issuer, audience and lifetime of a token of the provider.
func (c *providerClient) verifyToken(ctx context.Context, token, audience string) (*user, error) {
	discovered, err := c.getProvider()
	if err != nil {
		return nil, err
	}
	keys := &observedKeySet{KeySet: discovered.keys}
	verified, err := oidc.NewVerifier(c.Issuer, keys, &oidc.Config{ClientID: audience, SupportedSigningAlgs: discovered.algorithms, Now: clock.Now}).Verify(ctx, token)
	if errors.Is(keys.err, errKeysUnavailable) {
		return nil, newProviderError(keys.err)
	}
	var claims map[string]any
	if err == nil {
		err = verified.Claims(&claims)
	}
	if err == nil && verified.Subject == "" {
		err = errors.New("it has no subject")
	}
	if err != nil {
		return nil, apierror.New(apierror.Unauthenticated, codeInvalidToken, "the token is not valid: %.300v", err)
	}
	return c.newUser(verified.Subject, verified.Nonce, claims), nil
}

func (c *providerClient) newUser(subject, nonce string, claims map[string]any) *user {
	return &user{name: formatUserName(subject, claims), roles: findRoles(claims[c.GroupsClaim], c.GroupPrefix), nonce: nonce, subject: subject, claims: claims}
}

// addUserInfo completes a user whose ID token has no groups. OpenID Connect Core 5.4 puts the claims of scopes into the UserInfo reply.
func (c *providerClient) addUserInfo(ctx context.Context, signedIn *user, tokens *oauth2.Token) (*user, error) {
	discovered, err := c.getProvider()
	if err != nil || signedIn.claims[c.GroupsClaim] != nil || discovered.UserInfoEndpoint() == "" {
		return signedIn, err
	}
	info, err := discovered.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	var claims map[string]any
	if err == nil {
		err = info.Claims(&claims)
	}
	if err != nil {
		return nil, newProviderError(fmt.Errorf("read UserInfo: %w", err))
	} else if info.Subject != signedIn.subject { // The access token may be another user's.
		return signedIn, nil
	}
	delete(signedIn.claims, c.GroupsClaim)
	maps.Copy(claims, signedIn.claims)
	return c.newUser(signedIn.subject, signedIn.nonce, claims), nil
}

func formatUserName(subject string, claims map[string]any) string {
	for _, claim := range []string{"email", "preferred_username"} {
		if name, _ := claims[claim].(string); name != "" {
			return fmt.Sprintf("%.*s (%.*s)", maxNameLength, name, maxNameLength, subject)
		}
	}
	return fmt.Sprintf("(%.*s)", maxNameLength, subject)
}

// findRoles reads a claim that is an array of groups, or one group.
func findRoles(claim any, prefix string) map[string]string {
	groups, isArray := claim.([]any)
	if !isArray {
		groups = []any{claim}
	}
	found := map[string]string{}
	for _, group := range groups {
		name, _ := group.(string)
		name, hasPrefix := strings.CutPrefix(name, prefix)
		id, role, _ := strings.Cut(name, ":")
		if hasPrefix && (id == staffName || tenant.ValidateID(id) == nil) && slices.Index(roles, role) > slices.Index(roles, found[id]) {
			found[id] = role
		}
	}
	return found
}
