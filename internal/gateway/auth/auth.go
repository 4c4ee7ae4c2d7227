// Package auth authenticates the gateway's requests.
package auth

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// AnyScope accepts every valid key.
	AnyScope tenant.Scope = ""
	// viewRefreshInterval bounds the metastore reads that unknown keys cause.
	viewRefreshInterval = 20 * time.Millisecond
	viewRefreshTimeout  = 2 * time.Second
	suspendedRetryAfter = 5 * time.Second
)

var (
	errMissingCredential = apierror.New(apierror.Unauthenticated, "missing_credential", `the request has no "Authorization: Bearer" header`)
	errInvalidKey        = queryclient.ErrInvalidKey
	errInvalidAdminToken = apierror.New(apierror.Unauthenticated, "invalid_admin_token", "the admin token is wrong")
	errNotAdmin          = apierror.New(apierror.Forbidden, "admin_token_required", "this endpoint needs the admin token, not an API key")
	errUnverifiableKey   = apierror.New(apierror.Unavailable, "metastore_unavailable",
		"this gateway does not know the API key, and cannot reach the metadata store to look it up")
	errUnconfirmedMetastore = apierror.New(apierror.Unavailable, "metastore_unavailable",
		"the metadata store does not have the API key, but may have been bootstrapped again or rolled back")
)

// Caller is an authenticated tenant. Handlers must not modify it.
type Caller struct {
	*tenant.Tenant
	// AllowedTables is empty unless the key may use only these tables.
	AllowedTables tenant.TableSet
	// Credential accompanies queries, so that a coordinator with a newer view can reject a revoked key. It is nil for a user.
	Credential *queryclient.Credential
	// User is empty for an API key.
	User   string
	Scopes []tenant.Scope
}

// Handler is an [httpapi.Handler] for the request of an authenticated tenant.
type Handler func(w http.ResponseWriter, r *http.Request, caller Caller) error

// Authenticator checks the admin token, API keys and users' tokens. It waits for the metastore only for a key that its view lacks.
type Authenticator struct {
	// CheckNodeName fails while another process holds the gateway's name. No API key is accepted then, because quotas and the
	// confirmations of revocations go by that name. It may be replaced before the first request.
	CheckNodeName func() error
	// Users may be set before the first request.
	Users Users

	views            *metastore.Watcher
	adminTokenHashes [][sha256.Size]byte
	viewRefresh      SharedCall
	keys             keyCache
}

// NewAuthenticator returns an Authenticator for the keys in views, and for each of adminTokens that is not empty.
func NewAuthenticator(views *metastore.Watcher, adminTokens ...string) *Authenticator {
	a := &Authenticator{CheckNodeName: func() error { return nil }, views: views}
	for _, token := range adminTokens {
		a.adminTokenHashes = append(a.adminTokenHashes, sha256.Sum256([]byte(token)))
	}
	a.viewRefresh = SharedCall{Run: a.loadView, MinInterval: viewRefreshInterval, FailureLifetime: viewRefreshTimeout}
	return a
}

// GetToken returns the bearer token, or the secret of the schemes Basic and ApiKey, which are all that some agents can send.
func GetToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(httpapi.GetHeader(r, "Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	if strings.EqualFold(scheme, "ApiKey") {
		return parseAPIKeyCredential(strings.TrimSpace(token))
	}
	_, password, _ := r.BasicAuth()
	return password
}

// parseAPIKeyCredential returns the secret of Elasticsearch's base64(ID:SECRET). Some agents send their setting without encoding it,
// so ID:SECRET and SECRET are accepted too. An API key has an underscore, so it is never valid base64.
func parseAPIKeyCredential(credential string) string {
	if decoded, err := base64.StdEncoding.DecodeString(credential); err == nil {
		credential = string(decoded)
	}
	return credential[strings.IndexByte(credential, ':')+1:]
}

// AuthenticateAdmin accepts the admin token, for which user is empty, and the token of a member of staff.
func (a *Authenticator) AuthenticateAdmin(r *http.Request) (user string, _ error) {
	token := GetToken(r)
	if token == "" {
		return "", errMissingCredential
	}
	hash := sha256.Sum256([]byte(token))
	for _, expected := range a.adminTokenHashes {
		if subtle.ConstantTimeCompare(hash[:], expected[:]) == 1 {
			return "", nil
		}
	}
	if a.isUserToken(token) {
		return a.authenticateStaff(r, token)
	}
	if _, _, _, err := a.findKey(r.Context(), a.views.GetView(), token); err == nil {
		return "", errNotAdmin
	}
	return "", errInvalidAdminToken
}

