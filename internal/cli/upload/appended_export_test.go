package upload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportAppendedAtAnyCutIsSplitOrRefused(t *testing.T) {
	t.Parallel()
	const envelope = `{"Records":[{"ts":1799426359,"id":1},{"ts":1799426360,"tags":["a",{"b":2}]}],"nextToken":"x"}`
	const array = `[{"ts":1799426359,"id":1},{"ts":1799426360,"id":2}]`
	const record = `{"ts":1799426459,"id":100}`
	for _, first := range []string{envelope, array} {
		for _, appended := range []string{`{"Records":[` + record + `]}`, "{\n \"events\": [\n  " + record + "\n ]\n}"} {
			for length := 1; length < len(first); length++ {
				g, input := startFakeGateway(t), first[:length]+"\n"+appended+"\n"
				g.config.AssumeComplete = true
				if err := g.uploadFile("input.json", input); err != nil {
					require.ErrorContains(t, err, "--records", input)
					require.NotContains(t, g.getStored(), "1799426459", input)
				} else {
					events, _ := g.listStoredEvents()
					require.Contains(t, events, record, input)
				}
			}
		}
	}
}

func TestArrayAppendedToATruncatedEnvelopeIsRefused(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.config.AssumeComplete = true
	require.ErrorContains(t, g.uploadFile("input.json", `{"Records":[{"ts":1799426359},`+"\n"+`[{"id":1},{"id":2}]`+"\n"), "--records")
	require.Empty(t, g.bodies)
}

func TestLastRecordThatResemblesAnExportHasARemedy(t *testing.T) {
	t.Parallel()
	const first, last = `{"ts":1799426359}`, `{"items":[{"id":1}]}`
	for prefix, recordsPath := range map[string]string{`{"Records":[`: "Records", "[": "."} {
		g, input := startFakeGateway(t), prefix+first+","+last
		require.ErrorIs(t, g.uploadFile("input.json", input), errIncompleteEvent)
		g.config.AssumeComplete = true
		require.ErrorContains(t, g.uploadFile("input.json", input), "--records")
		g.config.Reading.RecordsPath = recordsPath
		g.uploadVersions("input.json", input)
		g.config.Reading.RecordsPath = ""
		g.uploadVersions("input.json", input) // What was sent is not refused afterwards.
		events, _ := g.listStoredEvents()
		require.Equal(t, []string{first, last}, events)
	}
}
