package metastore

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/zorvane/zorvane/internal/retry"
)

const (
	viewCacheMagic      = "ZVVW\x01"
	viewCacheHeaderSize = len(viewCacheMagic) + 4
	// viewCachePauseFactor limits saving to a twentieth of the time while the view changes continuously.
	viewCachePauseFactor = 20
	maxViewCachePause    = time.Second
)

// viewCache is the on-disk copy of a view. It can be recomputed, so its errors are logged and otherwise ignored.
type viewCache struct {
	path    string
	logger  *slog.Logger
	encoded encodedTenants
}

// encodedTenants holds the JSON of the tenants and keys, which are nearly all of a view and change least often.
type encodedTenants struct {
	revision      int64
	tenants, keys []byte
}

// encode returns the file's contents, and reuses the tenants and keys of the previous call if they have not changed.
func (e *encodedTenants) encode(view *View) ([]byte, error) {
	if e.tenants == nil || e.revision != view.TenantsRevision {
		contents := view.GetContents()
		tenants, tenantsErr := json.Marshal(contents.Tenants)
		keys, keysErr := json.Marshal(contents.Keys)
		if err := errors.Join(tenantsErr, keysErr); err != nil {
			return nil, err
		}
		*e = encodedTenants{revision: view.TenantsRevision, tenants: tenants, keys: keys}
	}
	others, err := json.Marshal(view.getContentsWithoutTenants())
	if err != nil {
		return nil, err
	}
	before, after, _ := bytes.Cut(others, []byte(`null,"keys":null`))
	data := slices.Concat([]byte(viewCacheMagic+"\x00\x00\x00\x00"), before, e.tenants, []byte(`,"keys":`), e.keys, after)
	binary.LittleEndian.PutUint32(data[len(viewCacheMagic):], crc32.ChecksumIEEE(data[viewCacheHeaderSize:]))
	return data, nil
}

func decodeViewCache(data []byte) (*View, error) {
	if len(data) < viewCacheHeaderSize || string(data[:len(viewCacheMagic)]) != viewCacheMagic {
		return nil, fmt.Errorf("file does not start with %q", viewCacheMagic)
	}
	payload := data[viewCacheHeaderSize:]
	if crc32.ChecksumIEEE(payload) != binary.LittleEndian.Uint32(data[len(viewCacheMagic):]) {
		return nil, errors.New("checksum mismatch")
	}
	var contents ViewContents
	if err := json.Unmarshal(payload, &contents); err != nil {
		return nil, err
	}
	for index, n := range contents.Nodes {
		if !n.IsLive {
			contents.Nodes[index].DownSince = time.Now()
		}
	}
	return NewView(contents), nil
}

// load returns the cached view, or nil.
func (c *viewCache) load() *View {
	var view *View
	data, err := os.ReadFile(c.path)
	if err == nil {
		view, err = decodeViewCache(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("ignoring the cached view", "path", c.path, "error", err)
	}
	return view
}

// saveChanges saves the watcher's view whenever it differs from saved, and a last time when ctx ends.
func (c *viewCache) saveChanges(ctx context.Context, watcher *Watcher, saved *View) {
	for isRunning := true; isRunning; {
		select {
		case <-saved.Changed():
		case <-ctx.Done():
			isRunning = false
		}
		view := watcher.GetView()
		if view == saved {
			continue
		}
		start := time.Now()
		if err := c.save(view); err != nil {
			c.logger.Warn("cannot save the view", "path", c.path, "error", err)
			retry.Sleep(ctx, callTimeout)
			continue
		}
		saved = view
		retry.Sleep(ctx, min(viewCachePauseFactor*time.Since(start), maxViewCachePause))
	}
}

// save replaces the file atomically. The directory is not synced: after a power loss the previous view is acceptable.
func (c *viewCache) save(view *View) error {
	data, err := c.encoded.encode(view)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(c.path, data, 0o600, renameio.WithTempDir(filepath.Dir(c.path)))
}
