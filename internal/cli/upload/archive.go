package upload

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

const tarHeaderBytes = 512

// archiveMember is one entry of an archive. Until the next is visited, open can be called once.
type archiveMember struct {
	name       string
	info       fs.FileInfo
	isHardLink bool
	open       func() (io.ReadCloser, error)
}

// archiveWalker calls visit for each member, until that fails.
type archiveWalker func(visit func(archiveMember) error) error

// countingReader adds the bytes that it reads to byteCount.
type countingReader struct {
	input     io.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.byteCount.Add(int64(count))
	return count, err
}

// openArchive returns nil unless file is a ZIP or tar archive. An Office document is not taken for one.
func (u *Uploader) openArchive(file *io.SectionReader) archiveWalker {
	if file == nil {
		return nil
	}
	start := make([]byte, tarHeaderBytes)
	if input, release, err := eventreader.DecompressInput(io.NewSectionReader(file, 0, file.Size())); err == nil {
		count, _ := io.ReadFull(input, start) // The upload meets the same error, and reports it.
		start = start[:count]
		release()
	}
	switch protocol.DetectBinaryFormat(start) {
	case protocol.FormatTar:
		return func(visit func(archiveMember) error) error {
			return walkTar(countingReader{&truncationDetector{file: file}, &u.ReadBytes}, visit)
		}
	case protocol.FormatZip:
		archive, err := zip.NewReader(file, file.Size())
		if err != nil {
			return func(func(archiveMember) error) error {
				return fmt.Errorf("the input is ZIP archive data that cannot be read: %w", err)
			}
		}
		if !slices.ContainsFunc(archive.File, func(file *zip.File) bool { return file.Name == "[Content_Types].xml" || file.Name == "mimetype" }) {
			return func(visit func(archiveMember) error) error { return u.walkZip(archive, visit) }
		}
	}
	return nil
}

func (u *Uploader) walkZip(archive *zip.Reader, visit func(archiveMember) error) error {
	for _, file := range archive.File {
		if err := visit(archiveMember{name: file.Name, info: file.FileInfo(), open: file.Open}); err != nil {
			return err
		}
		u.ReadBytes.Add(int64(file.CompressedSize64))
	}
	return nil
}

func walkTar(compressed io.Reader, visit func(archiveMember) error) error {
	input, release, err := eventreader.DecompressInput(compressed)
	if err != nil {
		return err
	}
	defer release()
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, input) // The decompressor verifies its checksum at the end.
			return err
		} else if err != nil {
			return err
		}
		member := archiveMember{
			name: header.Name, info: header.FileInfo(), isHardLink: header.Typeflag == tar.TypeLink,
			open: func() (io.ReadCloser, error) { return io.NopCloser(archive), nil },
		}
		if err := visit(member); err != nil {
			return err
		}
	}
}

// uploadArchive uploads each text file of an archive as a source of its own. A member that cannot be read
// fails the upload only after the other members are stored.
func (u *Uploader) uploadArchive(ctx context.Context, archive Input, walk archiveWalker) error {
	var firstFailure, sendErr error
	failureCount, nameCounts := 0, map[string]int{}
	err := walk(func(member archiveMember) error {
		if member.isHardLink || !member.info.Mode().IsRegular() {
			if !member.info.IsDir() {
				u.config.Warn(fmt.Sprintf("%s: %s is skipped: it is a link or a special file", archive.Label, member.name))
			}
			return nil
		}
		noteFailure := func(err error) {
			u.config.Warn(fmt.Sprintf("%s: %s is not read to its end: %v", archive.Label, member.name, err))
			firstFailure, failureCount = cmp.Or(firstFailure, fmt.Errorf("%s: %w", member.name, err)), failureCount+1
		}
		contents, err := member.open()
		if err != nil {
			noteFailure(err)
			return nil
		}
		defer contents.Close()
		buffered := bufio.NewReader(contents)
		if strings.HasPrefix(path.Base(member.name), "._") {
			if start, _ := buffered.Peek(2); string(start) == "\x00\x05" { // macOS adds AppleDouble files for extended attributes.
				return nil
			}
		}
		sourceName := archive.SourceName + "/" + member.name
		if nameCounts[member.name]++; nameCounts[member.name] > 1 { // tar --append repeats names.
			sourceName += fmt.Sprintf("\x00%d", nameCounts[member.name])
			u.config.Warn(fmt.Sprintf("%s: several members have the name %s, and each is a separate source", archive.Label, member.name))
		}
		err = u.uploadSource(ctx, Input{Label: archive.Label + ": " + member.name, SourceName: sourceName, Stream: buffered, Size: member.info.Size(), isArchiveMember: true})
		if binary, isBinary := errors.AsType[eventreader.BinaryInputError](err); isBinary {
			u.config.Warn(fmt.Sprintf("%s: %s is skipped: %v", archive.Label, member.name, binary))
		} else if IsInputError(err) {
			noteFailure(err)
		} else if err != nil {
			sendErr = fmt.Errorf("%s: %w", member.name, err)
		}
		return sendErr
	})
	switch {
	case sendErr != nil:
		return sendErr
	case err != nil:
		return inputError{err}
	case failureCount > 0:
		return inputError{fmt.Errorf("%d of the archive's members could not be read, first %w", failureCount, firstFailure)}
	}
	return nil
}
