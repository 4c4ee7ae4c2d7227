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
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/durable"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	viewCacheMagic      = "ZVVW\x01"
	viewCacheHeaderSize = len(viewCacheMagic) + 4
	viewUpdateSuffix    = "-update"
	viewLogSuffix       = "-log"
	// viewCachePauseFactor limits saving to a twentieth of the time while the view changes continuously, except for revocations.
	viewCachePauseFactor = 20
	maxViewCachePause    = time.Second
	savePollInterval     = 5 * time.Millisecond
)

// viewCache is the on-disk copy of a view. It can be recomputed, so its errors are logged and otherwise ignored.
//
// The tenants and keys are nearly all of a view, and every node saves every change. So a change costs amortized constant time: that of
// a tenant or key is appended to a log, and the rest of the view is a small update file. The base file at path is written again only
// when the log has reached its size.
//
// Invariant: an update file counts only beside the base file and the part of the log whose checksum it names, so the result is always
// one whole view.
type viewCache struct {
	path   string
	logger *slog.Logger
	// syncDirectory replaces durable.SyncDirectory unless it is nil.
	syncDirectory func(path string) error
	// baseSize is 0 unless this process has written the base file and every later change. checksum covers both.
	baseSize, logSize int
	checksum          uint32
}

// viewUpdate is the contents of the update file. Its Tenants and Keys are nil.
type viewUpdate struct {
	clusterview.ViewContents
	// BaseChecksum covers the payload of the base file, followed by the first LogSize bytes of the log.
	BaseChecksum uint32 `json:"base_checksum"`
	LogSize      int    `json:"log_size,omitempty"`
}

// tenantChanges holds the changes of tenants and keys that the cache has not saved yet.
type tenantChanges struct {
	// isComplete is false if the view has been replaced as a whole, or if there is no cache.
	isComplete bool
	events     []*mvccpb.Event
}

func (c *tenantChanges) addEvents(events []*mvccpb.Event) {
	for _, event := range events {
		if key := string(event.Kv.Key); c.isComplete && (strings.HasPrefix(key, schema.TenantPrefix) || strings.HasPrefix(key, schema.APIKeyPrefix)) {
			c.events = append(c.events, event)
		}
	}
}

// mayRevokeKeys reports whether a tenant or key may have been deleted, or a tenant changed, as by a deletion of its events.
func (c *tenantChanges) mayRevokeKeys() bool {
	return !c.isComplete || slices.ContainsFunc(c.events, func(event *mvccpb.Event) bool {
		return event.Type == mvccpb.DELETE || event.Kv.CreateRevision != event.Kv.ModRevision
	})
}

// viewLogEntry is one line of the log.
type viewLogEntry struct {
	Key            string `json:"key"`
	Value          []byte `json:"value,omitempty"`
	CreateRevision int64  `json:"create_revision,omitempty"`
	ModRevision    int64  `json:"mod_revision"`
	IsDeleted      bool   `json:"deleted,omitempty"`
}

// writeViewFile replaces the file atomically. The caller syncs the directory.
func writeViewFile(path string, contents any) (checksum uint32, size int, err error) {
	payload, err := json.Marshal(contents)
	if err != nil {
		return 0, 0, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return 0, 0, err
	}
	checksum = crc32.ChecksumIEEE(payload)
	data := append(binary.LittleEndian.AppendUint32([]byte(viewCacheMagic), checksum), payload...)
	return checksum, len(data), renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path)))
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
func (c *viewCache) load() *clusterview.View {
	readFile := func(path string, contents any) (checksum uint32, isValid bool) {
		checksum, err := readViewFile(path, contents)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.logger.Warn("ignoring the cached view", "path", path, "error", err)
		}
		return checksum, err == nil
	}
	var contents clusterview.ViewContents
	baseChecksum, isValid := readFile(c.path, &contents)
	if !isValid {
		return nil
	}
	var update viewUpdate
	if _, isValid := readFile(c.path+viewUpdateSuffix, &update); isValid {
		log, _ := os.ReadFile(c.path + viewLogSuffix) // The checksum shows whether anything is missing.
		if log = log[:min(len(log), update.LogSize)]; crc32.Update(baseChecksum, crc32.IEEETable, log) == update.BaseChecksum {
			update.Tenants, update.Keys = contents.Tenants, contents.Keys
			view := newCachedView(update.ViewContents)
			err := applyViewLog(view, log)
			if err == nil {
				return view
			}
			c.logger.Warn("ignoring the cached view", "path", c.path+viewLogSuffix, "error", err)
		}
	}
	return newCachedView(contents)
}

