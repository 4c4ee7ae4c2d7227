package upload

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (g *fakeGateway) uploadPath(path string) error {
	file, err := os.Open(path)
	require.NoError(g.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(g.t, err)
	return g.upload(g.t.Context(), Source{Name: path, Path: path, Version: GetFileVersion(file, info), Reader: file})
}

func TestIncompleteLineOfAnOpenFileIsNotSent(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		parts    []string
		expected string
	}{
		{[]string{"o", "ne\ntw", "o\nthr", "ee"}, "one two three"},
		{[]string{`{"a":1}` + "\n" + `{"a"`, ":2}"}, `{"a":1} {"a":2}`},
		{[]string{"ts,a\n1,2\n3,4", "5"}, `{"ts":1,"a":2} {"ts":3,"a":45}`},
	} {
		g := startFakeGateway(t)
		g.config.Resume = true
		writer, err := os.Create(filepath.Join(t.TempDir(), "app.log"))
		require.NoError(t, err)
		for index, part := range test.parts {
			if index > 0 {
				require.ErrorContains(t, g.uploadPath(writer.Name()), "still being written")
			}
			_, err = writer.WriteString(part)
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		require.NoError(t, g.uploadPath(writer.Name()))
		require.ElementsMatch(t, strings.Fields(test.expected), strings.Fields(g.getStored()))
	}
}

func TestEveryPrefixOfAnOpenFileStoresEachEventOnce(t *testing.T) {
	t.Parallel()
	runEnvelopeModel(t, func(g *fakeGateway, random *rand.Rand, objects []modelObject) {
		for index, object := range objects {
			if indentWidth := random.IntN(4); indentWidth < 2 {
				var pretty bytes.Buffer
				require.NoError(g.t, json.Indent(&pretty, []byte(object.text), "", strings.Repeat(" ", indentWidth)))
				objects[index].text = pretty.String()
			}
		}
		input, expected := joinObjects(objects)
		input, expected = "[\n{}]\n"+input, append(expected, "{}")
		writer, err := os.Create(filepath.Join(g.t.TempDir(), "app.json"))
		require.NoError(g.t, err)
		for length := len("[\n"); input != ""; length = min(1+random.IntN(200), len(input)) {
			_, err = writer.WriteString(input[:length])
			require.NoError(g.t, err)
			if err = g.uploadPath(writer.Name()); err != nil {
				require.ErrorIs(g.t, err, errIncompleteLine)
			}
			input = input[length:]
			g.expireWindow()
		}
		require.NoError(g.t, writer.Close())
		events, fragments := g.listStoredEvents()
		require.ElementsMatch(g.t, expected, events)
		require.Empty(g.t, fragments)
	})
}

func TestHalfRewrittenExportKeepsItsCheckpoint(t *testing.T) {
	t.Parallel()
	const start = `{"Records":[{"ts":1799426359},{"ts":1799426361}`
	const grown = start + `,{"ts":1799426363}]}`
	for length := 1; length < len(grown); length++ {
		g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "export.json")
		require.NoError(t, os.WriteFile(path, []byte(start+"]}"), 0o600))
		require.NoError(t, g.uploadPath(path))
		g.expireWindow()
		writer, err := os.Create(path)
		require.NoError(t, err)
		for _, part := range []string{grown[:length], grown[length:]} {
			_, err = writer.WriteString(part)
			require.NoError(t, err)
			if err = g.uploadPath(path); err != nil {
				require.ErrorIs(t, err, errIncompleteLine, grown[:length])
			}
			g.expireWindow()
		}
		require.NoError(t, writer.Close())
		require.Equal(t, []string{`{"ts":1799426359}`, `{"ts":1799426361}`, `{"ts":1799426363}`}, strings.Fields(g.getStored()), grown[:length])
	}
}

func TestRunDuringARestartedDownloadRepeatsNothing(t *testing.T) {
	t.Parallel()
	export := `{"items":[` + strings.Repeat(`{"text":"`+strings.Repeat("x", 70)+`"},`, 39) + `{"id":1}]}`
	g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "export.json")
	require.NoError(t, os.WriteFile(path, []byte(export[:2200]), 0o600))
	require.NoError(t, g.uploadPath(path))
	g.expireWindow()
	writer, err := os.Create(path)
	require.NoError(t, err)
	_, err = writer.WriteString(export[:1700])
	require.NoError(t, err)
	require.ErrorIs(t, g.uploadPath(path), errIncompleteLine)
	_, err = writer.WriteString(export[1700:])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, g.uploadPath(path))
	events, _ := g.listStoredEvents()
	require.Len(t, events, 40)
}

func TestAssumeCompleteStoresTheLastLineOfAnOpenFile(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	writer, err := os.Create(filepath.Join(t.TempDir(), "app.log"))
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("one\ntwo")
	require.NoError(t, err)
	for _, g.config.AssumeComplete = range []bool{true, false} {
		require.NoError(t, g.uploadPath(writer.Name()))
		require.Equal(t, "one\ntwo\n", g.getStored())
	}
}

func TestIncompleteMultilineRowOfAnOpenFileIsNotSent(t *testing.T) {
	t.Parallel()
	const start, row = "ts,a\n1,2\n", "3,\"x\ny\n\"\"z\"\"\"\n"
	for length := 1; length < len(row); length++ {
		g := startFakeGateway(t)
		writer, err := os.Create(filepath.Join(t.TempDir(), "app.csv"))
		require.NoError(t, err)
		_, err = writer.WriteString(start + row[:length])
		require.NoError(t, err)
		require.ErrorContains(t, g.uploadPath(writer.Name()), "still being written", "%q", row[:length])
		_, err = writer.WriteString(row[length:])
		require.NoError(t, err)
		require.NoError(t, g.uploadPath(writer.Name()))
		require.NoError(t, writer.Close())
		require.Equal(t, []string{`{"ts":1,"a":2}`, `{"ts":3,"a":"x\ny\n\"z\""}`}, strings.Fields(g.getStored()))
	}
}

func TestStrayQuoteDoesNotBlockTheRowsOfAnOpenFile(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	writer, err := os.Create(filepath.Join(t.TempDir(), "app.csv"))
	require.NoError(t, err)
	defer writer.Close()
	for index, part := range []string{"ts,a\n1,2\n3,\"x\n4,5\n", "not a row\n", "6,7\n"} {
		_, err = writer.WriteString(part)
		require.NoError(t, err)
		require.NoError(t, g.uploadPath(writer.Name()))
		require.Equal(t, 3+index, g.countLines())
	}
}
