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

func TestRotatedLogOfEnvelopesWithEqualRecordsIsStored(t *testing.T) {
	t.Parallel()
	for _, metadataFormat := range []string{`{"run":%d}`, `{"timestamp":"2027-01-08T10:00:%02d.5Z"}`} {
		for _, hasResumeFlag := range []bool{false, true} {
			g := startFakeGateway(t)
			g.config.Resume = hasResumeFlag
			for fileIndex := range 2 {
				var contents strings.Builder
				for lineIndex := range 20 {
					fmt.Fprintf(&contents, `{"metadata":`+metadataFormat+`,"results":[{"ok":true}]}`+"\n", 20*fileIndex+lineIndex)
				}
				require.NoError(t, g.uploadFileVersion(contents.String(), FileVersion{Inode: uint64(fileIndex + 1), ModificationTime: int64(fileIndex + 1)}))
			}
			require.Equal(t, 40, g.countLines())
		}
	}
}

func TestEventWithItsTimeInMetadataIsNotSplit(t *testing.T) {
	t.Parallel()
	const order = `{"kind":"Order","metadata":{"timestamp":"2027-01-08T16:39:19Z"},"total":30,"items":[{"sku":"a"},{"sku":"b"}]}`
	checkEvents(t, order, "", order)
}

func TestUntimedFileThatRecursAfterALostCheckpointIsStored(t *testing.T) {
	t.Parallel()
	for _, lineCount := range []int{3, maxChunkEvents + 50} {
		g, recurring := startFakeGateway(t), formatLines("id", 0, lineCount)
		require.NoError(t, g.uploadFileVersion(recurring, FileVersion{Inode: 1, ModificationTime: 1}))
		g.config.CheckpointDirectory = t.TempDir()
		require.NoError(t, g.uploadFileVersion("other\n", FileVersion{Inode: 1, ModificationTime: 2}))
		require.NoError(t, g.uploadFileVersion(recurring, FileVersion{Inode: 1, ModificationTime: 3}))
		require.Equal(t, 2*lineCount+1, g.countLines())
	}
}

func TestFileThatRecursAfterARunWithAgainIsStored(t *testing.T) {
	t.Parallel()
	g, recurring := startFakeGateway(t), formatLines("id", 0, 1)+formatTimedLines(1, 3)
	for index, contents := range []string{recurring, "other\n", recurring} {
		g.config.Again = index == 1
		require.NoError(t, g.uploadFileVersion(contents, FileVersion{Inode: uint64(index + 1), ModificationTime: int64(index + 1)}))
	}
	require.Equal(t, 9, g.countLines())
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
