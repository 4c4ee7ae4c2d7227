package auth

import (
	"cmp"
	"context"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/signin"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// roleScopes has no scope ingest: an agent needs a key, which does not expire while it buffers events.
var roleScopes = map[string][]tenant.Scope{
	api.RoleViewer: {tenant.ScopeRead},
	api.RoleEditor: {tenant.ScopeQuery},
	api.RoleAdmin:  {tenant.ScopeAdmin, tenant.ScopeQuery},
}

var errUserCannotIngest = apierror.New(apierror.Forbidden, "missing_scope", `no role of a user has the scope "ingest": send events with an API key`)

// Users checks the tokens of users. [signin.Service] implements it.
type Users interface {
	IsUserToken(token string) bool
	AuthenticateUser(ctx context.Context, token string, needsStaff bool) (signin.Grant, error)
}

// GetKeyID returns the ID of the caller's API key, or "" for a user.
func (c Caller) GetKeyID() string {
	if c.Credential == nil {
		return ""
	}
	return c.Credential.KeyHash.FormatID()
}

// HasScope reports whether the caller's key or role allows scope.
func (c Caller) HasScope(scope tenant.Scope) bool {
	return tenant.Key{Scopes: c.Scopes}.HasScope(scope)
}

// GetActor returns the caller's user, or else the ID of its API key.
func (c Caller) GetActor() string { return cmp.Or(c.User, c.GetKeyID()) }

func (a *Authenticator) isUserToken(token string) bool {
	return a.Users != nil && a.Users.IsUserToken(token)
}

// authenticateStaff returns the name of the user. A role below admin allows only GET.
func (a *Authenticator) authenticateStaff(r *http.Request, token string) (user string, err error) {
	grant, err := a.Users.AuthenticateUser(r.Context(), token, true)
	if err == nil && grant.Role != api.RoleAdmin && r.Method != http.MethodGet && r.Method != http.MethodHead {
		return "", apierror.New(apierror.Forbidden, "missing_scope", "user %s has the staff role %s, which allows no change", grant.User, grant.Role)
	}
	return grant.User, err
}

func (a *Authenticator) authenticateTenantUser(ctx context.Context, token string, scope tenant.Scope) (Caller, error) {
	view, err := a.getServingView()
	if err != nil {
		return Caller{}, err
	}
	grant, err := a.Users.AuthenticateUser(ctx, token, false)
	if err != nil {
		return Caller{}, err
	}
	findOwner := func(view *clusterview.View) (*tenant.Tenant, bool) {
		owner, exists := view.GetTenant(grant.TenantID)
		return owner, exists && (grant.Incarnation == 0 || grant.Incarnation == owner.Incarnation)
	}
	owner, exists := findOwner(view)
	if !exists { // The tenant may be newer than the view.
		if a.RefreshView(ctx) != nil {
			return Caller{}, apierror.New(apierror.Unavailable, "metastore_unavailable", "this gateway does not know tenant %q, and cannot reach the metadata store", grant.TenantID)
		}
		if owner, exists = findOwner(a.views.GetView()); !exists {
			return Caller{}, apierror.New(apierror.Unauthenticated, "invalid_token", "tenant %q of the token does not exist, or was deleted since the sign-in", grant.TenantID)
		}
	}
	caller := Caller{Tenant: owner, User: grant.User, Scopes: roleScopes[grant.Role]}
	if scope != AnyScope && !caller.HasScope(scope) {
		return Caller{}, apierror.New(apierror.Forbidden, "missing_scope", "user %s has the role %s, which does not have the scope %q", grant.User, grant.Role, scope)
	}
	return caller, checkNotSuspended(owner, scope)
}
