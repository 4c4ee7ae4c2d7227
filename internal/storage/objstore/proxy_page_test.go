package objstore_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestProxyPageIsNoEvidenceAboutAnObject(t *testing.T) {
	const page = "<html><body>Down for maintenance</body></html>"
	for name, servePage := range map[string]http.HandlerFunc{
		"generated page": func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page) },
		"plain text":     func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "maintenance") },
		"static file": func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "index.html", time.Now(), strings.NewReader(page))
		},
		"not found": http.NotFound,
	} {
		t.Run(name, func(t *testing.T) {
			store := startScriptedStore(t, func(w http.ResponseWriter, r *http.Request, _ int) { servePage(w, r) })
			_, statErr := store.Stat(t.Context(), "only", "x")
			_, startErr := store.ReadRange(t.Context(), objstore.Object{Name: "x"}, 0, 1000)
			_, footerErr := store.ReadRange(t.Context(), objstore.Object{Name: "x"}, 1000, 8)
			for _, err := range []error{statErr, startErr, footerErr} {
				require.Error(t, err)
				require.NotErrorIs(t, err, objstore.ErrInvalidRange)
				require.NotErrorIs(t, err, objstore.ErrNotFound)
			}
		})
	}
}
