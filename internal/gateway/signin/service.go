package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

const (
	// sessionPrefix starts a session token, and jwtPrefix a JWT, whose header is the base64 of a JSON object.
	sessionPrefix, jwtPrefix = "zvs_", "eyJ"
	codeInvalidToken         = "invalid_token"
	codeNoRole               = "no_role"
	// maxExchangeCount bounds the calls to the provider that clients without a credential can cause at once.
	maxExchangeCount = 16
)

var errNotConfigured = apierror.New(apierror.NotFound, "sign_in_not_configured", "this gateway has no --oidc-issuer")

// Grant is a user's role in one tenant, or as staff. It is the contents of a session token.
type Grant struct {
	// User names the user in the audit log.
	User string `json:"user"`
	// TenantID is staffName for staff. Incarnation is 0 for staff, and for a token of the provider, which applies to any.
	TenantID    string           `json:"tenant"`
	Incarnation uint64           `json:"incarnation,omitempty"`
	Role        string           `json:"role"`
	Expiry      *jwt.NumericDate `json:"exp"`
}

// Service serves the routes under /auth, and checks users' tokens. It is safe for concurrent use.
type Service struct {
	// provider is nil if none is configured.
	provider *providerClient
	// sessionKeys verify session tokens. The first signs them, and the second exists during a rotation of the cluster secret.
	sessionKeys [][]byte
	exchanges   *semaphore.Weighted
	// getView returns a view that has the current tenants if the metastore answers.
	getView func(context.Context) *clusterview.View
}

// NewService returns a service that accepts no token unless config has an issuer. deriveKeys is [rpc.Credentials.DeriveKeys].
func NewService(config Config, deriveKeys func(purpose string) [][]byte, getView func(context.Context) *clusterview.View) *Service {
	s := &Service{exchanges: semaphore.NewWeighted(maxExchangeCount), getView: getView}
	if config.Issuer != "" { // A change of the provider, the client or the meaning of groups ends all sessions.
		s.provider = newProviderClient(config)
		s.sessionKeys = deriveKeys(fmt.Sprintf("session %q %q %q %q", config.Issuer, config.ClientID, config.GroupsClaim, config.GroupPrefix))
	}
	return s
}

// ListRoutes returns the handlers by pattern. They need no credential.
func (s *Service) ListRoutes() map[string]httpapi.Handler {
	return map[string]httpapi.Handler{
		"GET /auth/options": func(w http.ResponseWriter, _ *http.Request) error {
			return httpapi.WriteJSON(w, http.StatusOK, api.SignInOptions{HasProvider: s.provider != nil})
		},
		"POST /auth/start":  s.startSignIn,
		"POST /auth/finish": s.finishSignIn,
	}
}

// deriveNonce binds the ID token to the client that has verifier, also at a provider that ignores PKCE.
func deriveNonce(verifier string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("nonce "+verifier)))
}

func (s *Service) readRequest(w http.ResponseWriter, r *http.Request, request any) error {
	if w.Header().Set("Cache-Control", "no-store"); s.provider == nil {
		return errNotConfigured
	}
	return httpapi.ReadJSON(r, request)
}

func (s *Service) startSignIn(w http.ResponseWriter, r *http.Request) error {
	var request api.SignInStartRequest
	if err := s.readRequest(w, r, &request); err != nil {
		return err
	}
	config, err := s.provider.getOAuthConfig(request.RedirectURI)
	if err != nil {
		return err
	}
	start := api.SignInStart{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	start.URL = config.AuthCodeURL(start.State, oauth2.S256ChallengeOption(start.Verifier), oidc.Nonce(deriveNonce(start.Verifier)))
	return httpapi.WriteJSON(w, http.StatusOK, start)
}

func (s *Service) finishSignIn(w http.ResponseWriter, r *http.Request) error {
	var request api.SignInFinishRequest
	if err := s.readRequest(w, r, &request); err != nil {
		return err
	}
	signedIn, err := s.exchangeCode(r.Context(), request)
	if err != nil {
		return err
	}
	reply := api.SignIn{User: signedIn.name, ExpiresAt: clock.Now().Add(s.provider.SessionLifetime).UTC().Truncate(time.Second), Tenants: []api.Session{}}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: s.sessionKeys[0]}, nil)
	if err != nil {
		return err
	}
	view := s.getView(r.Context())
	for _, id := range slices.Sorted(maps.Keys(signedIn.roles)) {
		grant := Grant{User: signedIn.name, TenantID: id, Role: signedIn.roles[id], Expiry: jwt.NewNumericDate(reply.ExpiresAt)}
		if owner, exists := view.GetTenant(id); exists {
			grant.Incarnation = owner.Incarnation
		} else if id != staffName {
			continue
		}
		token, err := jwt.Signed(signer).Claims(grant).Serialize()
		if err != nil {
			return err
		}
		if id == staffName {
			reply.Staff = &api.Session{Role: grant.Role, Token: sessionPrefix + token}
		} else {
			reply.Tenants = append(reply.Tenants, api.Session{Tenant: id, Role: grant.Role, Token: sessionPrefix + token})
		}
	}
	if len(reply.Tenants) == 0 && reply.Staff == nil {
		return s.newNoRoleError(signedIn, "an existing tenant", "TENANT")
	}
	return httpapi.WriteJSON(w, http.StatusOK, reply)
}

