package upload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

// legacyPipeLifetime is how long the earlier releases kept the checkpoint of an interrupted pipe.
const legacyPipeLifetime = 30 * 24 * time.Hour

// legacyCheckpoint is a checkpoint of version 1 or 2, which has digests of events instead of a digest of the text. A run that reads
// the same events learns from them how much text was sent.
type legacyCheckpoint struct {
	// chunks has those that are yet to be matched. The digest of each covers the previous digest and its events.
	chunks     []legacyChunk
	wrapsText  bool
	lastDigest string
	// body has eventCount events of chunks[0]. hasConvertedEvent reports one that is not a verbatim part of the text.
	body              []byte
	eventCount        int
	hasConvertedEvent bool
}

type legacyChunk struct {
	eventCount int
	digest     string
}

// listLegacyCheckpoints groups the checkpoints of versions 1 and 2 by their name up to a hyphen.
func listLegacyCheckpoints(directory string) map[string][]string {
	groups := map[string][]string{}
	entries, _ := os.ReadDir(directory) // The error recurs when a checkpoint is opened.
	for _, entry := range entries {
		if name, isCheckpoint := strings.CutSuffix(entry.Name(), checkpointExtension); isCheckpoint {
			group, _, _ := strings.Cut(name, "-")
			groups[group] = append(groups[group], filepath.Join(directory, entry.Name()))
		}
	}
	return groups
}

func (u *Uploader) getGroupName(tenantKey string, format eventreader.Format, inputKey string) string {
	return computeDigest(fmt.Sprintf("%q %s %s ", tenantKey, u.config.Table, format), []byte(inputKey))
}

func (u *Uploader) findVersionOnePaths(inputKey string) (paths []string) {
	for _, format := range []eventreader.Format{eventreader.FormatJSON, eventreader.FormatText, eventreader.FormatMixed, eventreader.FormatOTLP} {
		paths = append(paths, u.legacyPaths[u.getGroupName(u.identity.UID, format, inputKey)]...)
	}
	return paths
}

// readLegacyCheckpoint returns nil if no request was made. format is that of this run, which version 1 does not record.
func readLegacyCheckpoint(path string, format eventreader.Format) (*legacyCheckpoint, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := lockFile(file); err != nil {
		return nil, err
	}
	contents, err := io.ReadAll(file)
	c, isStored := &legacyCheckpoint{}, map[string]bool{}
	for line := range strings.Lines(string(contents[:bytes.LastIndexByte(contents, '\n')+1])) {
		var index int
		var next legacyChunk
		switch kind, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); kind {
		case "chunk":
			if _, err := fmt.Sscan(value, &index, &next.eventCount, &next.digest); err != nil || uint(index) > uint(len(c.chunks)) {
				return nil, fmt.Errorf("the record %.60q is invalid", line)
			}
			c.chunks = append(c.chunks[:index], next)
			delete(isStored, next.digest)
		case "stored":
			isStored[value] = true
		case "format":
			name, _, _ := strings.Cut(value, " ")
			format = eventreader.Format(name)
		case "zorvane-checkpoint", "run", "file", "inode", "start", "records", "time":
		default:
			return nil, fmt.Errorf("the record %.60q is invalid", line)
		}
	}
	if slices.ContainsFunc(c.chunks, func(c legacyChunk) bool { return !isStored[c.digest] }) {
		return nil, errors.New("an earlier release left requests without an acknowledgement; run that release on the input once more, and then this one")
	} else if err != nil || len(c.chunks) == 0 {
		return nil, err
	}
	c.wrapsText = format == eventreader.FormatMixed
	return c, nil
}

// matchEvent takes the next event of the input, and reports whether it is the last one that was sent.
func (c *legacyCheckpoint) matchEvent(next eventreader.Event) (isLast bool, err error) {
	if next.IsText && c.wrapsText {
		next.Data, _ = json.Marshal(map[string]string{"message": string(next.Data)}) // A string always has an encoding.
	}
	c.body, c.hasConvertedEvent = append(append(c.body, next.Data...), '\n'), c.hasConvertedEvent || next.IsConverted
	if c.eventCount++; c.eventCount < c.chunks[0].eventCount {
		return false, nil
	} else if computeDigest(c.lastDigest, c.body) != c.chunks[0].digest {
		return false, c.explainDifference()
	}
	c.lastDigest, c.chunks, c.body, c.eventCount = c.chunks[0].digest, c.chunks[1:], c.body[:0], 0
	return len(c.chunks) == 0, nil
}

// explainDifference returns errChanged only if the difference is in the text, and not possibly in how the releases read it.
func (c *legacyCheckpoint) explainDifference() error {
	if c.lastDigest == "" && !c.hasConvertedEvent {
		return errChanged
	}
	return errors.New("the events of the input differ from those that an earlier release sent from this source, so nothing was sent. " +
		"If it is a new source, such as a rotated log, run the command once with --new. Otherwise send it with that release until it is replaced")
}

// checkLegacyPipe refuses a pipe that an earlier release would have compared with an interrupted one, since both start with first.
func (r *run) checkLegacyPipe(first eventreader.Event) error {
	if first.EnvelopeText != nil {
		first.Data = first.EnvelopeText
	}
	key := computeDigest("", first.Data)
	for _, path := range slices.Concat(r.legacyPaths[r.getGroupName(r.identity.UID, "", key)], r.findVersionOnePaths(key)) {
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) > legacyPipeLifetime {
			continue
		} else if !r.config.IsNew {
			return fmt.Errorf("an earlier release was interrupted in a pipe with this first event, so nothing was sent. "+
				"Finish it with that release, or use --new to store the whole input and delete %s", path)
		} else if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}