// findKey returns the key with secret, its tenant, and the view that has them, which is view or a newer one.
func (a *Authenticator) findKey(ctx context.Context, view *clusterview.View, secret string) (*tenant.Key, *tenant.Tenant, *clusterview.View, error) {
	hash := tenant.HashSecret(secret)
	key, owner, isFound := a.keys.getKey(view, hash)
	if !isFound && strings.HasPrefix(secret, tenant.SecretPrefix) {
		err := a.RefreshView(ctx) // The key may be newer than the view.
		view = a.views.GetView()
		if key, owner, isFound = view.GetKey(hash); !isFound {
			return nil, nil, nil, a.explainUnknownKey(view, err)
		}
	}
	if !isFound && a.isUserToken(secret) {
		return nil, nil, nil, errUserCannotIngest
	} else if !isFound {
		return nil, nil, nil, errInvalidKey
	}
	return key, owner, view, nil
}

// explainUnknownKey returns the error for a key that view lacks after a refresh. Agents drop their data on a 401, so only the current
// view of the cluster's own metastore justifies one. A store that was bootstrapped a second time has no partition before it is halted,
// because the queue nodes halt it before they register.
func (a *Authenticator) explainUnknownKey(view *clusterview.View, refreshErr error) error {
	switch haltErr := view.CheckNotHalted(); {
	case haltErr != nil:
		return haltErr
	case refreshErr != nil:
		return errUnverifiableKey
	case len(view.Partitions) == 0 || a.views.IsRollbackSuspected():
		return errUnconfirmedMetastore
	default:
		return errInvalidKey
	}
}

// AuthenticateCaller is AuthenticateKey for a request that may run queries. It also accepts a user's token.
func (a *Authenticator) AuthenticateCaller(ctx context.Context, secret string, scope tenant.Scope) (Caller, error) {
	if a.isUserToken(secret) {
		return a.authenticateTenantUser(ctx, secret, scope)
	}
	key, owner, view, err := a.AuthenticateKey(ctx, secret, scope)
	if err != nil {
		return Caller{}, err
	}
	return Caller{Tenant: owner, AllowedTables: key.Tables, Scopes: key.Scopes, Credential: &queryclient.Credential{KeyHash: key.Hash, ViewRevision: view.Revision}}, nil
}

// AuthenticateKey returns the key with secret, its tenant, and the view in which it found them.
func (a *Authenticator) AuthenticateKey(ctx context.Context, secret string, scope tenant.Scope) (*tenant.Key, *tenant.Tenant, *clusterview.View, error) {
	if secret == "" {
		return nil, nil, nil, errMissingCredential
	}
	view, err := a.getServingView()
	if err != nil {
		return nil, nil, nil, err
	}
	key, owner, view, err := a.findKey(ctx, view, secret)
	if err != nil {
		return nil, nil, nil, err
	}
	if !key.ExpiresAt.IsZero() && !key.ExpiresAt.After(clock.Now()) {
		return nil, nil, nil, apierror.New(apierror.Unauthenticated, "key_expired", "API key %s expired at %s", key.ID, key.ExpiresAt.UTC().Format(time.RFC3339))
	}
	if scope != AnyScope && !key.HasScope(scope) {
		return nil, nil, nil, apierror.New(apierror.Forbidden, "missing_scope", "API key %s does not have the scope %q", key.ID, scope)
	}
	if err := checkNotSuspended(owner, scope); err != nil {
		return nil, nil, nil, err
	}
	return key, owner, view, nil
}

// getServingView returns the view, if this gateway may authenticate tenants with it.
func (a *Authenticator) getServingView() (*clusterview.View, error) {
	if err := a.CheckNodeName(); err != nil {
		return nil, apierror.New(apierror.Unavailable, "not_ready", "%v", err)
	}
	if err := a.views.CheckCaughtUp(); err != nil {
		return nil, err
	}
	view := a.views.GetView()
	if err := view.CheckNotHalted(); err != nil { // The view may have revoked keys, and lack new ones.
		return nil, err
	}
	return view, nil
}

// checkNotSuspended refuses ingest as a throttle, because agents keep their events after a 429, and drop them after a 403.
func checkNotSuspended(owner *tenant.Tenant, scope tenant.Scope) error {
	if !owner.IsSuspended || scope == AnyScope || scope == tenant.ScopeAdmin {
		return nil
	}
	if scope != tenant.ScopeIngest {
		return apierror.New(apierror.Forbidden, "tenant_suspended", "tenant %q is suspended", owner.ID)
	}
	failure := apierror.New(apierror.Throttled, "tenant_suspended", "tenant %q is suspended: send the events again once it is resumed", owner.ID)
	failure.RetryAfter = suspendedRetryAfter
	return failure
}

// IsViewUnverified reports whether this gateway may have missed a revocation, because it does not reach the metastore's quorum.
func (a *Authenticator) IsViewUnverified() bool { return a.views.IsUnverified() }

// RefreshView returns once the view has every earlier change. Concurrent callers share one metastore read.
func (a *Authenticator) RefreshView(ctx context.Context) error { return a.viewRefresh.Call(ctx) }

func (a *Authenticator) loadView() error {
	ctx, cancel := context.WithTimeout(context.Background(), viewRefreshTimeout)
	defer cancel()
	_, err := a.views.Refresh(ctx)
	return err
}
