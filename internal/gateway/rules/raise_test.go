package rules

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/tenant"
)

func countStoredEvents(t *testing.T, definition Definition, clusterVersion int, body string) int {
	cache := NewCache(fakeStore{"a": definition.Encode()}, filepath.Join(t.TempDir(), "rules"), slog.New(slog.DiscardHandler))
	set, err := cache.GetRules(&tenant.Tenant{ID: "a", RulesDigest: metastore.ComputeRulesDigest(definition.Encode())}, clusterVersion)
	require.NoError(t, err)
	return len(applyRules(t, set, Input{Events: decodeEvents(t, body)}))
}

func newDropList(searches ...string) (list api.RuleList) {
	for _, text := range searches {
		list.Rules = append(list.Rules, api.Rule{Action: api.RuleDrop, Search: text})
	}
	return list
}

func TestRaiseNeverWidensASavedDropRule(t *testing.T) {
	for text, event := range map[string]string{
		"-host:prod":                   `{"host":"web1.prod.example.com"}`,
		"level:info -service:payments": `{"service":"payments.api","level":"info"}`,
		"NOT example.com":              `{"message":"GET https://shop.example.com/cart"}`,
		"level!=error":                 `{"message":"INFO retrying level=error"}`,
	} {
		saved := Definition{}.ReplaceRules(newDropList(text), search.Version1)
		savedAgain := saved.ReplaceRules(newDropList("other", text+" "), search.Version2)
		body := event + ` {"level":"info"}`
		require.Equal(t, 1, countStoredEvents(t, saved, release.ClusterVersion3, body), text)
		require.Equal(t, 1, countStoredEvents(t, saved, release.ClusterVersion4, body), text)
		require.Equal(t, 1, countStoredEvents(t, savedAgain, release.ClusterVersion4, body), text)
		changed := saved.ReplaceRules(newDropList("("+text+")"), search.Version2)
		require.Zero(t, countStoredEvents(t, changed, release.ClusterVersion4, body), text)
	}
}

func TestSavedListAboveTheCostLimitKeepsEachRulesVersion(t *testing.T) {
	list := newDropList("email:ann@example.com")
	for Validate(list, search.Version2) == nil {
		list.Rules = append(list.Rules, slices.Repeat([]api.Rule{{Action: api.RuleRedact, Pattern: `\pL{100}`}}, 2)...)
	}
	require.ErrorContains(t, Validate(list, search.Version2), "too large")
	definition := Definition{}.ReplaceRules(list, search.Version2)
	for _, clusterVersion := range []int{release.ClusterVersion3, release.ClusterVersion4} {
		require.Equal(t, 1, countStoredEvents(t, definition, clusterVersion, `{"email":"jo.ann@example.com"} {"email":"ann@example.com"}`))
	}
}
