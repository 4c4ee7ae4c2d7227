package tenant

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestValidateIDMatchesThePattern(t *testing.T) {
	pattern := regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.StringMatching(`[az09_A/é-]{0,3}(a{59,62})?`).Draw(t, "id")
		require.Equal(t, pattern.MatchString(id), ValidateID(id) == nil)
	})
}

func TestParseLimitsAppliesDefaults(t *testing.T) {
	for _, text := range []string{``, `null`, `{}`, `{"weight": null}`} {
		limits, err := ParseLimits([]byte(text))
		require.NoError(t, err)
		require.Equal(t, DefaultLimits(), limits)
	}
	limits, err := ParseLimits([]byte(`{"ingest_events_per_second": 1000}`))
	require.NoError(t, err)
	require.EqualValues(t, 2000, limits.IngestBurstEvents)
	require.EqualValues(t, 1000*4096, limits.IngestBytesPerSecond)
	encoded, err := json.Marshal(limits)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"retention":"720h"`)
}

func TestParseLimitsNamesTheInvalidLimit(t *testing.T) {
	check := func(text, expected string) {
		t.Helper()
		_, err := ParseLimits([]byte(text))
		require.ErrorContains(t, err, expected)
	}
	check(`{"query_concurrency": 0}`, "query_concurrency is 0")
	check(`{"ingest_events_per_second": -1}`, "ingest_events_per_second is -1")
	check(`{"ingest_events_per_second": "many"}`, "ingest_events_per_second")
	check(`{"retention": "30d"}`, `invalid duration "30d"`)
	check(`{"retension": "1h"}`, "retension")
}

func TestDurationRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unit := rapid.SampledFrom([]time.Duration{1, time.Second, time.Minute, time.Hour}).Draw(t, "unit")
		expected := Duration(unit * time.Duration(rapid.IntRange(0, 100_000).Draw(t, "count")))
		var actual Duration
		require.NoError(t, actual.UnmarshalText([]byte(expected.String())))
		require.Equal(t, expected, actual)
	})
}

func TestNewKey(t *testing.T) {
	key, secret, err := NewKey(Ref{ID: "acme", Incarnation: 1}, []Scope{ScopeQuery, ScopeQuery})
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(secret, SecretPrefix))
	require.Equal(t, HashSecret(secret), key.Hash)
	require.Equal(t, []Scope{ScopeQuery}, key.Scopes)
	require.False(t, key.HasScope(ScopeIngest))
	for _, scopes := range [][]Scope{nil, {"owner"}} {
		_, _, err := NewKey(Ref{}, scopes)
		require.Error(t, err)
	}
}
