package metastore

import (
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
	"time"

	"github.com/google/renameio/v2"

	"github.com/zorvane/zorvane/internal/retry"
)

const (
	viewCacheMagic      = "ZVVW\x01"
	viewCacheHeaderSize = len(viewCacheMagic) + 4
	viewUpdateSuffix    = "-update"
	// viewCachePauseFactor limits saving to a twentieth of the time while the view changes continuously.
	viewCachePauseFactor = 20
	maxViewCachePause    = time.Second
)

// viewCache is the on-disk copy of a view. It can be recomputed, so its errors are logged and otherwise ignored.
//
// The tenants and keys are nearly all of a view, and change least often. So the base file at path is written only when they have
// changed, and any other change goes to a small update file. Otherwise each partition that a spike reserves would make every node
// write megabytes at the same moment, which stalls the queue's syncs on a shared disk (journal/pacing.md).
//
// Invariant: an update file counts only beside the base file whose checksum it names, so the result is always one whole view.
type viewCache struct {
	path   string
	logger *slog.Logger
	// base is the view that this process last saved in the base file, or nil.
	base         *View
	baseChecksum uint32
}

// viewUpdate is the contents of the update file. Its Tenants and Keys are nil.
type viewUpdate struct {
	ViewContents
	BaseChecksum uint32 `json:"base_checksum"`
}

// writeViewFile replaces the file atomically. The directory is not synced: after a power loss the previous view is acceptable.
func writeViewFile(path string, contents any) (checksum uint32, err error) {
	payload, err := json.Marshal(contents)
	if err != nil {
		return 0, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return 0, err
	}
	checksum = crc32.ChecksumIEEE(payload)
	data := append(binary.LittleEndian.AppendUint32([]byte(viewCacheMagic), checksum), payload...)
	return checksum, renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func readViewFile(path string, contents any) (checksum uint32, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	if len(data) < viewCacheHeaderSize || string(data[:len(viewCacheMagic)]) != viewCacheMagic {
		return 0, fmt.Errorf("file does not start with %q", viewCacheMagic)
	}
	payload := data[viewCacheHeaderSize:]
	if checksum = crc32.ChecksumIEEE(payload); checksum != binary.LittleEndian.Uint32(data[len(viewCacheMagic):]) {
		return 0, errors.New("checksum mismatch")
	}
	return checksum, json.Unmarshal(payload, contents)
}

// load returns the cached view, or nil.
func (c *viewCache) load() *View {
	readFile := func(path string, contents any) (checksum uint32, isValid bool) {
		checksum, err := readViewFile(path, contents)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.logger.Warn("ignoring the cached view", "path", path, "error", err)
		}
		return checksum, err == nil
	}
	var contents ViewContents
	baseChecksum, isValid := readFile(c.path, &contents)
	if !isValid {
		return nil
	}
	var update viewUpdate
	if _, isValid := readFile(c.path+viewUpdateSuffix, &update); isValid && update.BaseChecksum == baseChecksum {
		update.Tenants, update.Keys = contents.Tenants, contents.Keys
		contents = update.ViewContents
	}
	for index, n := range contents.Nodes {
		if !n.IsLive {
			contents.Nodes[index].DownSince = time.Now()
		}
	}
	return NewView(contents)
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

func (c *viewCache) save(view *View) error {
	if c.base != nil && c.base.TenantsRevision == view.TenantsRevision {
		_, err := writeViewFile(c.path+viewUpdateSuffix, viewUpdate{ViewContents: view.getContentsWithoutTenants(), BaseChecksum: c.baseChecksum})
		return err
	}
	checksum, err := writeViewFile(c.path, view.GetContents())
	if err == nil {
		c.base, c.baseChecksum = view, checksum
	}
	return err
}
