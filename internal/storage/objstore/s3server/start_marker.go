package s3server

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// startMarker is this process's object under [objstore.StartMarkerPrefix].
type startMarker struct {
	bucketDirectory, path string
	// bucket is nil until the marker is created. It stays open, so that no other directory can get its inode.
	bucket *os.File
}

// createStartMarker replaces the markers of earlier processes. Its name is new, so a late deletion of theirs misses it.
func createStartMarker(bucketDirectory string) (startMarker, error) {
	directory := filepath.Join(bucketDirectory, objstore.StartMarkerPrefix)
	marker := startMarker{bucketDirectory: bucketDirectory, path: filepath.Join(directory, rand.Text())}
	var err error
	marker.bucket, err = os.Open(bucketDirectory)
	return marker, errors.Join(err, os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.WriteFile(marker.path, nil, 0o600))
}

// checkBucket returns an error if the disk was emptied or has failed under the running process. An upload can have created the directory again.
func (m startMarker) checkBucket() error {
	current, err := os.Stat(m.bucketDirectory)
	if err != nil {
		return fmt.Errorf("the bucket's directory is gone: %w", err)
	}
	if original, err := m.bucket.Stat(); err == nil && !os.SameFile(original, current) {
		return errors.New("the bucket's directory was replaced")
	}
	return nil
}

func (m startMarker) checkReady() error {
	if _, err := os.Stat(m.path); !errors.Is(err, fs.ErrNotExist) {
		return errors.New("no controller with this store in --object-endpoints has confirmed that its objects have all of their copies")
	}
	return m.checkBucket()
}
