package upload

import (
	"archive/tar"
	"archive/zip"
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

// archiveMember is one entry of an archive. It can be opened until the next is visited.
type archiveMember struct {
	name string
	mode fs.FileMode
	open func() (io.ReadCloser, error)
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
			return walkTar(countingReader{source.Reader, &u.ReadBytes}, visit)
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
		if err := visit(archiveMember{file.Name, file.Mode(), file.Open}); err != nil {
			return err
		}
		u.ReadBytes.Add(int64(file.CompressedSize64))
	}
	return nil
}

func walkTar(compressed io.Reader, visit func(archiveMember) error) error {
	input, release, err := decompressInput(compressed)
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
		if err := visit(archiveMember{header.Name, header.FileInfo().Mode(), func() (io.ReadCloser, error) { return io.NopCloser(archive), nil }}); err != nil {
			return err
		}
	}
}

// uploadArchive uploads each text file of an archive as an input of its own. Its checkpoint has no inode, so a second download of the
// archive to the same path is recognized. A member that cannot be read fails the upload only after the other members are stored.
func (u *Uploader) uploadArchive(ctx context.Context, archive Source, walk archiveWalker) error {
	var firstFailure error
	failureCount := 0
	err := walk(func(member archiveMember) error {
		if !member.mode.IsRegular() || strings.HasPrefix(path.Base(member.name), "._") { // macOS adds those for extended attributes.
			return nil
		}
		contents, err := member.open()
		if err != nil {
			return fmt.Errorf("%s: %w", member.name, err)
		}
		defer contents.Close()
		err = u.uploadInput(ctx, Source{Name: archive.Name + ": " + member.name, Path: archive.Path + "/" + member.name, Reader: contents})
		if binary, isBinary := errors.AsType[binaryInputError](err); isBinary {
			u.config.Warn(fmt.Sprintf("%s: %s is skipped: %v", archive.Name, member.name, binary))
		} else if _, isInputError := errors.AsType[inputError](err); isInputError {
			u.config.Warn(fmt.Sprintf("%s: %s is not read to its end: %v", archive.Name, member.name, err))
			firstFailure, failureCount = cmp.Or(firstFailure, fmt.Errorf("%s: %w", member.name, err)), failureCount+1
		} else if err != nil {
			return fmt.Errorf("%s: %w", member.name, err)
		}
		return nil
	})
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d of the archive's members could not be read, first %w", failureCount, firstFailure)
	}
	return err
}
