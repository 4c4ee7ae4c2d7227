package upload

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (g *fakeGateway) uploadFileVersion(contents string, version FileVersion) error {
	version.Size = int64(len(contents))
	return g.upload(g.t.Context(), Source{Name: "input", Path: "/input", Version: version, Reader: strings.NewReader(contents)})
}

func TestOnlyTheSameFileOnTheSameHostRepeatsItsKeys(t *testing.T) {
	g := startFakeGateway(t)
	for _, g.config.HostID = range []string{"a", "b", "a"} {
		g.config.CheckpointDirectory = t.TempDir()
		require.NoError(t, g.uploadFileVersion("failed\n", FileVersion{Inode: 1, ModificationTime: 1}))
	}
	require.Equal(t, 2, g.countLines())
}

func TestRewrittenFileWithoutTimestampsIsRefused(t *testing.T) {
	g := startFakeGateway(t)
	upload := func(modificationTime int64) error {
		return g.uploadFileVersion("backup ok\n", FileVersion{Inode: 1, ModificationTime: modificationTime})
	}
	require.NoError(t, upload(1))
	require.NoError(t, upload(1))
	require.ErrorContains(t, upload(2), "cannot tell a copy from new events")
	g.config.Resume = true
	require.NoError(t, upload(2))
	require.Equal(t, 1, g.countLines())
	g.config.Resume, g.config.Again = false, true
	require.NoError(t, upload(3))
	require.Equal(t, 2, g.countLines())
	require.Empty(t, g.warnings)
}

func TestReusedInodeIsAnotherFile(t *testing.T) {
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFileVersion("banner\n", FileVersion{Inode: 1, BirthTime: 1}))
	require.NoError(t, g.uploadFileVersion("banner\na\n", FileVersion{Inode: 1, BirthTime: 2}))
	require.NoError(t, g.uploadFileVersion("banner\na\nb\n", FileVersion{Inode: 1, BirthTime: 2}))
	require.Equal(t, "banner\nbanner\na\nb\n", g.getStored())
	require.Len(t, g.warnings, 2)
	require.Contains(t, g.warnings[0], "It is stored again")
	require.Contains(t, g.warnings[1], "It is skipped")
}

func TestCompletedPipeOfAFailedCommandIsNotRepeated(t *testing.T) {
	g := startFakeGateway(t)
	for _, isComplete := range []bool{false, true} {
		uploader, err := New(g.client, g.config)
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, uploader.Upload(t.Context(), Source{Name: "pipe", Reader: strings.NewReader(formatTimedLines(0, 3))}))
		}
		require.NoError(t, uploader.Close(isComplete))
		require.Equal(t, 6, g.countLines())
		g.expireWindow()
	}
	entries, err := os.ReadDir(g.config.CheckpointDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCheckpointWriteErrorDoesNotEndAPipe(t *testing.T) {
	g := startFakeGateway(t)
	uploader, err := New(g.client, g.config)
	require.NoError(t, err)
	unwritable, err := openCheckpoint(filepath.Join(t.TempDir(), "pipe"), "RUN", false)
	require.NoError(t, err)
	require.NoError(t, unwritable.close(false))
	r := uploader.newRun(t.Context(), Source{Name: "pipe", Reader: strings.NewReader(equalLines)})
	r.checkpoint = unwritable
	require.NoError(t, r.uploadChunks())
	require.Equal(t, equalLineCount, g.countLines())
	require.Len(t, g.warnings, 1)
	require.Contains(t, g.warnings[0], "continuing without a checkpoint")
}

func TestConcurrencyFollowsTheDurationOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newRequestLimiter()
		// runRound returns how many requests share a link that needs transferTime for each.
		runRound := func(transferTime time.Duration) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for limiter.acquireSlot(ctx) == nil {
				count++
			}
			for range count {
				limiter.releaseSlot(time.Duration(count) * transferTime)
			}
			return count
		}
		require.Equal(t, []int{1, 1}, []int{runRound(6 * time.Second), runRound(6 * time.Second)})
		for expectedCount := 1; expectedCount <= concurrency; expectedCount++ {
			require.Equal(t, expectedCount, runRound(time.Millisecond))
		}
		require.Equal(t, []int{concurrency, 1}, []int{runRound(6 * time.Second), runRound(6 * time.Second)})
	})
}
