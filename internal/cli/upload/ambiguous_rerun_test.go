package upload

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// settleRefusal requires upload to be refused as ambiguous, and then to succeed while flag is set.
func (g *fakeGateway) settleRefusal(flag *bool, upload func() error) {
	g.t.Helper()
	storedBefore := g.getStored()
	require.ErrorContains(g.t, upload(), "cannot tell a rerun from new input")
	require.Equal(g.t, storedBefore, g.getStored())
	*flag = true
	require.NoError(g.t, upload())
	*flag = false
}

func formatExport(first, count int) string {
	return fmt.Sprintf(`{"metadata":{"count":%d},"items":[%s]}`, count, strings.Join(strings.Fields(formatLines("id", first, count)), ","))
}

func TestExportWithNewMetadataRepeatsNoRecord(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions(formatExport(1, 100))
	for _, count := range []int{maxChunkEvents + 200, maxChunkEvents + 300} {
		upload := func() error { return g.uploadFileVersion(formatExport(1, count), FileVersion{Inode: 1}) }
		g.settleRefusal(&g.config.Resume, upload)
		require.NoError(t, upload())
		require.Equal(t, count, g.countLines())
	}
	require.ErrorContains(t, g.uploadFile("input", formatExport(0, maxChunkEvents+301)), "was edited")
}

func TestUntimedExportWithDatedMetadataIsSplit(t *testing.T) {
	t.Parallel()
	const metadata = `{"metadata":{"generated_at":"2027-01-08T16:39:19Z"},`
	checkEvents(t, metadata+`"events":[{"id":1},{"id":2}]}`, "", metadata+`"id":1}`, metadata+`"id":2}`)
}

func TestRotatedFileNeedsNoCheckpoint(t *testing.T) {
	t.Parallel()
	for _, current := range []string{formatLines("id", 0, 3), formatTimedLines(1, 3)} {
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFileVersion("earlier\n", FileVersion{Inode: 1, ModificationTime: 1}))
		for range 2 {
			require.NoError(t, g.uploadFileVersion(current, FileVersion{Inode: 2, ModificationTime: 2}))
			g.config.CheckpointDirectory = t.TempDir()
		}
		require.Equal(t, "earlier\n"+current, g.getStored())
	}
}

// ageCheckpoint moves the times of the only checkpoint two hours back. Unless keepsTimeLines, only its modification time has them.
func (g *fakeGateway) ageCheckpoint(keepsTimeLines bool) {
	paths, _ := filepath.Glob(filepath.Join(g.config.CheckpointDirectory, "*"))
	require.Len(g.t, paths, 1)
	contents, err := os.ReadFile(paths[0])
	require.NoError(g.t, err)
	modificationTime, timeLine := time.Now().Add(-2*time.Hour), ""
	if keepsTimeLines {
		modificationTime, timeLine = time.Now(), fmt.Sprintln("time", modificationTime.Unix())
	}
	require.NoError(g.t, os.WriteFile(paths[0], regexp.MustCompile(`time \d+\n`).ReplaceAll(contents, []byte(timeLine)), 0o600))
	require.NoError(g.t, os.Chtimes(paths[0], time.Time{}, modificationTime))
}

func TestLateRerunOfAnUnacknowledgedRequestIsRefused(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isPipe, keepsTimeLines bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		g, contents := startFakeGateway(t), formatTimedLines(0, 3)
		upload := func(status int) error {
			g.mutex.Lock()
			g.getStatus = func() int { return status }
			g.mutex.Unlock()
			if test.isPipe {
				return g.uploadPipe(strings.NewReader(contents))
			}
			return g.uploadFile("input", contents)
		}
		require.Error(t, upload(http.StatusServiceUnavailable))
		g.expireWindow()
		g.ageCheckpoint(test.keepsTimeLines)
		for range 2 {
			require.ErrorContains(t, upload(http.StatusOK), "line 1: cannot tell whether the events from here on are stored", "%+v", test)
		}
		require.Equal(t, contents, g.getStored())
		g.config.Resume = true
		require.NoError(t, upload(http.StatusOK))
		require.Equal(t, contents+contents, g.getStored())
	}
}

func TestUnacknowledgedBannerDoesNotBlockALaterPipe(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	require.Error(t, g.uploadFaultyPipe("banner\n", faultLostReply))
	g.expireWindow()
	g.ageCheckpoint(true)
	require.NoError(t, g.uploadPipe(strings.NewReader("banner\nerror\n")))
	require.Equal(t, "banner\nbanner\nerror\n", g.getStored())
}
