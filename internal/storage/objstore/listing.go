package objstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// maxJobPageCount bounds the duration and the result of one listing job.
const maxJobPageCount = 8

// hexDigits are the characters by which ListInParallel divides a prefix.
const hexDigits = "0123456789abcdef"

// List calls visit for each object at location whose name has the prefix, in name order. It stops
// at the first error of visit and returns it.
func (s *Store) List(ctx context.Context, location, prefix string, visit func(Info) error) error {
	return s.listSequentially(ctx, Job{Kind: JobList, Location: location, Name: prefix}, 0, visit)
}

// ListNames returns the sorted names of the objects at location that have the prefix.
func (s *Store) ListNames(ctx context.Context, location, prefix string) (names []string, err error) {
	err = s.List(ctx, location, prefix, func(info Info) error {
		names = append(names, info.Name)
		return nil
	})
	return names, err
}

// ListInParallel is List for many objects whose names continue with a hexadecimal digit after prefix. It may omit other names.
// The calls of visit are serialized, and in no order. A page that fails is requested again for resumeTimeout.
func (s *Store) ListInParallel(ctx context.Context, location, prefix string, resumeTimeout time.Duration, visit func(Info) error) error {
	return s.listInParallel(ctx, Job{Kind: JobList, Location: location, Name: prefix}, resumeTimeout, visit)
}

// listInParallel divides a listing only if the first job does not complete it, so a small bucket costs one request.
func (s *Store) listInParallel(ctx context.Context, job Job, resumeTimeout time.Duration, visit func(Info) error) error {
	if !s.IsExternal(job.Location) { // Each part would make an object-store node read the whole directory, and a cluster has many such nodes.
		return s.listSequentially(ctx, job, resumeTimeout, visit)
	}
	var lastName string
	token, err := s.visitNextPages(ctx, job, resumeTimeout, func(info Info) error {
		lastName = info.Name
		return visit(info)
	})
	if err != nil || token == "" {
		return err
	}
	var mutex sync.Mutex // serializes visit
	group, ctx := errgroup.WithContext(ctx)
	for _, digit := range hexDigits {
		part := Job{Kind: job.Kind, Location: job.Location, Name: job.Name + string(digit)}
		if part.Name < lastName && !strings.HasPrefix(lastName, part.Name) {
			continue
		}
		group.Go(func() error {
			return s.listSequentially(ctx, part, resumeTimeout, func(info Info) error {
				if info.Name <= lastName {
					return nil
				}
				mutex.Lock()
				defer mutex.Unlock()
				return visit(info)
			})
		})
	}
	return group.Wait()
}

func (s *Store) listSequentially(ctx context.Context, job Job, resumeTimeout time.Duration, visit func(Info) error) (err error) {
	for {
		if job.Token, err = s.visitNextPages(ctx, job, resumeTimeout, visit); err != nil || job.Token == "" {
			return err
		}
	}
}

// visitNextPages submits job until it has read a page, and returns the token of the rest. That is empty after the last page.
func (s *Store) visitNextPages(ctx context.Context, job Job, resumeTimeout time.Duration, visit func(Info) error) (nextToken string, err error) {
	deadline := time.Now().Add(resumeTimeout)
	for backoff := (retry.Backoff{}); ; {
		result, err := s.submitJob(ctx, &job)
		for _, info := range result.Objects {
			if err := visit(info); err != nil {
				return "", err
			}
		}
		if err == nil || resumeTimeout > 0 && result.NextToken != job.Token {
			return result.NextToken, nil
		}
		if isPermanent(err) || !time.Now().Before(deadline) || !backoff.Wait(ctx) {
			return "", fmt.Errorf("list prefix %q: %w", job.Name, err)
		}
	}
}

// runListJob returns with an error the objects before the page that failed, and the token of that page.
func (s *Store) runListJob(ctx context.Context, job *Job) (objects []Info, token string, err error) {
	e, err := s.findEndpoint(job.Location)
	if err != nil {
		return nil, job.Token, errors.Join(errRejected, err)
	}
	listPage := e.Backend.List
	if job.Kind == JobListDeleted {
		listPage = e.listDeletedPage
	}
	token = job.Token
	for range maxJobPageCount {
		err = e.retry(ctx, 0, func(ctx context.Context, _ *transfer) error {
			page, nextToken, err := listPage(ctx, job.Name, token)
			if err == nil {
				objects, token = append(objects, page...), nextToken
			}
			return err
		})
		if err != nil || token == "" {
			break
		}
	}
	return objects, token, err
}

// IsExternal reports whether location is not known to be an object-store node.
func (s *Store) IsExternal(location string) bool {
	e, err := s.findEndpoint(location)
	return err == nil && e.Backend.GetRelease() == ""
}
