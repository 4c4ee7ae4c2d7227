package ingestapi

import (
	"cmp"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

const nativePathPrefix = "/v1/ingest/"

// selectTable returns the table that receives the events of r, if key may use it. Every protocol passes through it.
func (a *API) selectTable(r *http.Request, owner *tenant.Tenant, key *tenant.Key, format *bodyFormat) (tenant.Table, error) {
	name := httpapi.GetHeader(r, api.TableHeader)
	if name != "" && format.pathTableName != "" && name != format.pathTableName {
		return tenant.Table{}, apierror.New(apierror.Invalid, "invalid_request", "the path names the table %.100q, and the header %s names %.100q",
			format.pathTableName, api.TableHeader, name)
	}
	return a.Authenticator.FindIngestTable(r.Context(), owner, key, cmp.Or(name, format.pathTableName, format.table.String()))
}
