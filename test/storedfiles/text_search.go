package storedfiles

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// ListFilesWithText returns the paths, relative to directory, of the files that contain one of texts, also inside a zstd frame at any offset.
func ListFilesWithText(directory string, texts ...string) (paths []string) {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // It fails only for invalid options.
	defer decoder.Close()
	hasText := func(contents []byte) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(contents, []byte(text)) })
	}
	_ = fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, _ error) error {
		// A directory, or a file that was deleted during the walk, has no contents.
		contents, _ := os.ReadFile(filepath.Join(directory, path))
		isFound := hasText(contents)
		for offset := bytes.Index(contents, zstdMagic); offset >= 0 && !isFound; offset = bytes.Index(contents, zstdMagic) {
			if decoder.Reset(bytes.NewReader(contents[offset:])) == nil {
				decoded, _ := io.ReadAll(decoder) // The bytes after the frame end it with an error.
				isFound = hasText(decoded)
			}
			contents = contents[offset+len(zstdMagic):]
		}
		if isFound {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}
