package upload

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const unclosedValueAdvice = "Run the command again when the file is complete, or use --assume-complete"

// checkCompletedFile uploads the first length bytes of contents, which must be refused, and then all of it.
func checkCompletedFile(t *testing.T, name, contents string, length int) {
	t.Helper()
	g, reference := startFakeGateway(t), startFakeGateway(t)
	require.NoError(t, reference.uploadFile(name, contents))
	require.ErrorContains(t, g.uploadFile(name, contents[:length]), unclosedValueAdvice, "length %d", length)
	g.expireWindow()
	require.NoError(t, g.uploadFile(name, contents))
	g.requireStoredOnce(reference.getStored())
}

func TestCSVRowWithAnOpenQuoteIsNotSentWithoutAWriter(t *testing.T) {
	t.Parallel()
	const start, row = "ts,a\n1,2\n", "3,\"x\ny\n\"\"z\"\n"
	for _, part := range []string{`3,"`, `3,"x`, "3,\"x\n", "3,\"x\ny", "3,\"x\ny\n", "3,\"x\ny\n\"\"z"} {
		checkCompletedFile(t, "input.csv", start+row+"4,5\n", len(start+part))
	}
}

func TestUnclosedMultilineObjectIsNotSentWithoutAWriter(t *testing.T) {
	t.Parallel()
	var unindented bytes.Buffer
	require.NoError(t, json.Indent(&unindented, []byte(`{"ts":1799426361,"cart":[{"sku":"a"},{"sku":"b"}],"paid":true}`), "", ""))
	const start = `{"ts":1799426359}` + "\n"
	contents := start + unindented.String() + "\n"
	for length := strings.Index(contents, "[\n{") + len("[\n{"); length < len(contents)-len("\n"); length++ {
		checkCompletedFile(t, "input.json", contents, length)
	}
	contents = start + `{"ts":1799426361,"cart":[` + "\n" + `{"sku":"a"},` + "\n" + `{"sku":"b"}]}` + "\n"
	checkCompletedFile(t, "input.json", contents, strings.LastIndex(contents, "]"))
}

func TestLargeTruncatedExportIsNotSentWithoutAWriter(t *testing.T) {
	t.Parallel()
	record := `{"ts":1799426359,"a":"` + strings.Repeat("x", 1<<20) + `"},`
	contents := `{"events":[` + strings.Repeat(record, maxFragmentBytes>>20+2) + `{}],"host":"a"}`
	checkCompletedFile(t, "input.json", contents, len(contents)-len(record)/2)
}

func TestUnclosedValueIsStoredFromAPipeOrWithAssumeComplete(t *testing.T) {
	t.Parallel()
	for contents, lineCount := range map[string]int{"ts,a\n1799426359,2\n1799426361,\"x\ny": 3, "{\n\"a\":[\n{}": 3} {
		g := startFakeGateway(t)
		require.NoError(t, g.uploadPipe(strings.NewReader(contents)))
		require.Equal(t, lineCount, g.countLines(), contents)
		for _, g.config.AssumeComplete = range []bool{true, false} {
			g.uploadVersions(contents)
			require.Equal(t, 2*lineCount, g.countLines(), contents)
		}
	}
}

func TestHalfRewrittenExportKeepsItsCheckpointWithoutAWriter(t *testing.T) {
	t.Parallel()
	const start = `{"Records":[{"ts":1799426359},{"ts":1799426361}`
	const grown = start + `,{"ts":1799426363}]}`
	g := startFakeGateway(t)
	g.uploadVersions(start + "]}")
	for length := 1; length < len(grown); length++ {
		require.ErrorContains(t, g.uploadFile("input", grown[:length]), unclosedValueAdvice, grown[:length])
	}
	g.uploadVersions(grown)
	require.Equal(t, []string{`{"ts":1799426359}`, `{"ts":1799426361}`, `{"ts":1799426363}`}, strings.Fields(g.getStored()))

	g.uploadVersions(`{'invalid': 1}`)
	g.config.AssumeComplete = true
	g.uploadVersions(`{"unclosed":`)
	require.Equal(t, 5, g.countLines())
}

// The digests in the checkpoints of earlier builds cover these events, so another splitting would store the file again.
func TestObjectsAfterATruncatedArrayKeepTheirRecordedForm(t *testing.T) {
	t.Parallel()
	const first, second, export = `{"id":1}`, `{"id":2}`, `{"Records":[{"id":3}]}`
	checkEvents(t, "["+first+","+second+"\n"+export+"\n", "", first, second, export)
}

// checkFinishedFile uploads contents twice. Neither run may fail, and the second may add nothing to the expectedCount events.
func checkFinishedFile(t *testing.T, name, contents string, expectedCount int) {
	t.Helper()
	g := startFakeGateway(t)
	for range 2 {
		require.NoError(t, g.uploadFile(name, contents), "%.100q", contents)
		require.Equal(t, expectedCount, g.countLines(), "%.100q", contents)
		g.expireWindow()
	}
}

func TestRowThatNoClosingQuoteCanChangeIsStored(t *testing.T) {
	t.Parallel()
	for _, rows := range []string{"2,x\n3,\"disk\" is full", "2,x\n" + `3,"say \"hi\""`, "2,\"x\n3,y\"z"} {
		checkFinishedFile(t, "input.csv", "ts,a\n1,2\n"+rows, 3)
	}
	checkFinishedFile(t, "input.tsv", "ts\ta\n1\t2\n2\t\"x\n3\ty", 3)
	checkFinishedFile(t, "input.tsv", "ts\ta\n1\t2\n2\t\"x\n3\ty\n(3 rows)\n", 4)
}

func TestElementWithoutItsClosingBraceWithholdsNoOtherElement(t *testing.T) {
	t.Parallel()
	checkFinishedFile(t, "input.json", "[\n"+`{"id":1},`+"\n"+`{"id":2,`+"\n"+`{"id":3},`+"\n"+`{"id":4}`+"\n]\n", 4)
	const recordCount = maxFragmentBytes>>20 + 1
	records := strings.Repeat(`{"ts":1799426359,"a":"`+strings.Repeat("x", 1<<20)+`"},`+"\n", recordCount)
	checkFinishedFile(t, "input.json", `{"events":[`+"\n"+records+`{"id":1`+"\n]}\n", recordCount+1)
}

func TestOnlyADelimiterThatTheSyntaxForbidsIsMisplaced(t *testing.T) {
	t.Parallel()
	for _, object := range []string{`{"a":[{"b":"{]\""},{"c":[true,-1.5e3]},[]],"d":{}}`, `{"a":[{"b":NaN},{"c":1}]}`} {
		for length := 1; length < len(object); length++ {
			require.False(t, hasMisplacedDelimiter([]byte(object[:length])), object[:length])
		}
	}
	for _, object := range []string{`{"a":1,{`, `{"a":1]`, `{"a":,`, `{"a":[{"b":1,{"b":2}]}`} {
		require.True(t, hasMisplacedDelimiter([]byte(object)), object)
	}
}
