package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxDeletedCount is the number of names at which ListDeleted stops. Later calls find the rest, once those are erased.
	maxDeletedCount  = 2048
	eraseConcurrency = 16
)

var errEnoughDeleted = errors.New("the listing has reached maxDeletedCount")

// VersionedBackend is a [Backend] whose bucket may keep the versions of a deleted object behind a delete marker.
type VersionedBackend interface {
	// ListDeleted is [Backend.List] for the names of such objects. It returns none if the endpoint refuses.
	ListDeleted(ctx context.Context, prefix, token string) (names []string, nextToken string, err error)
	// EraseVersions deletes every version of an object. It returns false and no error if the endpoint refuses.
	EraseVersions(ctx context.Context, name string) (isErased bool, err error)
}

// versionTracker is a [Backend] that remembers the signs of versioning in its replies.
type versionTracker interface {
	mayHaveVersions() bool
	recordDeleteMarker()
}

// ListDeleted returns objects with the prefix that location keeps only as versions. Anyone may have deleted them, so the caller
// must prove that they are garbage before it erases them.
func (s *Store) ListDeleted(ctx context.Context, location, prefix string) ([]string, error) {
	return s.listDeleted(ctx, location, prefix, s.listSequentially)
}

// ListDeletedInParallel is ListDeleted for the names that [Store.ListInParallel] requires.
func (s *Store) ListDeletedInParallel(ctx context.Context, location, prefix string) ([]string, error) {
	return s.listDeleted(ctx, location, prefix, s.listInParallel)
}

func (s *Store) listDeleted(
	ctx context.Context, location, prefix string, listAll func(context.Context, Job, time.Duration, func(Info) error) error,
) (names []string, err error) {
	e, err := s.findEndpoint(location)
	if err != nil {
		return nil, err
	}
	if !s.IsExternal(location) { // The object-store role has no versioning. An attempt without a request would count as its answer.
		return nil, nil
	}
	var page []Info
	var nextToken string
	if err := e.retry(ctx, 0, func(ctx context.Context, _ *transfer) (err error) {
		page, nextToken, err = e.listDeletedPage(ctx, prefix, "")
		return err
	}); err != nil {
		return nil, fmt.Errorf("list the versions with the prefix %q: %w", prefix, err)
	}
	for _, info := range page {
		names = append(names, info.Name)
	}
	// Without versioning, this would repeat the listing of all objects. So after one listing without a result, the first page suffices.
	backend, isS3 := e.Backend.(versionTracker)
	if _, wasEmpty := e.prefixesWithoutDeleted.Load(prefix); nextToken == "" || wasEmpty && isS3 && !backend.mayHaveVersions() {
		return names, nil
	}
	names = nil
	err = listAll(ctx, Job{Kind: JobListDeleted, Location: location, Name: prefix}, 0, func(info Info) error {
		if len(names) == maxDeletedCount {
			return errEnoughDeleted
		}
		names = append(names, info.Name)
		return nil
	})
	if err != nil && !errors.Is(err, errEnoughDeleted) {
		return nil, fmt.Errorf("list versions: %w", err)
	}
	if len(names) == 0 {
		e.prefixesWithoutDeleted.Store(prefix, true)
	} else if isS3 {
		backend.recordDeleteMarker() // Another node may have run the jobs.
	}
	return names, nil
}

func (e *endpoint) listDeletedPage(ctx context.Context, prefix, token string) (page []Info, nextToken string, err error) {
	backend, canHaveVersions := e.Backend.(VersionedBackend)
	if !canHaveVersions {
		return nil, "", nil
	}
	names, nextToken, err := backend.ListDeleted(ctx, prefix, token)
	for _, name := range names {
		page = append(page, Info{Name: name})
	}
	return page, nextToken, err
}

// EraseDeleted deletes the versions of names at location, where ListDeleted has found some. It stops without an error at the
// first refusal. The order is random, so that a locked object does not stop every call at the same point.
func (s *Store) EraseDeleted(ctx context.Context, location string, names []string) error {
	e, err := s.findEndpoint(location)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(eraseConcurrency)
	for _, index := range rand.Perm(len(names)) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return e.retry(ctx, 0, func(ctx context.Context, _ *transfer) error {
				isErased, err := e.Backend.(VersionedBackend).EraseVersions(ctx, names[index])
				if err == nil && !isErased {
					return errRejected
				}
				return err
			})
		})
	}
	if err := group.Wait(); err != nil && !errors.Is(err, errRejected) {
		return fmt.Errorf("erase the versions of %d deleted objects: %w", len(names), err)
	}
	return nil
}
