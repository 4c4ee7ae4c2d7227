package rules

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// A gateway that is cut off from the metastore keeps its last view, and so the digest of the previous rules.
func TestKnownBugDisconnectedGatewayAppliesThePreviousRules(t *testing.T) {
	store := fakeStore{"a": Definition{RuleList: newDropList("healthz")}.Encode()}
	owner := &tenant.Tenant{ID: "a", RulesDigest: metastore.ComputeRulesDigest(store["a"])}
	cache := NewCache(store, filepath.Join(t.TempDir(), "rules"), slog.New(slog.DiscardHandler))
	countStored := func() int {
		set, err := cache.GetRules(owner, release.ClusterVersion4)
		require.NoError(t, err)
		return len(applyRules(t, set, Input{Events: decodeEvents(t, `{"message":"secret"}`)}))
	}
	require.Equal(t, 1, countStored())
	if store["a"] = (Definition{RuleList: newDropList("healthz", "secret")}).Encode(); knownbugs.IsControl() {
		owner.RulesDigest = metastore.ComputeRulesDigest(store["a"])
	}
	storedCount := countStored()
	knownbugs.ReportResult(t, storedCount > 0, "the gateway stores %d of 1 events that the saved rules drop", storedCount)
}
