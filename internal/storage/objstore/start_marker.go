package objstore

import (
	"context"
	"errors"
)

// StartMarkerPrefix starts the name of the object that an object-store node creates each time it starts, before it serves.
// The node cannot know whether its disk was emptied or rolled back, so it is unready until the controller has compared its
// contents with the metastore, restored the missing copies and deleted the marker.
const StartMarkerPrefix = "starts/"

// ListStartMarkers returns the start markers at location. It hedges, so that a short timeout shows whether location is reachable.
func (s *Store) ListStartMarkers(ctx context.Context, location string) ([]string, error) {
	return s.listHedged(ctx, location, StartMarkerPrefix)
}

// listHedged lists a prefix that has few objects, in this process.
func (s *Store) listHedged(ctx context.Context, location, prefix string) (names []string, err error) {
	e, err := s.findEndpoint(location)
	if err != nil {
		return nil, err
	}
	operation := hedgedOperation{
		endpoints: []*endpoint{e}, primaryCount: 1, requiredCount: 1, latency: s.getLatency,
		attempt: func(ctx context.Context, e *endpoint, _ *transfer, _ bool) (func(), error) {
			var found []string
			for token := ""; ; {
				page, nextToken, err := e.Backend.List(ctx, prefix, token)
				if errors.Is(err, errRejected) {
					err = e.checkExternalService(ctx, err)
				}
				for _, info := range page {
					found = append(found, info.Name)
				}
				if token = nextToken; token == "" || err != nil {
					return func() { names = found }, err
				}
			}
		},
	}
	_, err = operation.run(ctx)
	return names, err
}

// checkExternalService returns rejection, the error of a listing of start markers, unless e is a working external service.
// That has no markers, so its policy need not allow their prefix.
func (e *endpoint) checkExternalService(ctx context.Context, rejection error) error {
	if _, _, err := e.Backend.List(ctx, ProbePrefix, ""); err != nil || e.Backend.GetRelease() == "" {
		return err
	}
	return rejection
}
