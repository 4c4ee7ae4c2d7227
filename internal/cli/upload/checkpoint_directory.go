package upload

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	checkpointExtension = ".checkpoint"
	// checkpointLifetime is how long after its last use a checkpoint is deleted.
	checkpointLifetime = 30 * 24 * time.Hour
)

// scanCheckpoints deletes the expired checkpoints, and groups the others by their name up to a hyphen. It ignores errors, which
// recur when a checkpoint is opened.
func scanCheckpoints(directory string) map[string][]fs.FileInfo {
	groups := map[string][]fs.FileInfo{}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		name, isCheckpoint := strings.CutSuffix(entry.Name(), checkpointExtension)
		switch info, err := entry.Info(); {
		case err != nil || !isCheckpoint:
		case time.Since(info.ModTime()) > checkpointLifetime:
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		default:
			group, _, _ := strings.Cut(name, "-")
			groups[group] = append(groups[group], info)
		}
	}
	return groups
}

// checkpointEntry is a checkpoint that existed when the command started.
type checkpointEntry struct {
	path             string
	modificationTime time.Time
	// versionOneSyntax is set if the name is that of version 1, which has the format in its name and no record of it.
	versionOneSyntax syntax
}

func (u *Uploader) getGroupName(tenantKey string, format Format, inputKey string) string {
	return computeDigest(fmt.Sprintf("%q %s %s ", tenantKey, u.config.Table, format), []byte(inputKey))
}

func (u *Uploader) getCheckpointPath(group, suffix string) string {
	return filepath.Join(u.config.CheckpointDirectory, group+"-"+suffix+checkpointExtension)
}

// listCheckpoints returns the checkpoints of group, and those of version 1 for inputKey, newest first.
func (u *Uploader) listCheckpoints(group, inputKey string) (entries []checkpointEntry) {
	addGroup := func(group string, versionOneSyntax syntax) {
		for _, info := range u.checkpointGroups[group] {
			entries = append(entries, checkpointEntry{filepath.Join(u.config.CheckpointDirectory, info.Name()), info.ModTime(), versionOneSyntax})
		}
	}
	addGroup(group, syntax{})
	for _, format := range []Format{FormatJSON, FormatText, FormatMixed, FormatOTLP} {
		addGroup(u.getGroupName(u.identity.UID, format, inputKey), syntax{format: format, keepsEnvelopes: true})
	}
	slices.SortFunc(entries, func(left, right checkpointEntry) int {
		return cmp.Or(right.modificationTime.Compare(left.modificationTime), strings.Compare(left.path, right.path))
	})
	return entries
}
