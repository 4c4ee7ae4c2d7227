// Package web holds the web UI, which is embedded in the binary and served as it is written, with no build step.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"sync"
	"time"
)

// IndexName is the name of the UI's only HTML page.
const IndexName = "index.html"

// contentSecurityPolicy allows only the gateway's own files and API. Its Trusted Types directives make every assignment
// to innerHTML and similar properties throw, so a defect in the UI cannot turn event text into markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// contentTypes replaces the mime package, whose answers depend on the host's configuration.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".svg":  "image/svg+xml",
}

type asset struct {
	contents []byte
	etag     string
}

var getAssets = sync.OnceValue(func() map[string]asset {
	assets := map[string]asset{}
	err := fs.WalkDir(files, "static", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := files.ReadFile(name)
		hash := sha256.Sum256(contents)
		assets[name[len("static/"):]] = asset{contents: contents, etag: fmt.Sprintf(`"%x"`, hash[:12])}
		return err
	})
	if err != nil {
		panic(fmt.Errorf("read embedded assets: %w", err))
	}
	return assets
})

// ServeAsset replies with the asset that has this name. If there is none, it writes nothing and returns false.
func ServeAsset(w http.ResponseWriter, r *http.Request, name string) bool {
	file, isFound := getAssets()[name]
	if !isFound {
		return false
	}
	header := w.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	// The browser revalidates each file on every load, so an upgrade takes effect at once.
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", file.etag)
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(file.contents))
	return true
}
