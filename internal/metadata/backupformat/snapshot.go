// Package backupformat names and verifies the objects of the metastore's backups, for package backup and for the repair of their copies.
// docs/formats/metadata.md describes them.
package backupformat

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// Version is that of a [Manifest].
	Version = 1
	// MaxPartSize bounds the objects into which a snapshot is split.
	MaxPartSize = 64 << 20
	// ManifestSuffix follows the name of a backup in the name of its manifest.
	ManifestSuffix = "/manifest"
	// LogPrefix starts the names of the objects of every change log.
	LogPrefix  = objstore.BackupPrefix + "log-"
	partPrefix = "part-"
	// manifestSize is fixed, by padding, so that a reader needs no request for the size.
	manifestSize = 256
)

// Manifest describes the snapshot of a complete backup.
type Manifest struct {
	Version  int    `json:"version"`
	Size     int64  `json:"size"`
	PartSize int64  `json:"part_size"`
	SHA256   string `json:"sha256"`
}

// Encode returns the manifest's object.
func (m Manifest) Encode() []byte {
	text, _ := json.Marshal(m) // The fields are numbers and a string.
	return fmt.Appendf(nil, "%-*s", manifestSize, text)
}

// FormatPartName returns the object name of a part of the backup name.
func FormatPartName(name string, index int64) string {
	return fmt.Sprintf("%s%s/%s%06d", objstore.BackupPrefix, name, partPrefix, index)
}

// FindIntactSnapshot returns a store whose reads avoid the corrupt copies of a backup, and the result of ReadSnapshot.
func FindIntactSnapshot(ctx context.Context, store *objstore.Store, name string) (*objstore.Store, ObjectChecksums, error) {
	// Only the whole snapshot has a checksum, so a corrupt copy is found by leaving out each location in turn.
	checksums, err := ReadSnapshot(ctx, store, name, io.Discard)
	for index, locations := 0, store.Locations(); err != nil && len(locations) > 1 && index < len(locations); index++ {
		source := store.WithoutLocation(locations[index])
		if checksums, err := ReadSnapshot(ctx, source, name, io.Discard); err == nil {
			return source, checksums, nil
		}
	}
	return store, checksums, err
}

var errCorruptBackup = errors.New("is corrupt")

// ReadSnapshot returns the checksums of the manifest and of the parts, which it has verified.
func ReadSnapshot(ctx context.Context, store *objstore.Store, name string, output io.Writer) (ObjectChecksums, error) {
	text, err := store.ReadRange(ctx, objstore.Object{Name: objstore.BackupPrefix + name + ManifestSuffix}, 0, manifestSize)
	if err != nil {
		return nil, fmt.Errorf("read the manifest of backup %s: %w", name, err)
	}
	var description Manifest
	if err := json.Unmarshal(text, &description); err != nil || description.Version != Version ||
		description.PartSize <= 0 || description.PartSize > MaxPartSize {
		return nil, fmt.Errorf("backup %s %w: it has the invalid manifest %q: expected version %d", name, errCorruptBackup, strings.TrimSpace(string(text)), Version)
	}
	checksums := ObjectChecksums{objstore.BackupPrefix + name + ManifestSuffix: {{Size: manifestSize, Checksum: crc32c.Checksum(text)}}}
	hash := sha256.New()
	buffer := make([]byte, description.PartSize)
	for offset := int64(0); offset < description.Size; offset += description.PartSize {
		partName, part := FormatPartName(name, offset/description.PartSize), buffer[:min(description.PartSize, description.Size-offset)]
		if err := store.ReadInto(ctx, objstore.Object{Name: partName}, 0, part); err != nil {
			return nil, fmt.Errorf("read backup %s at offset %d: %w", name, offset, err)
		}
		if _, err := io.MultiWriter(output, hash).Write(part); err != nil {
			return nil, err
		}
		checksums[partName] = []objstore.RangeChecksum{{Size: int64(len(part)), Checksum: crc32c.Checksum(part)}}
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != description.SHA256 {
		return nil, fmt.Errorf("backup %s %w: its SHA-256 is %s, expected %s", name, errCorruptBackup, actual, description.SHA256)
	}
	return checksums, nil
}
