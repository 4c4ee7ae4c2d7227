package queryclient

import (
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// ErrInvalidKey is the error for an API key that a current view, or one newer than the gateway's, does not have.
var ErrInvalidKey = apierror.New(apierror.Unauthenticated, "invalid_key", "the API key does not exist or was revoked")

// Credential is the API key that a gateway accepted for a request.
//
// The key existed at ViewRevision, so a view with a greater revision lacks it only if it was revoked or its tenant was
// deleted. An older view may predate the key, and never rejects it.
type Credential struct {
	KeyHash tenant.KeyHash
	// ViewRevision is the revision of the view in which the gateway found the key.
	ViewRevision int64
}

// IsRevoked reports whether view proves that the key is no longer valid.
func (c *Credential) IsRevoked(view *clusterview.View) bool {
	_, _, isFound := view.GetKey(c.KeyHash)
	return !isFound && view.Revision > c.ViewRevision
}
