package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

func TestChangedArchiveMemberBlocksNoOtherMember(t *testing.T) {
	t.Parallel()
	for _, createArchive := range []func(*testing.T, ...string) string{createZip, createTarGzip} {
		g := startFakeGateway(t)
		g.uploadVersions("input", createArchive(t, "a.log", "a1\n", "b.log", "b1\n"))
		err := g.uploadFile("input", createArchive(t, "a.log", "edited\n", "b.log", "b1\nb2\n"))
		require.ErrorIs(t, err, errChanged)
		require.ErrorContains(t, err, "a.log")
		require.Equal(t, []string{"a1", "b1", "b2"}, g.getMessages())
	}
}

func TestArchiveMemberIsNotSkippedForItsName(t *testing.T) {
	t.Parallel()
	g, archive := startFakeGateway(t), createTarGzip(t, "a.log", "up\n", "a.log", "up\n", "._b.log", "down\n")
	g.uploadVersions("input", archive, archive)
	require.Equal(t, "up\nup\ndown\n", g.getStored())
}

func TestAnotherFormatRepeatsNothing(t *testing.T) {
	t.Parallel()
	g, lines := startFakeGateway(t), formatLines("a", 0, 3)
	for index, format := range []eventreader.Format{eventreader.FormatAuto, eventreader.FormatMixed, eventreader.FormatText, eventreader.FormatAuto} {
		g.config.Format, lines = format, lines+"line\n"
		g.uploadVersions("input", lines)
		require.Equal(t, 4+index, g.countLines(), format)
	}
}

func TestEditedOTLPRecordIsRefused(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("input", formatOTLPRequest("secret"))
	require.ErrorIs(t, g.uploadFile("input", formatOTLPRequest("redacted")), errChanged)
	require.Len(t, g.bodies, 1)
}

func TestGrownFileInAnotherCharsetRepeatsNothing(t *testing.T) {
	t.Parallel()
	const first = "a\tb\ncaf\xe9\t1\n"
	g := startFakeGateway(t)
	g.config.Charset = charmap.Windows1252
	g.uploadVersions("input.tsv", first, first+"\xe9t\xe9\t2\n")
	require.Equal(t, []string{`{"a":"café","b":1}`, `{"a":"été","b":2}`}, strings.Fields(g.getStored()))
}

func TestRemovedFinalNewlineRepeatsNothing(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("input", "a\nb\nc\n")
	require.ErrorIs(t, g.uploadFile("input", "a\nb\nc"), errChanged)
	require.Equal(t, "a\nb\nc\n", g.getStored())
}