func (s *Service) newNoRoleError(signedIn *user, subject, groupName string) error {
	return apierror.New(apierror.Forbidden, codeNoRole, "user %s has no role for %s: the claim %q needs a group %s%s:viewer, editor or admin",
		signedIn.name, subject, s.provider.GroupsClaim, s.provider.GroupPrefix, groupName)
}

func (s *Service) exchangeCode(ctx context.Context, request api.SignInFinishRequest) (*user, error) {
	config, err := s.provider.getOAuthConfig(request.RedirectURI)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*providerTimeout)
	defer cancel()
	if err := s.exchanges.Acquire(ctx, 1); err != nil {
		return nil, newProviderError(err)
	}
	defer s.exchanges.Release(1)
	tokens, err := config.Exchange(ctx, request.Code, oauth2.VerifierOption(request.Verifier))
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal && refusal.Response.StatusCode < http.StatusTooManyRequests {
		// Its description can repeat the client's secret.
		return nil, apierror.New(apierror.Unauthenticated, "sign_in_refused", "the provider refused the code with the error %.60q: sign in again", refusal.ErrorCode)
	} else if isRefusal {
		return nil, newProviderError(errors.New(refusal.Response.Status))
	} else if err != nil {
		return nil, newProviderError(err)
	}
	idToken, _ := tokens.Extra("id_token").(string)
	signedIn, err := s.provider.verifyToken(ctx, idToken, s.provider.ClientID)
	if err != nil {
		return nil, err
	} else if signedIn.nonce != deriveNonce(request.Verifier) {
		return nil, apierror.New(apierror.Unauthenticated, "sign_in_refused", "the code belongs to another sign-in: sign in again")
	}
	return s.provider.addUserInfo(ctx, signedIn, tokens)
}

// IsUserToken reports whether token has the form of a session token or of a token of the provider, which no API key has.
func (s *Service) IsUserToken(token string) bool {
	return strings.HasPrefix(token, sessionPrefix) || s.provider != nil && strings.HasPrefix(token[strings.IndexByte(token, '/')+1:], jwtPrefix)
}

// AuthenticateUser returns the role that token gives as staff, or else in a tenant. A token of the provider can follow "TENANT/", and
// must if it has roles in several. REQUIRES: IsUserToken(token).
func (s *Service) AuthenticateUser(ctx context.Context, token string, needsStaff bool) (Grant, error) {
	if encoded, isSession := strings.CutPrefix(token, sessionPrefix); isSession && !strings.Contains(token, "/") || s.provider == nil {
		return s.verifySession(encoded, needsStaff)
	}
	separator := strings.IndexByte(token, '/')
	id := token[:max(separator, 0)]
	verified, err := s.provider.verifyToken(ctx, token[separator+1:], cmp.Or(s.provider.Audience, s.provider.ClientID))
	if err != nil {
		return Grant{}, err
	}
	if needsStaff {
		id = staffName
	} else if delete(verified.roles, staffName); id == "" && len(verified.roles) > 1 {
		return Grant{}, apierror.New(apierror.Invalid, "tenant_required", "user %s has roles in %d tenants: send TENANT/TOKEN as the credential", verified.name, len(verified.roles))
	} else if id == "" && len(verified.roles) == 1 {
		id = slices.Collect(maps.Keys(verified.roles))[0]
	}
	if id = fmt.Sprintf("%.*s", maxNameLength, id); verified.roles[id] == "" {
		return Grant{}, s.newNoRoleError(verified, "this request", cmp.Or(id, "TENANT"))
	}
	return Grant{User: verified.name, TenantID: id, Role: verified.roles[id]}, nil
}

func (s *Service) verifySession(encoded string, needsStaff bool) (grant Grant, _ error) {
	parsed, err := jwt.ParseSigned(encoded, []jose.SignatureAlgorithm{jose.HS256})
	switch {
	case err != nil || !slices.ContainsFunc(s.sessionKeys, func(key []byte) bool { return parsed.Claims(key, &grant) == nil }):
		return Grant{}, apierror.New(apierror.Unauthenticated, codeInvalidToken, "the session token is not valid: sign in again")
	case !grant.Expiry.Time().After(clock.Now()):
		return Grant{}, apierror.New(apierror.Unauthenticated, "session_expired", "the session of user %s has expired: sign in again", grant.User)
	case needsStaff && grant.TenantID != staffName:
		return Grant{}, apierror.New(apierror.Forbidden, "admin_token_required", "this endpoint needs the admin token or a session of staff, not one of tenant %q", grant.TenantID)
	case !needsStaff && grant.TenantID == staffName:
		return Grant{}, apierror.New(apierror.Forbidden, codeNoRole, "a session of staff allows only /admin: this endpoint needs one of a tenant")
	}
	return grant, nil
}
