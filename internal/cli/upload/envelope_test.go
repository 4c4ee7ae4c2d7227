package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnvelopeKeepsTheMembersOfAnEvent(t *testing.T) {
	const members = `"kind":"Order","metadata":{"customer":7},"count":3,"total":59.9,"apiVersion":"v1",`
	const expected = `"kind":"Order","metadata":{"customer":7},"envelope.count":3,"envelope.total":59.9,"apiVersion":"v1",`
	checkEvents(t, `{`+members+`"items":[{"sku":1},{"sku":2}],"nextPageToken":"y"}`, "", `{`+expected+`"sku":1}`, `{`+expected+`"sku":2}`)
	const item = `{"kind":"Event","metadata":{"uid":"a"}}`
	checkEvents(t, `{"apiVersion": "v1", "items": [`+item+`], "kind": "List", "metadata": { "resourceVersion": "" }}`, "", item)
	large := `{"metadata":"` + strings.Repeat("x", maxSharedBytes) + `","items":[{"sku":1}]}`
	checkEvents(t, large, "", large)
	const route = `{"next_hop":"b","items":[{"sku":1}]}`
	checkEvents(t, route, "", route)
}

func TestGrownExportWithANewCountRepeatsNothing(t *testing.T) {
	const first, second = `"ts":1799426359,"count":7}`, `"ts":1799426361}`
	g := startFakeGateway(t)
	g.uploadVersions(`{"count":1,"kind":"a","value":[{`+first+`]}`, `{"count":2,"kind":"a","value":[{`+first+`,{`+second+`]}`)
	require.Equal(t, `{"kind":"a",`+first+"\n"+`{"kind":"a",`+second+"\n", g.getStored())
	require.Contains(t, g.getWarnings(), "is not stored")
}
