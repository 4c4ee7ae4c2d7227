package rules

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	loadTimeout     = 2 * time.Second
	loadConcurrency = 16
	// prefetchInterval bounds the rate of passes over all tenants, and of saves.
	prefetchInterval = time.Second
)

// Store reads rules from the metastore. [metastore.DocumentStore] implements it.
type Store interface {
	GetRules(ctx context.Context, owner *tenant.Tenant) (json.RawMessage, error)
}

// Cache holds the rules of every tenant, in memory and in a file. It is safe for concurrent use.
//
// Invariant: a request gets the rules whose digest its tenant has in the gateway's view, or newer ones, or an error. So rules take
// effect with the view, and nothing is stored without them, whatever the file holds.
type Cache struct {
	store  Store
	path   string
	logger *slog.Logger
	// entries maps a [tenant.Tenant.RulesDigest] to a *cacheEntry.
	entries sync.Map
	loads   singleflight.Group
}

type cacheEntry struct {
	definition json.RawMessage
	// Each of these runs at the first request, since most tenants send to few gateways.
	compileVersion1, compileVersion2 func() (*Set, error)
}

// NewCache returns a cache with the rules in the file at path. A file that is missing or corrupt only costs reads.
func NewCache(store Store, path string, logger *slog.Logger) *Cache {
	c := &Cache{store: store, path: path, logger: logger}
	var definitions []string
	if contents, err := os.ReadFile(path); err == nil && json.Unmarshal(contents, &definitions) == nil {
		for _, definition := range definitions {
			c.addEntry(json.RawMessage(definition))
		}
	}
	return c
}

func (c *Cache) addEntry(definition json.RawMessage) *cacheEntry {
	compile := func(version search.Version) (*Set, error) {
		decoded, err := DecodeDefinition(definition)
		if err != nil {
			return nil, err
		}
		return Compile(decoded, version)
	}
	added := &cacheEntry{
		definition:      definition,
		compileVersion1: sync.OnceValues(func() (*Set, error) { return compile(search.Version1) }),
		compileVersion2: sync.OnceValues(func() (*Set, error) { return compile(search.Version2) }),
	}
	entry, _ := c.entries.LoadOrStore(metastore.ComputeRulesDigest(definition), added)
	return entry.(*cacheEntry)
}

// GetRules returns the rules of owner in a cluster with clusterVersion, or nil if it has none.
func (c *Cache) GetRules(owner *tenant.Tenant, clusterVersion int) (set *Set, err error) {
	if owner.RulesDigest == "" {
		return nil, nil
	}
	entry, err := c.loadEntry(owner)
	if err == nil && search.SelectVersion(clusterVersion) == search.Version1 {
		set, err = entry.compileVersion1()
	} else if err == nil {
		set, err = entry.compileVersion2()
	}
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "rules_unavailable", "this gateway cannot load the rules of tenant %q, and stored nothing: %v", owner.ID, err)
	}
	return set, nil
}

func (c *Cache) loadEntry(owner *tenant.Tenant) (*cacheEntry, error) {
	if entry, exists := c.entries.Load(owner.RulesDigest); exists {
		return entry.(*cacheEntry), nil
	}
	entry, err, _ := c.loads.Do(owner.Ref().String()+owner.RulesDigest, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
		defer cancel()
		definition, err := c.store.GetRules(ctx, owner)
		if err != nil {
			return (*cacheEntry)(nil), err
		}
		return c.addEntry(definition), nil
	})
	return entry.(*cacheEntry), err
}

// FollowView keeps exactly the rules of the view's tenants until ctx ends, so that ingest goes on without the metastore.
func (c *Cache) FollowView(ctx context.Context, views clusterview.ViewSource) {
	var appliedRevision int64
	// savedDigests is nil until the first save, which replaces what an earlier process has left.
	var savedDigests map[string]bool
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = prefetchInterval {
		view := views.GetView()
		if view.TenantsRevision == appliedRevision {
			continue
		}
		digests, loadErr := c.prefetchRules(ctx, view)
		if savedDigests == nil || !maps.Equal(digests, savedDigests) {
			if err := c.saveFile(digests); err != nil {
				c.logger.Warn("cannot save the tenants' rules", "path", c.path, "error", err)
			}
			savedDigests = digests
		}
		if loadErr == nil {
			appliedRevision = view.TenantsRevision
		}
	}
}

// prefetchRules loads the rules of the tenants of view, and returns the digests of those that the cache has. It removes all others.
func (c *Cache) prefetchRules(ctx context.Context, view *clusterview.View) (digests map[string]bool, err error) {
	var group errgroup.Group // A tenant whose rules are unreadable must not stop the loads of the others.
	group.SetLimit(loadConcurrency)
	isNeeded := map[string]bool{}
	for owner := range view.Tenants() {
		if owner.RulesDigest == "" {
			continue
		}
		isNeeded[owner.RulesDigest] = true
		if _, exists := c.entries.Load(owner.RulesDigest); !exists && ctx.Err() == nil {
			group.Go(func() error {
				_, err := c.loadEntry(owner)
				return err
			})
		}
	}
	err, digests = group.Wait(), map[string]bool{}
	c.entries.Range(func(digest, _ any) bool {
		if isNeeded[digest.(string)] {
			digests[digest.(string)] = true
		} else {
			c.entries.Delete(digest)
		}
		return true
	})
	return digests, err
}

func (c *Cache) saveFile(digests map[string]bool) error {
	if len(digests) == 0 {
		if err := os.Remove(c.path); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
	var definitions []string
	for digest := range digests {
		if entry, exists := c.entries.Load(digest); exists {
			definitions = append(definitions, string(entry.(*cacheEntry).definition))
		}
	}
	contents, _ := json.Marshal(definitions) // Strings always encode.
	if err := os.WriteFile(c.path+".new", contents, 0o600); err != nil {
		return err
	}
	return os.Rename(c.path+".new", c.path)
}
