package adminapi

import (
	"fmt"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
)

// ServeIdentity calls no other node, so it is available whenever ingest is. An incarnation is a metadata revision, which
// repeats between clusters, so the UID also depends on the cluster secret and the tenant's nonce.
func (a *API) ServeIdentity(w http.ResponseWriter, _ *http.Request, caller auth.Caller) error {
	uids := a.node.Credentials.DeriveKeys(fmt.Sprintf("tenant uid %s %d%s", caller.ID, caller.Incarnation, caller.Nonce))
	identity := api.Identity{ID: caller.ID, UID: fmt.Sprintf("%.16x", uids[0]), EventIDField: caller.Limits.EventIDField}
	if len(uids) > 1 {
		identity.AcceptedUID = fmt.Sprintf("%.16x", uids[1])
	}
	return httpapi.WriteJSON(w, http.StatusOK, api.KeyIdentity{Identity: identity, Scopes: caller.Scopes, User: caller.User})
}
