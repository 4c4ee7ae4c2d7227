package gateway

import (
	"cmp"
	"net/http"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/web"
)

// serveWebAsset serves the web UI. Its files hold no data, so they need no credential.
func serveWebAsset(w http.ResponseWriter, r *http.Request) error {
	if !web.ServeAsset(w, r, cmp.Or(r.PathValue("name"), web.IndexName)) {
		return apierror.New(apierror.NotFound, "unknown_route", "path %.200q does not exist", r.URL.Path)
	}
	return nil
}
