package rules

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// fakeStore has definitions by tenant ID, and fails for any other tenant.
type fakeStore map[string]json.RawMessage

func (s fakeStore) GetRules(ctx context.Context, owner *tenant.Tenant) (json.RawMessage, error) {
	if s[owner.ID] == nil {
		return nil, errors.New("the document key is unavailable")
	}
	return s[owner.ID], ctx.Err()
}

func TestUnreadableRulesDoNotStopThePrefetchOfOtherTenants(t *testing.T) {
	store, tenants := fakeStore{}, []tenant.Tenant{{ID: "affected", RulesDigest: "unreadable"}}
	for index := range 100 * loadConcurrency {
		id := fmt.Sprint("healthy-", index)
		store[id] = fmt.Appendf(nil, `{"rules":[{"action":"drop","search":"%d"}]}`, index)
		tenants = append(tenants, tenant.Tenant{ID: id, RulesDigest: metastore.ComputeRulesDigest(store[id])})
	}
	cache := NewCache(store, filepath.Join(t.TempDir(), "rules"), slog.New(slog.DiscardHandler))
	digests, err := cache.prefetchRules(t.Context(), clusterview.NewView(clusterview.ViewContents{Tenants: tenants}))
	require.Error(t, err)
	require.Equal(t, len(store), len(digests))
}
