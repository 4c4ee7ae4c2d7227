package gateway

import (
	"fmt"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// serveIdentity calls no other node, so it is available whenever ingest is. An incarnation is a metadata revision, which
// repeats between clusters, so the UID also depends on the cluster secret and the tenant's nonce.
func (s *Server) serveIdentity(w http.ResponseWriter, _ *http.Request, owner *tenant.Tenant) error {
	uid := s.node.Credentials.DeriveKey(fmt.Sprintf("tenant uid %s %d%s", owner.ID, owner.Incarnation, owner.Nonce))
	return writeJSON(w, http.StatusOK, api.Identity{ID: owner.ID, UID: fmt.Sprintf("%.16x", uid)})
}