// applyViewLog changes a view that is not published yet.
func applyViewLog(view *clusterview.View, log []byte) error {
	for line := range bytes.Lines(log) {
		var entry viewLogEntry
		if err := json.Unmarshal(line, &entry); err != nil {
			return err
		}
		stored := &mvccpb.KeyValue{Key: []byte(entry.Key), Value: entry.Value, CreateRevision: entry.CreateRevision, ModRevision: entry.ModRevision}
		if err := applyConfigurationChange(clusterview.Builder{View: view}, stored, entry.IsDeleted); err != nil {
			return err
		}
	}
	return nil
}

func newCachedView(contents clusterview.ViewContents) *clusterview.View {
	for index, cached := range contents.Tenants {
		contents.Tenants[index].Limits = cached.Limits.WithDefaults() // A limit that was added after the file was saved is zero.
	}
	for index, n := range contents.Nodes {
		if !n.IsLive {
			contents.Nodes[index].DownSince = time.Now()
		}
	}
	return clusterview.NewView(contents)
}

// saveChanges saves the watcher's view whenever it differs from saved, and a last time when ctx ends.
func (c *viewCache) saveChanges(ctx context.Context, watcher *Watcher, saved *clusterview.View) {
	for isRunning := true; isRunning; {
		select {
		case <-saved.Changed():
		case <-ctx.Done():
			isRunning = false
		}
		if watcher.GetView() == saved {
			continue
		}
		view, changes := watcher.takeUnsavedChanges()
		start := time.Now()
		if err := c.save(view, changes); err != nil {
			c.baseSize = 0
			c.logger.Warn("cannot save the view", "path", c.path, "error", err)
			retry.Sleep(ctx, etcdclient.CallTimeout)
			continue
		}
		saved = view
		watcher.markChangesSaved()
		waitForUnsavedRevocation(ctx, watcher, min(viewCachePauseFactor*time.Since(start), maxViewCachePause))
	}
}

// waitForUnsavedRevocation returns when the watcher may have one, after timeout, or when ctx ends.
func waitForUnsavedRevocation(ctx context.Context, watcher *Watcher, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _ = watcher.WaitUntil(ctx, func(*clusterview.View) bool { // The only error is the end of ctx.
		watcher.mutex.Lock()
		defer watcher.mutex.Unlock()
		return watcher.unsaved.mayRevokeKeys()
	})
}

// save makes view durable. Without the sync of the directory, a power loss would bring back the previous view and its revoked keys.
func (c *viewCache) save(view *clusterview.View, changes tenantChanges) error {
	if err := c.writeFiles(view, changes); err != nil {
		return err
	}
	if c.syncDirectory != nil {
		return c.syncDirectory(filepath.Dir(c.path))
	}
	return durable.SyncDirectory(filepath.Dir(c.path))
}

func (c *viewCache) writeFiles(view *clusterview.View, changes tenantChanges) (err error) {
	if !changes.isComplete || c.logSize >= c.baseSize {
		c.logSize = 0
		if c.checksum, c.baseSize, err = writeViewFile(c.path, view.GetContents()); err != nil {
			return err
		}
		return os.RemoveAll(c.path + viewUpdateSuffix) // It would apply to a base file that equals its own.
	}
	if len(changes.events) > 0 {
		if err := c.appendToLog(changes.events); err != nil {
			return err
		}
	}
	_, _, err = writeViewFile(c.path+viewUpdateSuffix, viewUpdate{ViewContents: view.GetContentsWithoutTenants(), BaseChecksum: c.checksum, LogSize: c.logSize})
	return err
}

// appendToLog writes after the first c.logSize bytes. What follows them belongs to an earlier base file.
func (c *viewCache) appendToLog(events []*mvccpb.Event) error {
	var lines bytes.Buffer
	for _, event := range events {
		stored := event.Kv
		entry := viewLogEntry{string(stored.Key), stored.Value, stored.CreateRevision, stored.ModRevision, event.Type == mvccpb.DELETE}
		if err := json.NewEncoder(&lines).Encode(entry); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(c.path+viewLogSuffix, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(lines.Bytes(), int64(c.logSize))
	c.logSize, c.checksum = c.logSize+lines.Len(), crc32.Update(c.checksum, crc32.IEEETable, lines.Bytes())
	return errors.Join(err, file.Close())
}
