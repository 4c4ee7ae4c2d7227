package rules

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestSavedRedactRuleKeepsItsMeaningAndADropRuleFollowsQueries(t *testing.T) {
	const released = `{"rules":[{"action":"drop","search":"from:ann@example.com"},{"action":"redact","search":"to:ann@example.com","field":"a","pattern":"s"}]}` + "\n"
	requireEvents := func(definition Definition, clusterVersion int, expected string) {
		t.Helper()
		cache := NewCache(fakeStore{"a": definition.Encode()}, filepath.Join(t.TempDir(), "rules"), slog.New(slog.DiscardHandler))
		set, err := cache.GetRules(&tenant.Tenant{ID: "a", RulesDigest: metastore.ComputeRulesDigest(definition.Encode())}, clusterVersion)
		require.NoError(t, err)
		events := decodeEvents(t, `{"from":"jo.ann@example.com"} {"to":"jo.ann@example.com","cc":"jo.ann@example.com","a":"s","b":"s"} {"cc":"ann@example.com","b":"s"}`)
		require.Equal(t, decodeEvents(t, expected).Events(), applyRules(t, set, Input{Events: events}))
	}
	const kept, addresses = `{"from":"jo.ann@example.com"}`, `{"to":"jo.ann@example.com","cc":"jo.ann@example.com","a":"[redacted]",`
	saved, err := DecodeDefinition([]byte(released))
	require.NoError(t, err)
	require.Equal(t, released, string(saved.ReplaceRules(saved.RuleList, search.Version1).Encode()))
	requireEvents(saved, release.ClusterVersion3, addresses+`"b":"s"} {"cc":"ann@example.com","b":"s"}`)
	requireEvents(saved, release.ClusterVersion4, kept+addresses+`"b":"s"} {"cc":"ann@example.com","b":"s"}`)

	list := api.RuleList{Rules: append([]api.Rule{{Action: api.RuleRedact, Search: "cc:ann@example.com", Field: "b", Pattern: "s"}}, saved.Rules...)}
	extended := saved.ReplaceRules(list, search.Version2)
	requireEvents(extended, release.ClusterVersion4, kept+addresses+`"b":"s"} {"cc":"ann@example.com","b":"[redacted]"}`)
	require.Equal(t, extended, extended.ReplaceRules(list, search.Version1), "a gateway with an older view")
}
