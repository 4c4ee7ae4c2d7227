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
	"math"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

// archiveMember is one entry of an archive. Until the next is visited, open can be called once, and reopen for further readers.
type archiveMember struct {
	name         string
	info         fs.FileInfo
	isHardLink   bool
	open, reopen func() (io.ReadCloser, error)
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

// openArchive returns nil unless source is a regular file with a ZIP or tar archive. An Office document is not taken for one.
func (u *Uploader) openArchive(source Source) (archiveWalker, error) {
	file, isFile := source.Reader.(interface {
		io.ReaderAt
		io.Seeker
	})
	if !isFile || source.Path == "" {
		return nil, nil
	}
	start := make([]byte, binarySampleBytes)
	if input, release, err := decompressInput(io.NewSectionReader(file, 0, math.MaxInt64)); err == nil {
		count, _ := io.ReadFull(input, start) // The upload meets the same error, and reports it.
		start = start[:count]
		release()
	}
	switch protocol.DetectBinaryFormat(start) {
	case protocol.FormatTar:
		return func(visit func(archiveMember) error) error {
			cursor := &tarCursor{file: file, release: func() {}}
			defer func() { cursor.release() }()
			return walkTar(countingReader{&truncationDetector{file: file}, &u.ReadBytes}, cursor, visit)
		}, nil
	case protocol.FormatZip:
		size, err := file.Seek(0, io.SeekEnd)
		if _, rewindErr := file.Seek(0, io.SeekStart); err != nil || rewindErr != nil {
			return nil, errors.Join(err, rewindErr)
		}
		archive, err := zip.NewReader(file, size)
		if err != nil {
			return nil, fmt.Errorf("the input is ZIP archive data that cannot be read: %w", err)
		}
		if !slices.ContainsFunc(archive.File, func(file *zip.File) bool { return file.Name == "[Content_Types].xml" || file.Name == "mimetype" }) {
			return func(visit func(archiveMember) error) error { return u.walkZip(archive, visit) }, nil
		}
	}
	return nil, nil
}

func (u *Uploader) walkZip(archive *zip.Reader, visit func(archiveMember) error) error {
	for _, file := range archive.File {
		if err := visit(archiveMember{name: file.Name, info: file.FileInfo(), open: file.Open, reopen: file.Open}); err != nil {
			return err
		}
		u.ReadBytes.Add(int64(file.CompressedSize64))
	}
	return nil
}

// tarCursor is a second reader of a tar archive. It reads the archive once if members are opened in ascending order.
type tarCursor struct {
	file      io.ReaderAt
	archive   *tar.Reader
	release   func()
	nextIndex int
}

func (c *tarCursor) openMember(index int) (io.ReadCloser, error) {
	if c.archive == nil || index < c.nextIndex {
		input, release, err := decompressInput(io.NewSectionReader(c.file, 0, math.MaxInt64))
		if err != nil {
			return nil, err
		}
		c.release()
		c.archive, c.release, c.nextIndex = tar.NewReader(input), release, 0
	}
	for ; c.nextIndex <= index; c.nextIndex++ {
		if _, err := c.archive.Next(); err != nil {
			return nil, err
		}
	}
	return io.NopCloser(c.archive), nil
}

func walkTar(compressed io.Reader, cursor *tarCursor, visit func(archiveMember) error) error {
	input, release, err := decompressInput(compressed)
	if err != nil {
		return err
	}
	defer release()
	for archive, index := tar.NewReader(input), 0; ; index++ {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, input) // The decompressor verifies its checksum at the end.
			return err
		} else if err != nil {
			return err
		}
		member := archiveMember{
			name: header.Name, info: header.FileInfo(), isHardLink: header.Typeflag == tar.TypeLink,
			open:   func() (io.ReadCloser, error) { return io.NopCloser(archive), nil },
			reopen: func() (io.ReadCloser, error) { return cursor.openMember(index) },
		}
		if err := visit(member); err != nil {
			return err
		}
	}
}

// uploadArchive uploads each text file of an archive as an input of its own. A member has no inode, so it is compared with
// earlier runs as a copy of a file is. A member that cannot be read fails the upload only after the other members are stored.
func (u *Uploader) uploadArchive(ctx context.Context, archive Source, walk archiveWalker) error {
	var firstFailure error
	failureCount, nameCounts := 0, map[string]int{}
	err := walk(func(member archiveMember) error {
		if member.isHardLink || !member.info.Mode().IsRegular() {
			if !member.info.IsDir() {
				u.config.Warn(fmt.Sprintf("%s: %s is skipped: it is a link or a special file", archive.Name, member.name))
			}
			return nil
		}
		contents, err := member.open()
		if err != nil {
			return fmt.Errorf("%s: %w", member.name, err)
		}
		defer contents.Close()
		buffered := bufio.NewReader(contents)
		if strings.HasPrefix(path.Base(member.name), "._") {
			if start, _ := buffered.Peek(2); string(start) == "\x00\x05" { // macOS adds AppleDouble files for extended attributes.
				return nil
			}
		}
		memberPath := archive.Path + "/" + member.name
		if nameCounts[member.name]++; nameCounts[member.name] > 1 { // tar --append repeats names.
			memberPath += fmt.Sprintf("\x00%d", nameCounts[member.name])
			u.config.Warn(fmt.Sprintf("%s: several members have the name %s, and each is a separate input", archive.Name, member.name))
		}
		err = u.uploadInput(ctx, Source{
			Name: archive.Name + ": " + member.name, Path: memberPath, Reader: buffered, reopen: member.reopen,
			Version: FileVersion{ModificationTime: member.info.ModTime().UnixNano(), Size: member.info.Size()}, archiveVersion: archive.Version,
		})
		if binary, isBinary := errors.AsType[binaryInputError](err); isBinary {
			u.config.Warn(fmt.Sprintf("%s: %s is skipped: %v", archive.Name, member.name, binary))
		} else if IsInputError(err) {
			u.config.Warn(fmt.Sprintf("%s: %s is not read to its end: %v", archive.Name, member.name, err))
			firstFailure, failureCount = cmp.Or(firstFailure, fmt.Errorf("%s: %w", member.name, err)), failureCount+1
		} else if err != nil {
			return fmt.Errorf("%s: %w", member.name, err)
		}
		return nil
	})
	if err == nil && failureCount > 0 {
		return inputError{fmt.Errorf("%d of the archive's members could not be read, first %w", failureCount, firstFailure)}
	}
	return err
}
