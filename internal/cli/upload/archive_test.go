package upload

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
)

// createZip and createTarGzip take pairs of a name and contents.
func createZip(t *testing.T, members ...string) string {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for member := range slices.Chunk(members, 2) {
		file, err := archive.Create(member[0])
		require.NoError(t, err)
		_, err = io.WriteString(file, member[1])
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return output.String()
}

func createTarGzip(t *testing.T, members ...string) string {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	archive := tar.NewWriter(compressor)
	for member := range slices.Chunk(members, 2) {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: member[0], Size: int64(len(member[1]))}))
		_, err := io.WriteString(archive, member[1])
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(archive.Close(), compressor.Close()))
	return output.String()
}

func TestEachTextFileOfAnArchiveIsStoredOnce(t *testing.T) {
	members := []string{"logs/", "", "logs/a.log", "up\n", "logs/._a.log", "\x00\x05", "core", "\x7fELF\x00", "logs/b.log", "up\n", "c.csv", "a,b\n1,x\n"}
	for _, createArchive := range []func(*testing.T, ...string) string{createZip, createTarGzip} {
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFile("bundle", createArchive(t, members...)))
		require.Len(t, g.warnings, 1)
		require.Contains(t, g.warnings[0], "bundle: core is skipped: the input has NUL bytes")
		require.NoError(t, g.uploadFile("bundle", createArchive(t, append(members, "d.log", "new\n")...)))
		require.Equal(t, "up\nup\n"+`{"a":1,"b":"x"}`+"\nnew\n", g.getStored())
		changed := createArchive(t, "logs/a.log", "down\n")
		require.ErrorIs(t, g.uploadFile("bundle", changed), errChanged)
		g.config.IsNewIfChanged = true
		g.clearRequests()
		require.NoError(t, g.uploadFile("bundle", changed))
		require.Equal(t, "down\n", g.getStored())
	}
}

func TestTruncatedArchiveFails(t *testing.T) {
	for _, archive := range []string{createZip(t, "a.log", "up\n"), createTarGzip(t, "a.log", "up\n")} {
		require.Error(t, startFakeGateway(t).uploadFile("bundle", archive[:len(archive)-4]))
	}
}

func TestUnreadableMemberCostsNoOtherMember(t *testing.T) {
	members := []string{"numbers.csv", "1,2\n", "a.log", "up\n", "cut.log.gz", "\x1f\x8b\x08\x00\x00", "b.log", "down\n"}
	for _, archive := range []string{createZip(t, members...), createTarGzip(t, members...)} {
		g := startFakeGateway(t)
		require.ErrorContains(t, g.uploadFile("bundle", archive), "2 of the archive's members could not be read, first numbers.csv: the CSV has no row of column names")
		require.Equal(t, "up\ndown\n", g.getStored())
		require.Len(t, g.warnings, 2)
	}
}
