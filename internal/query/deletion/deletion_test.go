package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/search"
)

func TestPredicateMatchesGoldenText(t *testing.T) {
	const golden = `{"version":1,"sql":"SELECT count(*) FROM logs WHERE user = 'ann'","start":1,"end":300,"now":400}`
	encoded, err := EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE user = 'ann'", Start: new(int64(1)), End: new(int64(300)), Now: 400})
	require.NoError(t, err)
	require.Equal(t, golden, string(encoded))
	_, err = CompilePredicate([]byte(golden))
	require.NoError(t, err)
}

func TestErrorsDoNotQuoteThePredicate(t *testing.T) {
	for _, data := range []string{`{"version":3,"sql":"SELECT count(*) FROM logs WHERE secret"}`, `{"version":1,"sql":"SELECT secret secret secret"}`, `secret`} {
		_, err := CompilePredicate([]byte(data))
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestPredicateKeepsTheVersionOfItsSearch(t *testing.T) {
	keys := map[plan.CacheKey]bool{}
	for _, version := range []search.Version{search.Version1, search.Version2} {
		request := plan.Request{SQL: "SELECT count(*) FROM logs WHERE search('email:ann@example.com')", SearchVersion: version}
		counted, err := plan.Compile(request)
		require.NoError(t, err)
		encoded, err := EncodePredicate(request)
		require.NoError(t, err)
		stored, err := CompilePredicate(encoded)
		require.NoError(t, err)
		require.Equal(t, counted.GetCacheKey(), stored.GetCacheKey())
		keys[stored.GetCacheKey()] = true
	}
	require.Len(t, keys, 2)
}
