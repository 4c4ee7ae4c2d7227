package ingestapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
)

// A key would change the request ID that earlier releases gave these bodies, so a retry across an upgrade would be stored twice.
func TestContentTypeKeyIsEmptyIfTheTypeChangesNoEvent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		format bodyFormat
		body   string
	}{
		"JSON":                       {bodyFormat{}, `{"a":1}`},
		"log lines":                  {bodyFormat{isText: true}, "started {a}\n"},
		"ASCII declared as ISO 8859": {bodyFormat{charset: charmap.ISO8859_1}, `{"a":1}`},
	} {
		converted, err := test.format.convertCharset([]byte(test.body))
		require.NoError(t, err, name)
		require.Empty(t, test.format.getContentTypeKey([]byte(test.body), converted), name)
	}
}
