package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnvelopeDoesNotChangeEventFields(t *testing.T) {
	checkEvents(t, `{"total":9,"items":[{"total":1},{}]}`, "", `{"envelope.total":9,"total":1}`, `{"envelope.total":9}`)
	checkEvents(t, `{"kind":"a","items":[{"kind":"b"},{"id":1},{"kind":"b","envelope":{"kind":"c"}}]}`, "",
		`{"envelope.kind":"a","kind":"b"}`, `{"kind":"a","id":1}`, `{"envelope.envelope.kind":"a","kind":"b","envelope":{"kind":"c"}}`)
	checkEvents(t, `{"metadata":{"a":1},"items":[{"metadata.a":2},{"metadata":{"b":2}}]}`, "",
		`{"envelope.metadata":{"a":1},"metadata.a":2}`, `{"metadata":{"a":1},"metadata":{"b":2}}`)
}

func TestExportWithTimedOrLargeMetadataIsSplit(t *testing.T) {
	for _, metadata := range []string{`{"timestamp":1799426400}`, `"` + strings.Repeat("x", maxSharedBytes) + `"`} {
		checkEvents(t, `{"kind":"a","metadata":`+metadata+`,"events":[{"ts":1799426359},{"id":1}]}`, "is not stored",
			`{"kind":"a","ts":1799426359}`, `{"kind":"a","id":1}`)
	}
}

func TestGrownExportWithANewETagRepeatsNothing(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadVersions(`{"etag":"a","next":"b","items":[{"id":1}]}`, `{"etag":"c","next":null,"items":[{"id":1},{"id":2}]}`)
	require.Equal(t, []string{`{"id":1}`, `{"id":2}`}, strings.Fields(g.getStored()))
}
