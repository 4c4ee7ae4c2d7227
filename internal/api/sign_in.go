package api

import "time"

// The roles of a user, in ascending order of what they allow.
const (
	RoleViewer = "viewer"
	RoleEditor = "editor"
	RoleAdmin  = "admin"
)

// SignInOptions is the reply to GET /auth/options.
type SignInOptions struct {
	// HasProvider reports whether the gateway has an OpenID Connect provider.
	HasProvider bool `json:"oidc"`
}

// SignInStartRequest is the body of POST /auth/start.
type SignInStartRequest struct {
	// RedirectURI is where the provider sends the browser afterwards. The provider must know it.
	RedirectURI string `json:"redirect_uri"`
}

// SignInStart is the reply to POST /auth/start. The client opens URL, and keeps the rest until the provider's redirect.
type SignInStart struct {
	URL string `json:"url"`
	// State must equal that parameter of the redirect.
	State    string `json:"state"`
	Verifier string `json:"verifier"`
}

// SignInFinishRequest is the body of POST /auth/finish.
type SignInFinishRequest struct {
	RedirectURI string `json:"redirect_uri"`
	// Code is that parameter of the redirect, and Verifier is from the [SignInStart].
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
}

// SignIn is the reply to POST /auth/finish.
type SignIn struct {
	User      string    `json:"user"`
	ExpiresAt time.Time `json:"expires_at"`
	// Tenants ascends by tenant ID.
	Tenants []Session `json:"tenants"`
	// Staff is nil unless the user has a role for /admin.
	Staff *Session `json:"staff,omitempty"`
}

// Session is a user's role in one tenant, or as staff.
type Session struct {
	Tenant string `json:"tenant,omitempty"`
	Role   string `json:"role"`
	// Token takes the place of an API key, or of the admin token.
	Token string `json:"token"`
}
