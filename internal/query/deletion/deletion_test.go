package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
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
	for _, data := range []string{`{"version":2,"sql":"SELECT count(*) FROM logs WHERE secret"}`, `{"version":1,"sql":"SELECT secret secret secret"}`, `secret`} {
		_, err := CompilePredicate([]byte(data))
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}
