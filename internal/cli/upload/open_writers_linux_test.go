package upload

import (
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
