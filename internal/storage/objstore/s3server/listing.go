package s3server

import (
	"context"
	"crypto/rand"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3response"
)

const (
	// maxSnapshotCount bounds the listings that have a directorySnapshot, each of about 130 bytes a name.
	maxSnapshotCount = 8
	// snapshotTimeout is how long a snapshot waits for the request of its next page.
	snapshotTimeout = time.Minute
	// snapshotIDSeparator precedes the snapshot's ID in a continuation token, which starts with the last name of the previous page.
	snapshotIDSeparator = "?"
)

// snapshotLister serves the later pages of a listing from one read of its directory. versitygw reads and sorts the whole directory for
// each page, which takes quadratic time.
//
// Invariant: a snapshot is taken after the first page of its listing was requested, and serves no other listing. So a listing has every
// object that exists throughout, as in S3. If the snapshot is gone, the listing continues from the name in its token.
type snapshotLister struct {
	*posix.Posix

	mutex     sync.Mutex // guards snapshots
	snapshots map[snapshotKey]*directorySnapshot
}

type snapshotKey struct{ id, bucket, prefix string }

// directorySnapshot holds the sorted entries of a directory without subdirectories.
type directorySnapshot struct {
	entries []fs.DirEntry
	expiry  *time.Timer
}

func newSnapshotLister(storage *posix.Posix) *snapshotLister {
	return &snapshotLister{Posix: storage, snapshots: map[snapshotKey]*directorySnapshot{}}
}

func (l *snapshotLister) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (result s3response.ListObjectsV2Result, err error) {
	token := aws.ToString(input.ContinuationToken)
	key, marker := snapshotKey{bucket: aws.ToString(input.Bucket), prefix: aws.ToString(input.Prefix)}, token
	if index := strings.LastIndex(token, snapshotIDSeparator); index >= 0 {
		marker, key.id = token[:index], token[index+len(snapshotIDSeparator):]
	}
	request := *input
	request.ContinuationToken = &marker
	entries := l.getEntries(key)
	if entries != nil {
		result, err = l.listEntries(ctx, &request, entries)
	} else {
		result, err = l.Posix.ListObjectsV2(ctx, &request)
	}
	if err != nil {
		return result, err
	}
	if result.ContinuationToken = backend.GetPtrFromString(token); !aws.ToBool(result.IsTruncated) {
		l.dropSnapshot(key)
		return result, nil
	}
	if entries == nil {
		if key.id, err = l.takeSnapshot(key); err != nil {
			return result, err
		}
	}
	result.NextContinuationToken = new(aws.ToString(result.NextContinuationToken) + snapshotIDSeparator + key.id)
	return result, nil
}

// listEntries returns the page of input from entries, which are those of the prefix's directory.
func (l *snapshotLister) listEntries(ctx context.Context, input *s3.ListObjectsV2Input, entries []fs.DirEntry) (s3response.ListObjectsV2Result, error) {
	bucket, prefix, marker := aws.ToString(input.Bucket), aws.ToString(input.Prefix), max(aws.ToString(input.ContinuationToken), aws.ToString(input.StartAfter))
	directory, _ := path.Split(prefix)
	first := sort.Search(len(entries), func(index int) bool { return directory+entries[index].Name() >= marker })
	page, err := backend.Walk(ctx, fixedDirectoryFS{os.DirFS(l.BucketPath(bucket)), entries[first:]}, prefix, aws.ToString(input.Delimiter), marker,
		aws.ToInt32(input.MaxKeys), l.FileToObj(bucket, aws.ToBool(input.FetchOwner)), backend.SkipDirs{})
	return s3response.ListObjectsV2Result{
		Name: input.Bucket, Prefix: input.Prefix, MaxKeys: input.MaxKeys,
		Delimiter: backend.GetPtrFromString(aws.ToString(input.Delimiter)), StartAfter: backend.GetPtrFromString(aws.ToString(input.StartAfter)),
		Contents: page.Objects, CommonPrefixes: page.CommonPrefixes, KeyCount: new(int32(len(page.Objects) + len(page.CommonPrefixes))),
		IsTruncated: &page.Truncated, NextContinuationToken: backend.GetPtrFromString(page.NextMarker),
	}, err
}

// fixedDirectoryFS returns entries for the one directory that a walk reads.
type fixedDirectoryFS struct {
	fs.FS
	entries []fs.DirEntry
}

func (f fixedDirectoryFS) ReadDir(string) ([]fs.DirEntry, error) { return f.entries, nil }

// takeSnapshot returns the ID of a new snapshot for the bucket and the prefix of key, or "" if their directory has subdirectories.
// REQUIRES: versitygw has found objects with that prefix, so the path is valid.
func (l *snapshotLister) takeSnapshot(key snapshotKey) (id string, err error) {
	directory, _ := path.Split(key.prefix)
	entries, err := fs.ReadDir(os.DirFS(l.BucketPath(key.bucket)), path.Clean(directory))
	if err != nil || slices.ContainsFunc(entries, fs.DirEntry.IsDir) {
		return "", err
	}
	key = snapshotKey{rand.Text(), strings.Clone(key.bucket), strings.Clone(key.prefix)} // The server reuses the memory of a request's strings.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.snapshots) == maxSnapshotCount {
		l.dropSnapshotLocked(slices.MinFunc(slices.Collect(maps.Keys(l.snapshots)), func(a, b snapshotKey) int {
			return len(l.snapshots[a].entries) - len(l.snapshots[b].entries) // The smallest costs least to take again.
		}))
	}
	l.snapshots[key] = &directorySnapshot{entries, time.AfterFunc(snapshotTimeout, func() { l.dropSnapshot(key) })}
	return key.id, nil
}

// getEntries returns nil if there is no snapshot with key.
func (l *snapshotLister) getEntries(key snapshotKey) []fs.DirEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	snapshot := l.snapshots[key]
	if snapshot == nil {
		return nil
	}
	snapshot.expiry.Reset(snapshotTimeout)
	return snapshot.entries
}

func (l *snapshotLister) dropSnapshot(key snapshotKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropSnapshotLocked(key)
}

func (l *snapshotLister) dropSnapshotLocked(key snapshotKey) {
	if snapshot := l.snapshots[key]; snapshot != nil {
		snapshot.expiry.Stop()
		delete(l.snapshots, key)
	}
}
