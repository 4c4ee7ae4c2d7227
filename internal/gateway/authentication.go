package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// anyScope accepts every valid key.
	anyScope tenant.Scope = ""
	// viewRefreshInterval bounds the metastore reads that unknown keys cause.
	viewRefreshInterval = 20 * time.Millisecond
	viewRefreshTimeout  = 2 * time.Second
)

var (
	errMissingCredential = apierror.New(apierror.Unauthenticated, "missing_credential", `the request has no "Authorization: Bearer" header`)
	errInvalidKey        = coordinator.ErrInvalidKey
	errInvalidAdminToken = apierror.New(apierror.Unauthenticated, "invalid_admin_token", "the admin token is wrong")
	errNotAdmin          = apierror.New(apierror.Forbidden, "admin_token_required", "this endpoint needs the admin token, not an API key")
	errUnverifiableKey   = apierror.New(apierror.Unavailable, "metastore_unavailable",
		"this gateway does not know the API key, and cannot reach the metadata store to look it up")
)

// getCredential returns the bearer token, or the password of basic authentication, which is all that some agents can send.
func getCredential(r *http.Request) string {
	scheme, token, _ := strings.Cut(getHeader(r, "Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	_, password, _ := r.BasicAuth()
	return password
}

// getHeader is r.Header.Get for a name in canonical form.
func getHeader(r *http.Request, name string) string {
	if values := r.Header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (s *Server) authenticateAdmin(r *http.Request) error {
	token := getCredential(r)
	if token == "" {
		return errMissingCredential
	}
	if hash := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(hash[:], s.adminTokenHash[:]) == 1 {
		return nil
	}
	if _, _, _, err := s.findKey(r.Context(), s.Views.GetView(), token); err == nil {
		return errNotAdmin
	}
	return errInvalidAdminToken
}

// findKey returns the key with secret, its tenant, and the view that has them, which is view or a newer one.
func (s *Server) findKey(ctx context.Context, view *metastore.View, secret string) (*tenant.Key, *tenant.Tenant, *metastore.View, error) {
	hash := tenant.HashSecret(secret)
	key, owner, isFound := view.GetKey(hash)
	if !isFound && strings.HasPrefix(secret, tenant.SecretPrefix) {
		// The key may be newer than the view. Agents drop their data on a 401, so only a current view justifies one.
		err := s.viewRefresh.call(ctx)
		view = s.Views.GetView()
		if key, owner, isFound = view.GetKey(hash); !isFound && err != nil {
			return nil, nil, nil, errUnverifiableKey
		}
	}
	if !isFound {
		return nil, nil, nil, errInvalidKey
	}
	return key, owner, view, nil
}

// authenticateTenant returns the tenant of the request's key, and the view in which it found them.
func (s *Server) authenticateTenant(r *http.Request, scope tenant.Scope) (*tenant.Tenant, *metastore.View, error) {
	secret := getCredential(r)
	if secret == "" {
		return nil, nil, errMissingCredential
	}
	view := s.Views.GetView()
	if err := view.CheckNotHalted(); err != nil { // The view may have revoked keys, and lack new ones.
		return nil, nil, err
	}
	key, owner, view, err := s.findKey(r.Context(), view, secret)
	if err != nil {
		return nil, nil, err
	}
	if scope != anyScope && !key.HasScope(scope) {
		return nil, nil, apierror.New(apierror.Forbidden, "missing_scope", "API key %s does not have the scope %q", key.ID, scope)
	}
	return owner, view, nil
}

// credentialContextKey is the context key of a request's *coordinator.Credential.
type credentialContextKey struct{}

// attachCredential returns a copy of r whose context has the API key of r, which was found in view.
func attachCredential(r *http.Request, view *metastore.View) *http.Request {
	credential := &coordinator.Credential{KeyHash: tenant.HashSecret(getCredential(r)), ViewRevision: view.Revision}
	return r.WithContext(context.WithValue(r.Context(), credentialContextKey{}, credential))
}

func (s *Server) refreshView() error {
	ctx, cancel := context.WithTimeout(context.Background(), viewRefreshTimeout)
	defer cancel()
	_, err := s.Views.Refresh(ctx)
	return err
}
