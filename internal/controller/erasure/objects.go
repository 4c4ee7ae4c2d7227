package erasure

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// listingTimeout keeps an endpoint that does not answer from delaying the next sweep.
const listingTimeout = 20 * time.Second

// listing has the objects with one prefix at all locations.
type listing struct {
	// names includes the objects that a bucket with versioning keeps behind a delete marker.
	names   []string
	headers tokenindex.HeaderSet
	err     error
}

// listObjects fails unless every location answers.
func (s *sweep) listObjects(prefix string) listing {
	if result, isListed := s.listings[prefix]; isListed {
		return result
	}
	ctx, cancel := context.WithTimeout(s.ctx, listingTimeout)
	defer cancel()
	result := listing{headers: tokenindex.HeaderSet{}}
	var mutex sync.Mutex // guards result
	var group errgroup.Group
	for _, location := range s.Objects.Locations() {
		group.Go(func() error {
			err := s.Objects.List(ctx, location, prefix, func(info objstore.Info) error {
				mutex.Lock()
				defer mutex.Unlock()
				result.names = append(result.names, info.Name)
				result.headers.AddCopy(location, info)
				return nil
			})
			if err != nil {
				return err
			}
			versions, err := s.Objects.ListDeleted(ctx, location, prefix)
			mutex.Lock()
			defer mutex.Unlock()
			result.names = append(result.names, versions...)
			return err
		})
	}
	err := group.Wait()
	result.err = err
	s.listings[prefix] = result
	return result
}

// checkPayloads reports whether the objects of the bulk path that were uploaded before the deletion are gone.
func (s *sweep) checkPayloads(record *metastore.DeletionRecord, _ *stageProgress) (bool, error) {
	payloads := s.listObjects(objstore.PayloadPrefix)
	return !slices.ContainsFunc(payloads.names, func(name string) bool {
		epoch, err := payload.ParsePayloadEpoch(name)
		return err == nil && epoch < uint64(record.Snapshot)
	}), payloads.err
}

// checkCheckpoints reports whether each checkpoint of the tenant was written with knowledge of the deletion.
func (s *sweep) checkCheckpoints(record *metastore.DeletionRecord, _ *stageProgress) (bool, error) {
	checkpoints := s.listObjects(checkpoint.GetTenantPrefix(record.Tenant))
	return !slices.ContainsFunc(checkpoints.names, func(name string) bool {
		object, isValid := checkpoint.ParseName(name)
		return isValid && object.DeletionSnapshot < record.Snapshot
	}), checkpoints.err
}

// indexProgress is the state of the stage of the token indexes.
type indexProgress struct {
	// isSuspect has the objects of the stage's first listing, except those of the indexes that cover only live files. By then the
	// replaced files are gone, so no later index can have their tokens.
	isSuspect map[string]bool
	// isRead has the headers that were compared with the live files.
	isRead map[string]bool
}

// checkIndexes reports whether the token indexes that cover a replaced file are gone.
func (s *sweep) checkIndexes(record *metastore.DeletionRecord, stage *stageProgress) (bool, error) {
	directory, progress := tokenindex.FormatDirectory(record.Tenant, record.Table), &stage.indexes
	headers, parts := s.listObjects(tokenindex.HeaderPrefix+directory), s.listObjects(tokenindex.PartPrefix+directory)
	if headers.err != nil {
		return false, headers.err
	} else if parts.err != nil {
		return false, parts.err
	}
	names := slices.Concat(headers.names, parts.names)
	if progress.isSuspect == nil {
		progress.isSuspect, progress.isRead = map[string]bool{}, map[string]bool{}
		for _, name := range names {
			progress.isSuspect[name] = true
		}
	}
	listLiveFiles := sync.OnceValues(func() (map[tokenindex.FileKey]bool, error) {
		return s.listLiveFiles(packmeta.Stream{Tenant: record.Tenant, Table: record.Table})
	})
	for name, listed := range headers.headers {
		if progress.isRead[name] {
			continue
		}
		header, err := tokenindex.ReadHeader(s.ctx, tokenindex.NewStoreReader(s.Objects), listed)
		if tokenindex.IsLost(err) {
			continue // The task of the indexes deletes it.
		} else if err != nil {
			return false, err
		}
		isLive, err := listLiveFiles()
		if err != nil {
			return false, err
		}
		progress.isRead[name] = true
		if listed.MaxTime < record.MinTime || record.MaxTime < listed.MinTime || !slices.ContainsFunc(header.Files, func(file tokenindex.FileKey) bool { return !isLive[file] }) {
			delete(progress.isSuspect, name)
			for _, part := range header.Parts {
				delete(progress.isSuspect, part.Name)
			}
		}
	}
	return !slices.ContainsFunc(names, func(name string) bool { return progress.isSuspect[name] }), nil
}

func (s *sweep) listLiveFiles(stream packmeta.Stream) (map[tokenindex.FileKey]bool, error) {
	files, err := s.Entries.ListFinalFiles(s.ctx, stream)
	isLive := make(map[tokenindex.FileKey]bool, len(files))
	for index := range files {
		isLive[tokenindex.NewFileKey(files[index].Object, files[index].Offset)] = true
	}
	return isLive, err
}
