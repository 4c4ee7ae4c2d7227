package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMatchersThatWouldSilenceNothingAreRefused(t *testing.T) {
	matchers, err := parseMatchers("errors", []string{"service=cart", "query=a=b,c", "host=", "service=cart"})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"alertname": "errors", "service": "cart", "query": "a=b,c", "host": ""}, matchers)
	for _, labels := range [][]string{
		{"service!=search"}, {"service=~ca.+"}, {"service!~ca.+"}, {"service==cart"}, {`service="cart"`}, {"service=cart", "service=search"}, {"alertname=other"},
	} {
		_, err := parseMatchers("errors", labels)
		require.ErrorContains(t, err, "--label", labels)
	}
}
