package objstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

func TestOpenParsesEndpoints(t *testing.T) {
	credentials, err := rpc.NewCredentials("a secret for this test")
	require.NoError(t, err)
	store, err := Flags{Endpoints: []string{"first=http://127.0.0.1:1", "https://127.0.0.1:2"}, ClientFlags: ClientFlags{Copies: 3}}.Open(credentials)
	require.NoError(t, err)
	require.Equal(t, []string{"first", "127.0.0.1:2"}, store.Locations())
	require.Equal(t, 2, store.CopyCount())

	for expected, flags := range map[string]Flags{
		"is empty":           {ClientFlags: ClientFlags{Copies: 1}},
		"is not":             {Endpoints: []string{"127.0.0.1:1"}, ClientFlags: ClientFlags{Copies: 1}},
		"twice":              {Endpoints: []string{"a=http://127.0.0.1:1", "a=http://127.0.0.1:2"}, ClientFlags: ClientFlags{Copies: 1}},
		"at least 1":         {Endpoints: []string{"http://127.0.0.1:1"}},
		"exclude each other": {Endpoints: []string{"http://127.0.0.1:1"}, ClientFlags: ClientFlags{Copies: 1, AccessKey: "key", SecretKey: "secret", UsesAWSCredentials: true}},
		"token requires":     {Endpoints: []string{"http://127.0.0.1:1"}, ClientFlags: ClientFlags{Copies: 1, SessionToken: "token"}},
		"set together":       {Endpoints: []string{"http://127.0.0.1:1"}, ClientFlags: ClientFlags{Copies: 1, AccessKey: "key"}},
	} {
		_, err := flags.Open(credentials)
		require.ErrorContains(t, err, expected)
	}
}
